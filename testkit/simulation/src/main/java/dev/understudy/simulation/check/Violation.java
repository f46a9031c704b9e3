package dev.understudy.simulation.check;

/**
 * A broken promise.
 *
 * @param nanos when it was seen, in the world's time
 * @param rule what was broken, such as {@code P1}. Shrinking keeps it the same.
 * @param partition -1 if it concerns none
 */
public record Violation(long nanos, String rule, int partition, String text) {
  @Override
  public String toString() {
    String where = partition < 0 ? "" : " in partition " + partition;
    return String.format(
        java.util.Locale.ROOT, "%s%s at %.6f s: %s", rule, where, nanos / 1e9, text);
  }
}
