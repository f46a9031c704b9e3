package dev.understudy.cli.options;

import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that {@code load} and {@code drill} share. */
public final class RunOptions {
  @Parameters(paramLabel = "SCENARIO", description = "A scenario file.")
  private Path file = Path.of("");

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Decides the requests, and which nodes `any` draws. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(
      names = "--history",
      paramLabel = "F",
      description = "Record every request there, for `check`.")
  private @Nullable Path history;

  public Scenario scenario() {
    return Scenario.read(file);
  }

  public long seed() {
    return seed;
  }

  /** Makes the file now, so that a bad path shows before the run and not after it. */
  public @Nullable Path history() throws IOException {
    if (history != null) {
      Files.newOutputStream(history, StandardOpenOption.CREATE, StandardOpenOption.APPEND).close();
    }
    return history;
  }
}
