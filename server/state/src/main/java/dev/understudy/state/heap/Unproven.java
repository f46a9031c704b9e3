package dev.understudy.state.heap;

import dev.understudy.protocol.Entry;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The committed entries that a backup holds back until a check shows that the primary has got past
 * them. A call that hangs or fills the heap then harms one node, and not all of its replicas. And
 * no backup's checkpoint holds an entry that the primary goes on to skip.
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

  /** The next entry, if it need not wait. The state has that version before it. */
  @Nullable Entry pollProven(long version) {
    Entry next = entries.peek();
    return next != null && (!awaitsCheck(next, version) || bytes > MOST_BYTES) ? poll() : null;
  }

  /** No check follows a write of the first release, which has no note. */
  private boolean awaitsCheck(Entry entry, long version) {
    return entry.note().length > 0 && !isProven(entry.index()) && runsCode(entry, version);
  }

  private static boolean runsCode(Entry entry, long version) {
    if (entry.write() != null) {
      return true;
    }
    Note note = Note.of(entry);
    return note instanceof Note.Ask
        || (note instanceof Note.Check check && check.samples())
        || (note instanceof Note.Use use && use.switches(version, entry.index()));
  }

  @Nullable Entry poll() {
    Entry next = entries.poll();
    bytes -= next == null ? 0 : next.weightBytes();
    return next;
  }
}
