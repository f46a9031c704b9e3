package dev.understudy.simulation.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Collects violations. One fault of the system often causes thousands, so it keeps the first. */
public final class Verdicts {
  private static final int KEPT = 10;

  private final LongSupplier clock;
  private final List<Violation> violations = new ArrayList<>();

  public Verdicts(LongSupplier clock) {
    this.clock = clock;
  }

  public void broken(String rule, int partition, String text) {
    if (violations.size() < KEPT) {
      violations.add(new Violation(clock.getAsLong(), rule, partition, text));
    }
  }

  public boolean isClean() {
    return violations.isEmpty();
  }

  public List<Violation> violations() {
    return List.copyOf(violations);
  }
}
