package dev.understudy.state.runs;

import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.LayerCursor;
import dev.understudy.state.runs.memtable.Memtable;

/**
 * A gap in a memtable. A read thread finds out about how many bytes of runs it covers, so that
 * applying it never waits for the disk. If the memtable is flushed sooner, they are left to the
 * next {@link dev.understudy.state.runs.compaction.GarbageEstimate}.
 */
final class DeletedRange {
  private final GroupRows group;
  private final KeyBound low;
  private final KeyBound high;
  private final Memtable table;
  private long bytes;

  DeletedRange(GroupRows group, KeyBound low, KeyBound high, Memtable table) {
    this.group = group;
    this.low = low;
    this.high = high;
    this.table = table;
  }

  /** It is for the loop. */
  void measure() {
    new ColdRead(group.layers, StoredGroup.planOf(group, this::count)).fetch(this::onCounted);
  }

  private void onCounted() {
    long before = table.coveredBytes;
    table.coveredBytes = before + bytes;
  }

  /** It reads only the blocks at the two ends. */
  private void count(GroupRoots roots) {
    for (int i = 0; i < roots.runs.length; i++) {
      LayerCursor at = roots.cursorIn(i, false, low);
      while (at != null && at.valid && at.low.compareTo(high) < 0) {
        if (at.kind == Item.CHILD && (at.low.compareTo(low) < 0 || at.high.compareTo(high) > 0)) {
          at.open(low);
        } else {
          bytes += at.kind == Item.CHILD ? at.childTotal : at.end - at.start;
          at.advance();
        }
      }
    }
  }
}
