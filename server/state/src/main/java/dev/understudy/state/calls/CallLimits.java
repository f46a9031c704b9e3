package dev.understudy.state.calls;

/**
 * What one call of a service may take.
 *
 * @param readBytes the keys and values that it may read, since it may keep them all. A loop's open
 *     results and uncommitted changes together may take as much again.
 * @param memoryBytes what it may allocate once it runs aside, beyond what its rows explain. It is
 *     off by default, since garbage counts and honest calls would be dropped. Set it for a service
 *     whose calls may hoard objects: 64 MiB cuts the collector's pause for one from 480 ms to 70
 *     (journal/call-limits.md).
 * @param backlogBytes it is refused if it sends to a partition for which so much waits in its own
 */
public record CallLimits(long timeNanos, long readBytes, long memoryBytes, long backlogBytes) {
  private static final long BACKLOG_BYTES = 4 << 20;
  private static final long BEYOND_REACH_BYTES = 1L << 50;

  public static final CallLimits DEFAULTS =
      new CallLimits(5_000_000_000L, 128 << 20, BEYOND_REACH_BYTES);

  private static final long LEAST_READ_BYTES = 16 << 20;
  private static final long LEAST_CHANGE_BYTES = 8 << 20;

  /** For a debugger, which runs only writes that were not refused. */
  public static final CallLimits NO_TIME_LIMIT =
      new CallLimits(Long.MAX_VALUE, DEFAULTS.readBytes, DEFAULTS.memoryBytes, Long.MAX_VALUE);

  public CallLimits(long timeNanos, long readBytes, long memoryBytes) {
    this(timeNanos, readBytes, memoryBytes, BACKLOG_BYTES);
  }

  /** These limits, lowered if a loop with that much heap could not meet them. */
  public CallLimits within(long heapBytes) {
    return new CallLimits(
        timeNanos,
        Math.min(readBytes, Math.max(LEAST_READ_BYTES, heapBytes / 8)),
        memoryBytes,
        backlogBytes);
  }

  /**
   * What one write on a store may change, if an entry allows as much: a twentieth of the heap. A
   * node may hold seven such entries at once, as primary, backup and replica that catches up.
   */
  long changeBytes() {
    return Math.max(LEAST_CHANGE_BYTES, readBytes * 2 / 5);
  }

  String describeTooManyChanges() {
    return "changed over %d MiB of rows, which is all that this node's heap allows. With 320 MB for each worker, a write may change 16 MiB"
        .formatted(changeBytes() >> 20);
  }

  /**
   * What a worker's uncommitted writes may take. A node also holds those of the primaries that it
   * backs up, and each several times over on its way to the disk.
   */
  public long uncommittedBytes() {
    return readBytes / 4;
  }

  public CallLimits {
    if (timeNanos < 100_000_000) {
      throw new IllegalArgumentException("call_time must be at least 100ms");
    }
  }
}
