package dev.understudy.cli;

import dev.understudy.api.ServiceException;
import dev.understudy.cli.options.ServiceOptions;
import dev.understudy.cli.replay.Replay;
import dev.understudy.cli.replay.ScratchCopy;
import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.Json;
import dev.understudy.client.RequestId;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Signature;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "replay",
    description = {
      "Replays one partition of a stopped node through the service, exactly, and prints each write"
          + " as JSON. Give the service and settings that the node had.",
      "It works on a temporary copy. The last entries of a log may never have been committed.",
      "To debug, start it with UNDERSTUDY_OPTS=-agentlib:jdwp=..., and break in"
          + " dev.understudy.cli.replay.Replay.beforeChosenWrite."
    })
final class ReplayCommand implements Callable<Integer> {
  @Option(names = "--dir", required = true, paramLabel = "D", description = "The node's directory.")
  private Path directory = Path.of("");

  @Option(
      names = "--partition",
      required = true,
      paramLabel = "P",
      description = "As `status --key` names it.")
  private int partition;

  @Option(names = "--loop", paramLabel = "N", description = "The loop that holds it. Default: 0.")
  private int loop;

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

  @Override
  public Integer call() throws IOException {
    BoundService service = options.bind();
    Signature read = words.isEmpty() ? null : service.description().method(words.get(0));
    if (read != null && read.write()) {
      throw new IllegalArgumentException(
          read.name() + " is a write; only a read can follow a replay");
    }
    byte[] command = read == null ? new byte[0] : read.encodeText(words.subList(1, words.size()));
    try (ScratchCopy copy = ScratchCopy.of(directory, loop, partition);
        Replay replay = new Replay(copy, service, partition)) {
      String range =
          "the state is at index %d, and the log ends at %d"
              .formatted(replay.index(), replay.lastIndex());
      Predicate<Entry> chosen = chosen(replay, range);
      System.err.println("Partition " + partition + ": " + range + ".");
      if (!replay.runThrough(chosen, (entry, outcome) -> print(service, entry, outcome))
          && to != null) {
        throw new Failure("no write has the id " + to + " where " + range);
      }
      if (read != null) {
        System.out.println(
            Json.line(withOutcome(new LinkedHashMap<>(), read, replay.read(command))));
      }
    }
    return 0;
  }

  private Predicate<Entry> chosen(Replay replay, String range) {
    if (to == null || to.matches("[0-9]{1,18}")) {
      long index = to == null ? replay.lastIndex() : Long.parseLong(to);
      if (to != null && (index <= replay.index() || index > replay.lastIndex())) {
        throw new IllegalArgumentException("index " + index + " cannot be replayed: " + range);
      }
      return entry -> entry.index() == index;
    }
    RequestId id = RequestId.parse(to);
    return entry -> entry.write() != null && idOf(entry.write()).equals(id);
  }

  private static RequestId idOf(Write write) {
    return new RequestId(write.client(), write.sequence(), write.issuedMillis());
  }

  private void print(BoundService service, Entry entry, Replay.Outcome outcome) {
    Write write = entry.write();
    if (write == null) {
      return;
    }
    Signature method = service.contract().methodOf(write.command()).signature();
    if (key == null || key.equals(method.key(write.command()))) {
      Map<String, @Nullable Object> line = new LinkedHashMap<>();
      line.put("index", entry.index());
      line.put("wall_ms", entry.wallMillis());
      line.put("id", idOf(write).toString());
      line.put("op", method.name());
      line.put("args", method.plainArguments(write.command()));
      System.out.println(Json.line(withOutcome(line, method, outcome)));
    }
  }

  private static Map<String, @Nullable Object> withOutcome(
      Map<String, @Nullable Object> line, Signature method, Replay.Outcome outcome) {
    if (outcome.differs()) {
      line.put("runs_differently_now", true);
    }
    if (outcome.status() != Status.OK) {
      line.put("not_applied", outcome.status());
      return line;
    }
    try {
      line.put("result", method.plainResult(outcome.result()));
    } catch (ServiceException thrown) {
      line.put("error", thrown.getMessage());
    }
    return line;
  }
}
