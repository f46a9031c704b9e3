package dev.understudy.emulator;

/**
 * What every machine of a world is made of.
 *
 * @param latencyNanos the least one-way delay, and so how far machines may run apart in parallel
 * @param uplinkMbit each rack's link to the others, or 0 for no limit
 */
public record Hardware(
    long latencyNanos,
    long networkMbit,
    long uplinkMbit,
    long syncNanos,
    long diskMegabytesPerSecond,
    Prices prices) {
  public static final Hardware DEFAULTS =
      new Hardware(250_000, 1000, 0, 1_000_000, 200, Prices.MEASURED);

  public Hardware {
    if (latencyNanos < 1 || networkMbit < 1 || diskMegabytesPerSecond < 1) {
      throw new IllegalArgumentException("latency and bandwidths must be positive");
    }
  }

  /** How many bytes a connection may have under way: enough to fill an idle link. */
  long windowBytes(long mbit) {
    return Math.max(128 << 10, latencyNanos * mbit / 2000);
  }
}
