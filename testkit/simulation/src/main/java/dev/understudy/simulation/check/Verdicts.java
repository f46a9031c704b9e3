package dev.understudy.simulation.check;

import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * Collects violations, from any thread. One bug often causes thousands, so it keeps the first, by
 * an order that does not depend on which thread came first.
 */
public final class Verdicts {
  private static final int KEPT = 10;

  private final LongSupplier clock;
  private final TreeSet<Violation> violations =
      new TreeSet<>(Comparator.comparingLong(Violation::nanos).thenComparing(Violation::toString));

  public Verdicts(LongSupplier clock) {
    this.clock = clock;
  }

  public synchronized void broken(String rule, int partition, String text) {
    violations.add(new Violation(clock.getAsLong(), rule, partition, text));
    if (violations.size() > KEPT) {
      violations.pollLast();
    }
  }

  public synchronized boolean isClean() {
    return violations.isEmpty();
  }

  public synchronized List<Violation> violations() {
    return List.copyOf(violations);
  }
}
