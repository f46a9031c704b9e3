package dev.understudy.protocol;

import java.util.Comparator;

/** Where a machine stands. Each zone has rack numbers of its own. */
public record Rack(int zone, int number) implements Comparable<Rack> {
  public static final int MAX_NUMBER = 1_000_000;

  private static final Comparator<Rack> ORDER =
      Comparator.comparingInt(Rack::zone).thenComparingInt(Rack::number);

  /** A rack of zone 0, which is the only zone unless others are named. */
  public static Rack of(int number) {
    return new Rack(0, number);
  }

  @Override
  public int compareTo(Rack other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return "rack " + number + (zone == 0 ? "" : " of zone " + zone);
  }
}
