package dev.understudy.log;

/**
 * The sizes of a node's log.
 *
 * @param segmentBytes the size that segments grow to; a new log starts with far smaller ones, and
 *     one of thousands of partitions goes to four times this
 * @param tailBytes checkpointed entries stay at least until this much has been logged after them
 * @param replayBytes beyond this size the log asks for the checkpoints that are worth their cost
 * @param limitBytes near this size it asks for all that it needs, which bounds the replay after a
 *     restart; beyond it, entries are kept for absent members only as the last size allows
 * @param cacheBytes the weight of the durable entries that may stay in memory
 * @param ageNanos how long an entry's bytes may stay on the disk, however little is logged
 * @param indexBytes the log may outgrow its limit on a large disk, while its index takes less of
 *     the heap than this. With 0 it never does.
 */
public record LogSettings(
    int segmentBytes,
    long tailBytes,
    long replayBytes,
    long limitBytes,
    long cacheBytes,
    long ageNanos,
    long indexBytes) {
  private static final long DAY_NANOS = 86_400_000_000_000L;

  public static final LogSettings DEFAULTS =
      new LogSettings(16 << 20, 64L << 20, 256L << 20, 1L << 30, 32L << 20, DAY_NANOS, 64L << 20);

  /** So small that a run of seconds rolls, trims, checkpoints and evicts. */
  public static final LogSettings TINY =
      new LogSettings(8 << 10, 16 << 10, 64 << 10, 256 << 10, 4 << 10);

  /** With the usual age. */
  public LogSettings(
      int segmentBytes, long tailBytes, long replayBytes, long limitBytes, long cacheBytes) {
    this(segmentBytes, tailBytes, replayBytes, limitBytes, cacheBytes, DAY_NANOS);
  }

  /** With a limit that holds on any disk. */
  public LogSettings(
      int segmentBytes,
      long tailBytes,
      long replayBytes,
      long limitBytes,
      long cacheBytes,
      long ageNanos) {
    this(segmentBytes, tailBytes, replayBytes, limitBytes, cacheBytes, ageNanos, 0);
  }

  public LogSettings {
    if (segmentBytes < 1 << 10 || segmentBytes > 256 << 20) {
      throw new IllegalArgumentException("a log segment must be from 1 KB to 256 MB");
    }
    if (tailBytes < 0 || cacheBytes < 0 || replayBytes < segmentBytes) {
      throw new IllegalArgumentException(
          "log sizes cannot be negative, and the replay size must be at least one segment");
    }
    if (limitBytes < Math.max(tailBytes, replayBytes)) {
      throw new IllegalArgumentException(
          "the log's limit must be at least its tail size and its replay size");
    }
  }

  /** These settings with a lower limit, though never one under four segments. */
  LogSettings within(long bytes) {
    long limit = Math.max(bytes, 4L * segmentBytes);
    return limit >= limitBytes
        ? this
        : new LogSettings(
            segmentBytes,
            Math.min(tailBytes, limit / 4),
            Math.min(replayBytes, limit / 2),
            limit,
            cacheBytes,
            ageNanos);
  }
}
