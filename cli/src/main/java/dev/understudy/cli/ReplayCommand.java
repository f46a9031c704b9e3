package dev.understudy.cli;

import dev.understudy.api.ServiceException;
import dev.understudy.cli.backup.storage.Storage;
import dev.understudy.cli.replay.ArchivedStretch;
import dev.understudy.cli.replay.NodeStretch;
import dev.understudy.cli.replay.PartitionCounts;
import dev.understudy.cli.replay.Replay;
import dev.understudy.cli.replay.ReplayInput;
import dev.understudy.cli.replay.ReplayedCall;
import dev.understudy.cli.support.Failure;
import dev.understudy.client.RequestId;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.process.support.Json;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.BoundService;
import dev.understudy.service.schema.Signature;
import dev.understudy.state.machine.SystemCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "replay",
    description = {
      "Runs one partition's writes through the service again, prints each as JSON, and stops at the"
          + " first that differs from the log. Give the service and settings that the nodes had, or"
          + " a new version to check it.",
      "With --recording, it runs recorded nodes and managers again, and checks their outputs.",
      "To debug, start it with UNDERSTUDY_OPTS=-agentlib:jdwp=..., and break in"
          + " dev.understudy.cli.replay.Replay.beforeChosenWrite."
    })
final class ReplayCommand implements Callable<Integer> {
  /** What to replay. */
  static final class Source {
    @Option(names = "--dir", paramLabel = "D", description = "A stopped node's directory.")
    @Nullable Path directory;

    @Option(names = "--backup", paramLabel = "DIR", description = "A backup with an archive.")
    @Nullable Storage backup;

    @ArgGroup(exclusive = false)
    @Nullable RecordingReplay recordings;
  }

  @ArgGroup(multiplicity = "1")
  private Source source = new Source();

  @Option(
      names = "--partition",
      paramLabel = "P",
      description = "As `status --key` names it. For a recording, it filters the trace.")
  private @Nullable Integer partition;

  @Option(names = "--loop", paramLabel = "N", description = "The loop that holds it. Default: 0.")
  private int loop;

  @Option(
      names = "--from",
      paramLabel = "INDEX",
      description = "The first write to print and compare. Default: the earliest there is.")
  private @Nullable Long from;

  @Option(
      names = "--to",
      paramLabel = "INDEX|ID",
      description = "The last write to apply, by index or request id. Default: the log's last.")
  private @Nullable String to;

  @Option(names = "--key", paramLabel = "K", description = "Print only the writes with this key.")
  private @Nullable String key;

  @Mixin private ServiceOptions options = new ServiceOptions();

  @Parameters(paramLabel = "METHOD ARG", description = "A read to run afterwards, as for `call`.")
  private List<String> words = new ArrayList<>();

  private long writes;
  private long unchecked;
  private PartitionCounts counts = PartitionCounts.any(0);

  @Override
  public Integer call() throws IOException {
    if (source.recordings != null) {
      if (from != null || to != null || key != null || !words.isEmpty()) {
        throw new IllegalArgumentException(
            "--from, --to, --key and a read do not go with --recording");
      }
      return source.recordings.run(options, partition);
    } else if (partition == null) {
      throw new IllegalArgumentException("name the partition to replay with --partition");
    }
    BoundService service = options.bind();
    Signature read = words.isEmpty() ? null : service.description().method(words.get(0));
    if (read != null && read.write()) {
      throw new IllegalArgumentException(
          read.name() + " is a write; only a read can follow a replay");
    }
    byte[] command = read == null ? new byte[0] : read.encodeText(words.subList(1, words.size()));
    try (ReplayInput stretch =
        source.backup != null
            ? new ArchivedStretch(source.backup, partition)
            : new NodeStretch(Objects.requireNonNull(source.directory), loop, partition)) {
      List<String> keys =
          Stream.of(key, read == null ? null : read.key(command)).filter(Objects::nonNull).toList();
      counts = stretch.counts();
      keys.forEach(this::requireOwn);
      Replay replay = new Replay(stretch, service);
      String range =
          "the state is at index %d, and the log ends at %d"
              .formatted(replay.firstIndex() - 1, replay.lastIndex());
      long first = from == null ? 0 : within(replay, from, range);
      Predicate<Entry> chosen = chosen(replay, range);
      System.err.println("Partition " + partition + ": " + range + ".");
      long committed = stretch.committedIndex();
      if (!replay.run(first, chosen, (entry, outcome) -> print(service, entry, outcome, committed))
          && to != null) {
        throw new Failure("no write has the id " + to + " where " + range);
      }
      System.err.printf(
          "%,d writes agree with the log, and %,d could not be checked.%n",
          writes - unchecked, unchecked);
      keys.forEach(this::requireOwn);
      keys.stream()
          .distinct()
          .filter(each -> !counts.surelyHolds(each))
          .forEach(
              each ->
                  System.err.printf(
                      "Note: no replayed write shows that %s is a key of this partition. Ask `status --key`.%n",
                      each));
      if (read != null) {
        ReplayedCall outcome = replay.read(command);
        System.out.println(Json.line(describe(read, outcome.status(), outcome.result())));
      }
    }
    return 0;
  }

  private void requireOwn(String named) {
    if (counts.cannotHold(named)) {
      throw new IllegalArgumentException(
          "%s is not a key of partition %d: `status --key` names its own"
              .formatted(named, partition));
    }
  }

  private Predicate<Entry> chosen(Replay replay, String range) {
    if (to == null) {
      return entry -> false;
    } else if (to.matches("[0-9]{1,18}")) {
      long index = within(replay, Long.parseLong(to), range);
      return entry -> entry.index() == index;
    }
    RequestId id = RequestId.parse(to);
    return entry -> entry.write() != null && Replay.idOf(entry.write()).equals(id);
  }

  private static long within(Replay replay, long index, String range) {
    if (index < replay.firstIndex() || index > replay.lastIndex()) {
      throw new IllegalArgumentException("index " + index + " cannot be replayed: " + range);
    }
    return index;
  }

  private void print(BoundService service, Entry entry, ReplayedCall outcome, long committedIndex) {
    Write write = Objects.requireNonNull(entry.write());
    byte[] call = Objects.requireNonNull(SystemCommand.callOf(entry));
    writes++;
    unchecked += outcome.verdict() instanceof ReplayedCall.Unchecked ? 1 : 0;
    Signature method;
    try {
      method = service.description().methodOf(call);
    } catch (MalformedException unknown) {
      throw new Failure(
          "request %s at entry %d calls a method that this version lacks"
              .formatted(Replay.idOf(write), entry.index()));
    }
    counts = counts.with(method.key(call));
    if (key != null
        && !key.equals(method.key(call))
        && !(outcome.verdict() instanceof ReplayedCall.Differs)) {
      return;
    }
    Map<String, @Nullable Object> line = new LinkedHashMap<>();
    line.put("index", entry.index());
    line.put("term", entry.term());
    line.put("wall_ms", entry.wallMillis());
    line.put("id", SystemCommand.isIn(write) ? null : Replay.idOf(write).toString());
    line.put("op", method.name());
    line.put("args", method.plainArguments(call));
    line.putAll(describe(method, outcome.status(), outcome.result()));
    if (outcome.verdict() instanceof ReplayedCall.Unchecked verdict) {
      line.put("unchecked", verdict.reason());
    } else if (outcome.verdict() instanceof ReplayedCall.Differs verdict) {
      Effect logged = verdict.logged();
      line.put("differs", true);
      line.put("logged", describe(method, logged.status(), logged.result()));
    }
    if (entry.index() > committedIndex) {
      line.put("maybe_uncommitted", true);
    }
    System.out.println(Json.line(line));
  }

  private static Map<String, @Nullable Object> describe(
      Signature method, Status status, byte[] result) {
    if (status != Status.OK) {
      return Collections.singletonMap("not_applied", status);
    }
    try {
      return Collections.singletonMap("result", method.plainResult(result));
    } catch (ServiceException thrown) {
      return Collections.singletonMap("error", thrown.getMessage());
    }
  }
}
