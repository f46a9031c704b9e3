package dev.understudy.node.replica.health;

/** How long callers' calls take from the loop to the worker and back. */
public final class CallWaits {
  private long sumNanos;
  private int calls;
  private long meanNanos;
  private long takenNanos;
  private long writeCameNanos;

  public void onWriteCame(long now) {
    writeCameNanos = now;
  }

  public boolean hasAWriteComeSince(long nanos) {
    return writeCameNanos >= nanos;
  }

  public void add(long waitNanos) {
    sumNanos += waitNanos;
    calls++;
  }

  /**
   * The mean since the last call. Without any, it holds until the next could have ended.
   *
   * @param leadsAny if not, no next will come, and the last ones may have outlasted a long absence
   */
  public long takeMeanNanos(boolean leadsAny, long now) {
    if (calls > 0 && leadsAny) {
      meanNanos = Math.max(0, sumNanos / calls);
      takenNanos = now;
    } else if (!leadsAny || now - takenNanos > 2 * meanNanos) {
      meanNanos = 0;
    }
    sumNanos = 0;
    calls = 0;
    return meanNanos;
  }
}
