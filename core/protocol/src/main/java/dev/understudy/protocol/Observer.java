package dev.understudy.protocol;

/** Sees what one node or manager does, for checkers and metrics. It must not call back. */
public interface Observer {
  Observer NONE = new Observer() {};

  /** A manager applied a committed configuration. Each manager tells of it, also on replay. */
  default void onConfigured(Config config) {}

  /** The node has opened its disk, and runs as this life. */
  default void onOpened(Member life) {}

  /** The node has stopped cleanly, and said so on its disk. */
  default void onStopped() {}

  /** The log gave up its entries, and goes on after this position. */
  default void onReset(int partition, long baseIndex, long baseTerm) {}

  /** The node deleted its copy. */
  default void onRemoved(int partition) {}

  /** The log is durable through this position, whose entry or base has that term. */
  default void onLogged(int partition, long index, long term) {}

  /** A replica of a stream is about to apply that entry. Its partitions then tell of their own. */
  default void onStreamApplied(int stream, Entry entry) {}

  /** The primary of that term committed through this index. Answers to clients follow. */
  default void onCommitted(Config config, long index, long entryTerm) {}

  /**
   * The primary of that term let a read through that will see everything up to the index.
   *
   * @param leased true if it relied on leases now; false if the backups answered after the read
   *     came
   */
  default void onRead(int partition, long term, long index, boolean leased) {}

  /** A write of that term has given up its index, to wait for the disk. */
  default void onParked(int partition, long term) {}

  /** Such a write has been given another. */
  default void onRenumbered(int partition, long index, long laterIndex) {}

  /** A replica applied an entry. The result is empty for an entry with no write. */
  default void onApplied(int partition, Entry entry, CallMessage.Status status, byte[] result) {}

  /** The same for a run whose writes all have their effects. */
  default void onApplied(int partition, Entries run) {
    for (Entry entry : run.decode()) {
      Effect effect = entry.effect();
      if (effect == null) {
        onApplied(partition, entry, CallMessage.Status.OK, new byte[0]);
      } else {
        onApplied(partition, entry, effect.status(), effect.result());
      }
    }
  }

  /** The node's role in a partition changed. */
  default void onRole(int partition, long term, Activity role) {}

  /** The node has taken a configuration that a member has left, or has yet to join. */
  default void onMemberMissing() {}

  /** The node holds a lease from a peer until this time on its monotonic clock. */
  default void onLease(int peer, long untilNanos) {}

  /** The node finished receiving a full copy. */
  default void onCopied(int partition, long bytes) {}

  /** Any thread may ask. */
  default MeterSink meters() {
    return MeterSink.NONE;
  }

  /** A manager received or sent this many messages, other than Raft's own. */
  default void onManagerMessages(int count) {}
}
