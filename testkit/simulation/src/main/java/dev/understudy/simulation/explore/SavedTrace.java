package dev.understudy.simulation.explore;

import dev.understudy.workload.report.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The comment by which a saved failure tells whether a replay has repeated its run. */
public final class SavedTrace {
  private SavedTrace() {}

  /** A run that was broken off has no hash. */
  static String commentOn(long seed, @Nullable String hash) {
    return hash == null ? "" : prefixFor(seed) + hash + "\n";
  }

  static @Nullable String hashOf(Report report) {
    return report.text("trace_hash");
  }

  /** Says so if the file was saved from a run with that seed, and with another trace. */
  public static Optional<String> doubtOf(Path file, long seed, Report replayed) {
    String prefix = prefixFor(seed);
    try {
      return Files.readAllLines(file).stream()
          .filter(line -> line.startsWith(prefix) && !line.equals(prefix + hashOf(replayed)))
          .findFirst()
          .map(
              line ->
                  "Note: this is not the run that was saved in "
                      + file
                      + ". Unless the code or the scenario has changed, the service or the workload"
                      + " does not repeat itself: look for static fields, real time, its own"
                      + " randomness, or the order of Set.of, Map.of or a hash table of enums.");
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  private static String prefixFor(long seed) {
    return "# With seed " + seed + " its trace_hash was ";
  }
}
