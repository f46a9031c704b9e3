package dev.understudy.cli;

import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.options.OutputOptions;
import dev.understudy.cli.support.Operations;
import dev.understudy.process.support.Json;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.RecoverAll;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.operations.OperatorMessage.RecoveryOfAll;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "recover",
    description =
        "Says what forcing unavailable partitions back into service would lose, and on a second call does it.")
final class RecoverCommand implements Callable<Integer> {
  /** Many partitions take a while, and the leader may change at the end of it. */
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  private static final int SHOWN = 10;
  private static final String GO_AHEAD =
      "Nothing has changed. To go ahead, repeat the command with --accept-loss ";

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(
      paramLabel = "PARTITION",
      arity = "0..1",
      description = "Its number, as `status` shows it. Default: all that are unavailable.")
  private @Nullable Integer partition;

  @Option(
      names = "--accept-loss",
      paramLabel = "VERSION",
      description = "Go ahead, wherever all that the first call named can still be kept.")
  private long version;

  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    try (Operations operations = cluster.operations()) {
      return partition == null ? recoverAll(operations) : recover(operations, partition);
    }
  }

  private int recover(Operations operations, int number) {
    Recovery recovery = operations.ask(new Recover(number, version), Recovery.class);
    String next =
        recovery.done() ? "Partition " + number + " is recovered." : GO_AHEAD + recovery.version();
    System.out.println(
        output.json()
            ? Json.line(recovery)
            : String.join("\n", recovery.loss(), recovery.toErase(), next));
    return 0;
  }

  private int recoverAll(Operations operations) {
    RecoveryOfAll all = operations.ask(new RecoverAll(version), RecoveryOfAll.class, PATIENCE);
    System.out.println(output.json() ? Json.line(all) : version == 0 ? offer(all) : outcome(all));
    return version != 0 && all.remaining() > 0 ? 1 : 0;
  }

  private static String offer(RecoveryOfAll all) {
    if (all.remaining() == 0) {
      return "No partition is unavailable.";
    }
    List<String> lines = new ArrayList<>();
    all.sample().stream()
        .limit(SHOWN)
        .forEach(each -> lines.add("Partition " + each.partition() + ": " + each.loss()));
    lines.add(
        "Of %d unavailable partitions, %d would go on from their latest live copy, and %d would start EMPTY."
            .formatted(all.remaining(), all.remaining() - all.empty(), all.empty()));
    if (!all.silent().isEmpty()) {
      lines.add("Whatever more is on " + all.silent() + " would be discarded.");
    }
    if (all.leftOut() > 0) {
      lines.add("Another " + all.leftOut() + " are left for the next run.");
    }
    lines.add(all.toErase());
    lines.add(GO_AHEAD + all.version());
    return String.join("\n", lines);
  }

  private static String outcome(RecoveryOfAll all) {
    return all.recovered()
        + " partitions are recovered."
        + (all.remaining() == 0
            ? ""
            : " " + all.remaining() + " have changed since the dry run, and are not; repeat it.")
        + (all.recovered() == 0 ? "" : "\n" + all.toErase());
  }
}
