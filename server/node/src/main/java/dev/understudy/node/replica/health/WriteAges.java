package dev.understudy.node.replica.health;

/**
 * How old writes are when they come, by the dates of their ids. A client sends a node only so many
 * calls at a time, so most of a long queue is in the clients.
 */
public final class WriteAges {
  /** An id may have any date, so a great age counts only if most writes go on having it. */
  private static final long MOST_SUDDEN_MILLIS = 100;

  private long sumMillis;
  private int writes;
  private long meanMillis;

  public void add(long ageMillis) {
    sumMillis += Math.max(0, Math.min(ageMillis, meanMillis + meanMillis / 2 + MOST_SUDDEN_MILLIS));
    writes++;
  }

  /** The mean since the last call, or the latest if no write has come. */
  public long takeMeanNanos() {
    meanMillis = writes == 0 ? meanMillis : sumMillis / writes;
    sumMillis = 0;
    writes = 0;
    return meanMillis * 1_000_000;
  }
}
