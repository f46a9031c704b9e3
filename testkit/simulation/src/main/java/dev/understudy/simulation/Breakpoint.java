package dev.understudy.simulation;

import dev.understudy.simulation.trace.Trace;
import java.util.function.Consumer;

/** A place for a debugger's breakpoint. */
public final class Breakpoint {
  private Breakpoint() {}

  /** Runs just before the turn in which the chosen event happens. Stepping out enters that turn. */
  static void reached(Trace.Place place, Consumer<String> progress) {
    progress.accept("stopping in the turn of " + place.process() + " that has: " + place.event());
  }
}
