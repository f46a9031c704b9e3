package dev.understudy.node.balance;

/** The part of a node's queue that stands in its clients, as the ages of their writes show it. */
final class ClientQueue {
  /** By then a node that keeps up has worked off most of what one pause has left. */
  private static final long SPAN_NANOS = 250_000_000L;

  private final StandingQueue ages = new StandingQueue(SPAN_NANOS);

  /** How old writes come while there is no queue. Clients may be far away, or date ids wrongly. */
  private long calmAgeNanos;

  private long markedNanos;
  private long markedAgeNanos;
  private int markedPrimaries;
  private double growth;

  /**
   * Takes the age of the latest writes.
   *
   * @param isOwn whether the node's own queue is long. If not, clients wait for something else.
   */
  void onTick(long ageNanos, boolean isOwn, int primaries, long now) {
    ages.add(ageNanos, now);
    calmAgeNanos = isOwn ? Math.min(calmAgeNanos, ages.nanos()) : ages.nanos();
    if (now - markedNanos >= SPAN_NANOS) {
      // New primaries bring the queue that they had elsewhere.
      long grownNanos = primaries > markedPrimaries ? 0 : ages.nanos() - markedAgeNanos;
      growth = Math.min(1, (double) grownNanos / (double) (now - markedNanos));
      markedNanos = now;
      markedAgeNanos = ages.nanos();
      markedPrimaries = primaries;
    }
  }

  long nanos() {
    return ages.nanos() - calmAgeNanos;
  }

  /**
   * The share of its work that the node has lately not got done. It is negative as it catches up.
   */
  double growth() {
    return growth;
  }
}
