package dev.understudy.state.heap;

import dev.understudy.protocol.Entry;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The committed entries that a backup holds back until a check shows that the primary has got past
 * them. A write that hangs or fills the heap then harms one node, and not all of its replicas.
 */
final class Unproven {
  /** More than a primary takes for one partition while a write of it hangs. */
  private static final long MOST_BYTES = 8 << 20;

  /** For a log in which no note has been seen, as the first release wrote none. */
  private static final long MOST_BYTES_WITHOUT_NOTES = 64 << 10;

  private final ArrayDeque<Entry> entries = new ArrayDeque<>(0);
  private long bytes;
  private long mostBytes = MOST_BYTES_WITHOUT_NOTES;
  private long provenBelow;

  void add(Entry entry, @Nullable Note note) {
    entries.add(entry);
    bytes += entry.weightBytes();
    if (note != null) {
      mostBytes = MOST_BYTES;
    }
    if (note instanceof Note.Check check) {
      provenBelow = Math.max(provenBelow, check.endIndex());
    }
  }

  boolean holds(long index) {
    return !entries.isEmpty() && entries.element().index() <= index;
  }

  /** The next entry, if it need not wait. */
  @Nullable Entry pollProven() {
    Entry next = entries.peek();
    return next != null && (next.write() == null || next.index() < provenBelow || bytes > mostBytes)
        ? poll()
        : null;
  }

  @Nullable Entry poll() {
    Entry next = entries.poll();
    bytes -= next == null ? 0 : next.weightBytes();
    return next;
  }
}
