package dev.understudy.cli;

import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.options.OutputOptions;
import dev.understudy.cli.support.Operations;
import dev.understudy.cli.support.ProgressLine;
import dev.understudy.process.support.Json;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.RebuildManagers;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "rebuild-managers",
    description =
        "Makes a new group of the managers that run at ADDRESS, from what the nodes store, after"
            + " half or more of the managers' disks are lost.")
final class RebuildCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Option(names = "--yes", description = "Go ahead. Without it, only say what is at stake.")
  private boolean confirmed;

  private final long id = new SecureRandom().nextLong();

  @Override
  public Integer call() {
    ProgressLine line = new ProgressLine();
    Progress progress = ask();
    for (; !progress.done(); progress = ask()) {
      line.show(progress.text());
      Waiting.millis(200);
    }
    System.out.println(output.json() ? Json.line(progress) : progress.text());
    return 0;
  }

  /** A client keeps to the cluster that it first finds, which these managers may be leaving. */
  private Progress ask() {
    try (Operations operations = cluster.operationsAtBareAddress()) {
      return operations.ask(new RebuildManagers(cluster.managers(), confirmed, id), Progress.class);
    }
  }
}
