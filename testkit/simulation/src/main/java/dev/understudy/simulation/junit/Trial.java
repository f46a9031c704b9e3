package dev.understudy.simulation.junit;

import dev.understudy.simulation.Result;
import dev.understudy.simulation.Simulation;
import dev.understudy.simulation.Subject;
import dev.understudy.simulation.explore.Explorer;
import dev.understudy.simulation.explore.SavedTrace;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** One seed of an {@link UnderFaults} test. */
public final class Trial {
  private final Subject subject;
  private final long seed;
  private final @Nullable Path replay;
  private final Path directory;

  Trial(Subject subject, long seed, @Nullable Path replay, Path directory) {
    this.subject = subject;
    this.seed = seed;
    this.replay = replay;
    this.directory = directory;
  }

  /** The seed that decides this run's faults and timing. */
  public long seed() {
    return seed;
  }

  /** The fleet, settings, workload and faults that the seed draws. */
  public Scenario scenario() {
    return new Explorer(subject, null).scenario(seed);
  }

  /** Runs the scenario that the seed draws. */
  public Report run() {
    return run(scenario());
  }

  /**
   * Runs a scenario with this seed.
   *
   * @throws AssertionError if a promise, an invariant or an expectation is broken. It names a
   *     shrunk scenario, and says how to replay it.
   */
  public Report run(Scenario scenario) {
    Result result =
        new Simulation(replay == null ? scenario : Scenario.read(replay), subject, seed)
            .progress(text -> System.err.println("seed " + seed + ": " + text))
            .run();
    result
        .report()
        .excuses()
        .forEach(each -> System.err.println("seed " + seed + " EXCUSED: " + each));
    if (replay != null) {
      SavedTrace.doubtOf(replay, seed, result.report()).ifPresent(System.err::println);
    }
    if (result.report().ok()) {
      return result.report();
    }
    if (replay != null) {
      throw new AssertionError(String.join("\n", result.report().violations()));
    }
    System.err.println("seed " + seed + " has failed, and is being shrunk: " + result.firstRule());
    Explorer.Failure failure = new Explorer(subject, null).shrunk(scenario, seed, result);
    try {
      throw new AssertionError(
          failure.violation()
              + "\nReplay with -Dunderstudy.scenario="
              + failure.save(directory)
              + " -Dunderstudy.seed="
              + failure.replaySeed());
    } catch (IOException unsaved) {
      throw new AssertionError(failure.violation(), unsaved);
    }
  }
}
