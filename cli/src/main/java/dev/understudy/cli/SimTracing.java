package dev.understudy.cli;

import dev.understudy.client.RequestId;
import dev.understudy.protocol.Partitioning;
import dev.understudy.simulation.Result;
import dev.understudy.simulation.Simulation;
import dev.understudy.simulation.trace.Trace;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code sim} that look into one run. */
final class SimTracing {
  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "Write a readable trace, and a timeline as FILE.html.")
  private @Nullable Path file;

  @Option(
      names = "--process",
      paramLabel = "NAME",
      split = ",",
      description = "Trace only these, such as node:3.")
  private List<String> processes = new ArrayList<>();

  @Option(
      names = "--partition",
      paramLabel = "P",
      split = ",",
      description = "Trace only these partitions.")
  private List<Integer> partitions = new ArrayList<>();

  @Option(names = "--key", paramLabel = "KEY", description = "Trace only this key's partition.")
  private List<String> keys = new ArrayList<>();

  @Option(
      names = "--request",
      paramLabel = "ID",
      description = "Trace only the events that carry this write.")
  private List<String> requests = new ArrayList<>();

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Write the HTML timeline here, also without a trace.")
  private @Nullable Path timeline;

  @Option(
      names = "--stop-at",
      paramLabel = "N",
      description =
          "Stop at the trace's event N, passing through Breakpoint.reached for a debugger.")
  private @Nullable Long stopAt;

  boolean isWanted() {
    return file != null || timeline != null || stopAt != null;
  }

  Result run(Supplier<Simulation> simulation, int partitionCount) throws IOException {
    Trace.Filter filter = filter(partitionCount);
    if (file == null && !filter.equals(Trace.Filter.NONE)) {
      throw new IllegalArgumentException(
          "--process, --partition, --key and --request filter a trace: add --trace FILE");
    }
    Path page = timeline == null && file != null ? Path.of(file + ".html") : timeline;
    if (page != null) {
      Files.writeString(page, "");
    }
    if (file == null && stopAt == null) {
      return simulation.get().timeline(page).run();
    }
    try (Writer out = file == null ? Writer.nullWriter() : Files.newBufferedWriter(file)) {
      Trace trace = new Trace(out, filter);
      if (stopAt == null) {
        return simulation.get().timeline(page).trace(trace).run();
      }
      return simulation
          .get()
          .threads(1)
          .timeline(page)
          .trace(trace.stoppingAt(stopAt))
          .breakAt(find(simulation.get(), stopAt))
          .run();
    }
  }

  /** Events get their numbers after their turn, so a first run finds out which turn to stop in. */
  private static Trace.Place find(Simulation simulation, long event) {
    Trace scout = new Trace(Writer.nullWriter(), Trace.Filter.NONE).stoppingAt(event);
    simulation.trace(scout).run();
    Trace.Place place = scout.stop();
    if (place == null) {
      throw new IllegalArgumentException("the run has no event " + event);
    }
    return place;
  }

  private Trace.Filter filter(int partitionCount) {
    Set<Integer> chosen = new TreeSet<>(partitions);
    keys.forEach(key -> chosen.add(Partitioning.partitionOf(key, partitionCount)));
    // Messages name a write by its client and sequence.
    List<String> ids =
        requests.stream()
            .map(RequestId::parse)
            .flatMap(id -> Stream.of(id.toString(), "%x-%s ".formatted(id.client(), id.sequence())))
            .toList();
    return new Trace.Filter(new TreeSet<>(processes), chosen, ids);
  }
}
