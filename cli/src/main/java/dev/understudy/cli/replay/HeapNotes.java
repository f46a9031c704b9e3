package dev.understudy.cli.replay;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.Digests;
import dev.understudy.service.Dropped;
import dev.understudy.state.heap.Note;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a heap service's log says about its writes. A note comes after the writes that it is about,
 * so all are read in advance, and each write can then be run once and checked at once.
 */
final class HeapNotes {
  private static final OptionalInt DROPPED_DIGEST =
      OptionalInt.of(Digests.ofResult(Dropped.result("")));

  private final TreeMap<Long, Note.Check> checksByFirstIndex = new TreeMap<>();
  private final Set<Long> skippedIndexes = new HashSet<>();
  private final Set<List<Long>> skippedIds = new HashSet<>();

  /** Through this entry, the digests are those of a state that the cluster gave up. */
  private long outdatedIndex;

  void foresee(Entry entry) {
    Note note = Note.of(entry);
    if (note instanceof Note.Check check && check.digests().length > 0) {
      checksByFirstIndex.put(check.firstIndex(), check);
    } else if (note instanceof Note.Skip skip) {
      skippedIndexes.add(skip.index());
    }
    if (note instanceof Note.Resumption resumption && resumption.mayChangeAnswers()) {
      outdatedIndex = entry.index();
    }
  }

  /** Whether the cluster left this entry out, or the write that it repeats. Ask in order. */
  boolean wasSkipped(Entry entry) {
    Write write = entry.write();
    // A skip may have later writes dropped without a note of their own.
    boolean skipped =
        skippedIndexes.contains(entry.index())
            || (write != null && digestAt(entry.index()).equals(DROPPED_DIGEST));
    if (write == null || skippedIndexes.isEmpty()) {
      return skipped;
    }
    List<Long> id = List.of(write.client(), write.sequence());
    if (skipped) {
      skippedIds.add(id);
    }
    return skippedIds.contains(id);
  }

  /** The digest of the result that the primary answered with, if it was logged. */
  OptionalInt digestAt(long index) {
    Map.Entry<Long, Note.Check> check = checksByFirstIndex.floorEntry(index);
    return check == null || index >= check.getValue().endIndex()
        ? OptionalInt.empty()
        : OptionalInt.of(check.getValue().digestAt(index));
  }

  /**
   * The entry as the state is to get it. It keeps a change of version, which makes a new instance,
   * the mark of the rules that a write ran under, and the digests of the whole state if they are to
   * be compared.
   */
  Entry toApply(Entry entry, boolean comparing) {
    Note note = Note.of(entry);
    boolean kept =
        note instanceof Note.Use
            || note instanceof Note.Held
            || (note instanceof Note.Check && comparing && entry.index() > outdatedIndex);
    return kept ? entry : entry.withNote(new byte[0]);
  }
}
