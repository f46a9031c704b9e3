package dev.understudy.log;

import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.wire.Decoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What recovery has seen of one partition. The shape says which entries the log should have, and
 * any stored entry of the right index and term will do, wherever it was found.
 */
final class FoundPartition {
  private static final int WORDS = 4;

  Positions shape = new Positions();
  long checkpointedIndex;
  boolean damaged;
  byte[] note = LoggedPartition.NO_NOTE;

  /** Whether a batch that changed it was lost, and no whole shape has been seen since. */
  private boolean missedChange;

  /** See {@link PartitionLog#endBeforeDamage}. */
  @Nullable EntryId endBeforeDamage;

  /** The last entry that was appended after the last missed change. */
  private @Nullable EntryId appendedSince;

  /** The end of the last section that may only repeat earlier entries. */
  private long carriedThrough = -1;

  /** See {@link PartitionLog#unreadIndex}. */
  long unreadIndex;

  long unreadFromIndex;

  /** For each section: its first index, term, address, and count with length. */
  private long[] seen = new long[WORDS];

  private long committedIndex;
  private long committedTerm;
  private int used;
  private long entriesSeen;

  void forgetShape() {
    shape = new Positions();
    checkpointedIndex = 0;
    damaged = false;
    note = LoggedPartition.NO_NOTE;
    missedChange = false;
  }

  void onShape(Decoder in) {
    note = LoggedPartition.NO_NOTE;
    damaged = in.getBoolean();
    long checkpointed = in.getVar();
    shape = Positions.decode(in);
    checkpointedIndex = Math.min(checkpointed, shape.lastIndex());
    missedChange = false;
  }

  void onMissedChange() {
    missedChange = true;

    appendedSince = null;
  }

  void onCommitted(Decoder in) {
    committedIndex = in.getVar();
    committedTerm = in.getVar();
  }

  /** The last commit point stored, unless the log has since lost that entry or been replaced. */
  long committedIndex() {
    return shape.holds(committedIndex, committedTerm) ? committedIndex : 0;
  }

  /** Takes a section. It extends the log if it follows, and no change may have been missed. */
  void onSection(Section section, long address, boolean mayExtend) {
    if (mayExtend && !missedChange && section.firstIndex() == shape.lastIndex() + 1) {
      shape.extend(section.term(), section.count());
    }
    if (missedChange) {
      noteAppended(section);
    }
    if (used == seen.length) {
      seen = Arrays.copyOf(seen, 2 * used);
    }
    seen[used++] = section.firstIndex();
    seen[used++] = section.term();
    seen[used++] = address;
    seen[used++] = (long) section.count() << 32 | section.length();
    entriesSeen += section.count();
  }

  /** Old entries that are carried forward may run on into the middle of a lost batch. */
  private void noteAppended(Section section) {
    long last = section.firstIndex() + section.count() - 1;
    if (section.firstIndex() <= shape.lastIndex() || section.firstIndex() == carriedThrough + 1) {
      carriedThrough = last;
      appendedSince = null;
    } else {
      appendedSince = new EntryId(section.term(), last);
    }
  }

  /** Lets a log and its shelved one use each other's sections, as either may become the other. */
  void shareSectionsWith(FoundPartition other) {
    seen = Arrays.copyOf(seen, used + other.used + WORDS);
    System.arraycopy(other.seen, 0, seen, used, other.used);
    used += other.used;
    entriesSeen += other.entriesSeen;
    other.seen = seen;
    other.used = used;
    other.entriesSeen = entriesSeen;
  }

  /**
   * As {@link #settle}, but keeps the whole shape. The entries from the first to the last that is
   * missing count as lying at the log's very start, so that no segment is dropped while they are
   * needed.
   */
  SectionIndex settleAroundUnread(SparePages spares) {
    long checkpointed = Math.max(checkpointedIndex, shape.baseIndex());
    long low = Math.max(checkpointed, shape.lastIndex() - entriesSeen);
    int[] places = places(low, shape.lastIndex());
    int from = places.length;
    while (from > 0 && places[from - 1] >= 0) {
      from--;
    }
    if (low + from == checkpointed || missedChange) {
      return settle(spares);
    }
    unreadIndex = low + from;
    shape.raiseBase(checkpointed);
    SectionIndex index = new SectionIndex(spares);
    int[] earlier = places(checkpointed, Math.min(unreadIndex - 1, checkpointed + entriesSeen));
    int found = 0;
    while (found < earlier.length && earlier[found] >= 0) {
      found++;
    }
    unreadFromIndex = checkpointed + found + 1;
    addSections(index, earlier, checkpointed, 0, found).add(unreadFromIndex, unreadIndex, 0, 0);
    return addSections(index, places, low, from, places.length);
  }

  /**
   * Cuts the shape to the unbroken stretch of stored entries around the checkpoint, flags the
   * partition if that loses any after it, and says where they lie.
   */
  SectionIndex settle(SparePages spares) {
    checkpointedIndex = Math.max(checkpointedIndex, shape.baseIndex());
    long low = Math.max(shape.baseIndex(), checkpointedIndex - entriesSeen);
    long high = Math.min(shape.lastIndex(), checkpointedIndex + entriesSeen);
    int[] places = places(low, high);
    int from = (int) (checkpointedIndex - low);
    int to = from;
    while (from > 0 && places[from - 1] >= 0) {
      from--;
    }
    while (to < places.length && places[to] >= 0) {
      to++;
    }
    if (!damaged && (missedChange || low + to < shape.lastIndex())) {
      damaged = true;
      endBeforeDamage =
          missedChange
              ? appendedSince
              : new EntryId(shape.termAt(shape.lastIndex()), shape.lastIndex());
    }
    shape.truncateAfter(low + to);
    shape.raiseBase(low + from);
    return addSections(new SectionIndex(spares), places, low, from, to);
  }

  private SectionIndex addSections(SectionIndex index, int[] places, long low, int from, int to) {
    while (from < to) {
      int at = places[from];
      long first = low + from + 1;
      while (from < to && places[from] == at) {
        from++;
      }
      index.add(first, low + from, seen[at + 2], (int) seen[at + 3]);
    }
    return index;
  }

  /** For each index after the low one, the latest section that holds its entry, or -1. */
  private int[] places(long low, long high) {
    int[] places = new int[(int) (high - low)];
    Arrays.fill(places, -1);
    for (int at = 0; at < used; at += WORDS) {
      long last = Math.min(high, seen[at] + (seen[at + 3] >>> 32) - 1);
      for (long index = Math.max(low + 1, seen[at]); index <= last; index++) {
        int slot = (int) (index - low - 1);
        if (shape.termAt(index) == seen[at + 1]
            && (places[slot] < 0 || seen[places[slot] + 2] < seen[at + 2])) {
          places[slot] = at;
        }
      }
    }
    return places;
  }
}
