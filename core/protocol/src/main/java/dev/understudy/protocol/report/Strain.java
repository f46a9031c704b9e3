package dev.understudy.protocol.report;

/**
 * How hard a node has worked in the last moments.
 *
 * @param busyPercent the share of the time in which its busiest thread had work
 */
public record Strain(int busyPercent, Level level) {
  /** From best to worst. */
  public enum Level {
    CALM,
    /** It should be given no more work. */
    BUSY,
    /** Work queues up, which may pass. */
    BEHIND,
    /** Some of its work should go elsewhere. */
    SATURATED,
    /** It is so far behind that its peers' writes wait for it. */
    HOLDS_UP
  }

  public boolean isAtLeast(Level least) {
    return level.compareTo(least) >= 0;
  }
}
