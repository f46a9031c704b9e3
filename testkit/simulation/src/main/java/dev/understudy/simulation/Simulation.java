package dev.understudy.simulation;

import dev.understudy.emulator.World;
import dev.understudy.simulation.trace.Trace;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.ScenarioException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a scenario in the emulator. The seed decides everything but how long it takes. */
public final class Simulation {
  /** Smaller fleets have too few events in a window to share out. */
  private static final int NODES_PER_THREAD = 50;

  final Scenario scenario;
  final Subject subject;
  final long seed;
  int threads;
  boolean weighs;
  @Nullable Trace trace;
  @Nullable Path history;
  @Nullable Path timeline;
  Trace.@Nullable Place breakpoint;
  @Nullable Consumer<String> progress;

  public Simulation(Scenario scenario, Subject subject, long seed) {
    this.scenario = scenario;
    this.subject = subject;
    this.seed = seed;
    int cores = Runtime.getRuntime().availableProcessors();
    threads = Math.max(1, Math.min(cores, scenario.fleet().nodes() / NODES_PER_THREAD));
  }

  public Simulation threads(int count) {
    if (count < 1 || count > 1024) {
      throw new IllegalArgumentException("the number of threads must be from 1 to 1024");
    }
    threads = count;
    return this;
  }

  public Simulation trace(@Nullable Trace into) {
    trace = into;
    return this;
  }

  public Simulation history(@Nullable Path file) {
    history = file;
    return this;
  }

  public Simulation timeline(@Nullable Path file) {
    timeline = file;
    return this;
  }

  /** Calls {@link Breakpoint#reached} where an earlier run with this seed traced that event. */
  public Simulation breakAt(Trace.@Nullable Place place) {
    breakpoint = place;
    return this;
  }

  /**
   * Adds the heap of a node and of a manager to the report. Only for a run that has the JVM to
   * itself.
   */
  public Simulation weigh(boolean wanted) {
    weighs = wanted;
    return this;
  }

  /** Tells, every few seconds, how far the run has come. */
  public Simulation progress(Consumer<String> listener) {
    progress = listener;
    return this;
  }

  /** Runs to the end, or to the first broken promise. */
  public Result run() {
    return run(false);
  }

  /** The same, but whatever is thrown once the scenario has been accepted is a failed run. */
  public Result runOrFail() {
    return run(true);
  }

  private Result run(boolean catches) {
    try (World world = new World(seed, ScenarioHardware.of(scenario), threads)) {
      SimulationRun run = new SimulationRun(this, world);
      try {
        return run.toEnd();
      } catch (RuntimeException | AssertionError | StackOverflowError thrown) {
        if (!catches || thrown instanceof ScenarioException) {
          throw thrown;
        }
        return run.brokenOffBy(thrown);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
