package dev.understudy.cli.replay;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.heap.Note;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A heap service's log without its notes, so that a replay runs each call once, with the code that
 * it was given. The writes that the cluster skipped are left out.
 */
final class PlainCalls {
  private final Set<Long> skippedIndexes = new HashSet<>();
  private final Set<List<Long>> skippedIds = new HashSet<>();

  /** Takes every entry in advance, since a note comes after the write that it skips. */
  void foresee(Entry entry) {
    if (Note.of(entry) instanceof Note.Skip skip) {
      skippedIndexes.add(skip.index());
    }
  }

  /** A skipped write stays if it is the chosen one, for a debugger. */
  Entry plain(Entry entry, boolean chosen) {
    Write write = entry.write();
    if (write != null && !skippedIndexes.isEmpty()) {
      List<Long> id = List.of(write.client(), write.sequence());
      if (skippedIndexes.contains(entry.index())) {
        skippedIds.add(id);
      }
      if (skippedIds.contains(id) && !chosen) {
        return new Entry(
            entry.term(), entry.index(), entry.wallMillis(), entry.elapsedMillis(), null);
      }
    }
    return entry.withNote(new byte[0]);
  }
}
