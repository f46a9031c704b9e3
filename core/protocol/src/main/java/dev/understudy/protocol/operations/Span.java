package dev.understudy.protocol.operations;

/**
 * A stretch of wall time in which one step of a failover happened again and again.
 *
 * @param count how often: for each peer, node or partition that took the step
 */
public record Span(Step step, long firstMillis, long lastMillis, int count) {
  /** The steps from a fault to normal service, in their usual order. */
  public enum Step {
    /** A node last heard a peer of which it then complained. */
    LAST_HEARD,
    /** A node complained of a peer. */
    DETECTED,
    /** The leading manager judged a node down or leaving, or two nodes cut apart. */
    VERDICT,
    /** The managers committed a partition's new primary, or the loss of a member that is down. */
    DECIDED,
    /** A primary took its new term, or the loss of a member for which a write waited. */
    APPLIED,
    /** It first committed in it. */
    FIRST_COMMIT,
    /** A primary committed a write that had waited there for {@link #LATE_MILLIS} or more. */
    LATE_COMMIT
  }

  /** A write that waits so long is part of a backlog. */
  public static final int LATE_MILLIS = 100;

  Span with(Span other) {
    return new Span(
        step,
        Math.min(firstMillis, other.firstMillis),
        Math.max(lastMillis, other.lastMillis),
        count + other.count);
  }
}
