package dev.understudy.cli;

import dev.understudy.cli.replay.Playback;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.simulation.trace.Timeline;
import dev.understudy.simulation.trace.Trace;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code replay} for recorded processes. */
final class RecordingReplay {
  @Option(
      names = "--recording",
      required = true,
      paramLabel = "PATH",
      description =
          "What a process wrote with --record, or a directory of such files. It may be repeated.")
  private List<Path> paths = new ArrayList<>();

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "Write a readable trace, and a timeline as FILE.html.")
  private @Nullable Path file;

  @Option(
      names = "--stop-at",
      paramLabel = "N",
      description =
          "Stop at the trace's event N, passing through Playback.atChosenEvent for a debugger.")
  private @Nullable Long stopAt;

  /** With a partition, the trace keeps only its events. */
  int run(ServiceOptions service, @Nullable Integer partition) throws IOException {
    List<Path> recordings = new ArrayList<>();
    for (Path path : paths) {
      recordings.addAll(Playback.recordingsIn(path));
    }
    try (Writer out = file == null ? Writer.nullWriter() : Files.newBufferedWriter(file)) {
      Trace.Filter filter =
          new Trace.Filter(Set.of(), partition == null ? Set.of() : Set.of(partition), List.of());
      Trace trace =
          file == null && stopAt == null
              ? null
              : new Trace(out, filter)
                  .stoppingAt(Objects.requireNonNullElse(stopAt, Long.MAX_VALUE));
      Timeline timeline = file == null ? null : new Timeline();
      Playback playback = new Playback(service, trace, timeline);
      boolean allWell = playback.run(recordings);
      if (timeline != null) {
        timeline.write(
            Path.of(file + ".html"), "A replay of recorded processes", 0, playback.endNanos());
      }
      return allWell ? 0 : 1;
    }
  }
}
