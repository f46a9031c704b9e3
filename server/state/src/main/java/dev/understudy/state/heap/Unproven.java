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

  private final ArrayDeque<Entry> entries = new ArrayDeque<>(0);
  private long bytes;
  private long provenBelow;

  void onCheck(Note.Check check) {
    provenBelow = Math.max(provenBelow, check.endIndex());
  }

  boolean isProven(long index) {
    return index < provenBelow;
  }

  void add(Entry entry) {
    entries.add(entry);
    bytes += entry.weightBytes();
  }

  boolean holds(long index) {
    return !entries.isEmpty() && entries.element().index() <= index;
  }

  /** The last entry that is not held back, of those through that index. */
  long lastReleasedIndex(long givenIndex) {
    return entries.isEmpty() ? givenIndex : entries.element().index() - 1;
  }

  /** The next entry, if it need not wait. */
  @Nullable Entry pollProven() {
    Entry next = entries.peek();
    return next != null && (!awaitsCheck(next) || bytes > MOST_BYTES) ? poll() : null;
  }

  /** No check follows a write of the first release, which has no note. */
  private boolean awaitsCheck(Entry entry) {
    return entry.write() != null && entry.note().length > 0 && !isProven(entry.index());
  }

  @Nullable Entry poll() {
    Entry next = entries.poll();
    bytes -= next == null ? 0 : next.weightBytes();
    return next;
  }
}
