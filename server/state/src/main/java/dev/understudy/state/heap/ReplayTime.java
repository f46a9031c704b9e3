package dev.understudy.state.heap;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Entry;

/**
 * How long the entries since the last checkpoint took to run. A dropped write or a restart keeps
 * the partition out for that long again, however few bytes they have.
 */
final class ReplayTime {
  private static final long LONGEST_NANOS = 2_000_000_000L;

  /** A large state waits longer, so that saving it takes a small share of the time. */
  static final long NANOS_PER_STATE_BYTE = 500;

  private final Environment env;
  private long passBegunMillis;
  private long sinceNanos;
  private long spentNanos;
  private long stateBytes;

  ReplayTime(Environment env) {
    this.env = env;
  }

  void onPassBegun() {
    passBegunMillis = env.wallMillis();
    spentNanos = 0;
  }

  /** An entry goes to the worker, which had none of this partition's. */
  void onBusy() {
    sinceNanos = env.nanos();
  }

  /**
   * Returns whether a checkpoint is due. None is during a replay, which may yet turn out to differ
   * from the log's digests, and then needs the old checkpoint.
   *
   * @param sampledBytes -1 unless the entry took a sample
   */
  boolean onRan(Entry entry, int sampledBytes) {
    spentNanos += env.nanos() - sinceNanos;
    sinceNanos = env.nanos();
    stateBytes = sampledBytes < 0 ? stateBytes : sampledBytes;
    return spentNanos > LONGEST_NANOS + stateBytes * NANOS_PER_STATE_BYTE && !isReplayed(entry);
  }

  boolean isReplayed(Entry entry) {
    return entry.wallMillis() < passBegunMillis;
  }

  void onCheckpoint() {
    spentNanos = 0;
  }
}
