package dev.understudy.state.ids;

import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Tells that a write is not in its client's record, without a search through it. It is for clients
 * that confirm nothing and use their ids out of order, as the callers of one gateway do. It may be
 * dropped at any time.
 */
final class HeldSequences {
  /** A smaller record is searched. */
  static final int LEAST_RECORD_BYTES = 2 << 10;

  /** A result takes at least 24 bytes, so by then most of a set is about results that have gone. */
  private static final int STALE_BYTES_EACH = 8;

  /** The low halves of at least all sequences in each record. */
  private final Long2ObjectHashMap<IntHashSet> byClient = new Long2ObjectHashMap<>();

  boolean mayHold(byte[] record, long sequence) {
    IntHashSet held = byClient.get(ClientRecord.client(record));
    if (held == null) {
      IntHashSet made = new IntHashSet();
      ClientRecord.forEachSequence(record, each -> made.add((int) each));
      byClient.put(ClientRecord.client(record), made);
      held = made;
    }
    return held.contains((int) sequence);
  }

  void onAdded(byte[] record, long sequence) {
    IntHashSet held = byClient.get(ClientRecord.client(record));
    if (held != null && held.size() > ClientRecord.weight(record) / STALE_BYTES_EACH) {
      byClient.remove(ClientRecord.client(record));
    } else if (held != null) {
      held.add((int) sequence);
    }
  }
}
