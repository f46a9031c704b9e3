package dev.understudy.state.runs.compaction;

import dev.understudy.env.BlockingReads;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.DiskStore;
import dev.understudy.state.runs.GroupWalk;
import dev.understudy.state.runs.MergedCursor;
import dev.understudy.state.runs.OrderedRows;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.file.RunBuilder;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Makes one run out of neighbouring layers, a little at a time, beside the loop. */
public abstract class Rewrite {
  /** Bounds a step that writes little because most is deleted. */
  private static final int ITEMS_A_STEP = 20_000;

  /** Why it has ended without a run. */
  public DiskStore.@Nullable Failure failure;

  final RunBuilder.Style style;

  /** The end of the last group that it has come to. */
  final KeyBound groupsEnd = new KeyBound().set(KeyRange.START);

  private final KeyBound itemsEnd = new KeyBound();

  Rewrite(RunBuilder.Style style) {
    this.style = style;
  }

  /** Whether its run would still be of use. Any thread may ask. */
  abstract boolean isWanted();

  /** Returns whether it has ended. Otherwise it has filled the output, or worked for a while. */
  abstract boolean advance(RunBuilder builder, int fullBytes, BlockingReads reads);

  /** Lets go of its blocks, as many rewrites wait for the last of their file. */
  abstract void onEnded();

  /** As {@link #advance}, but a failed read ends it. */
  public final boolean step(RunBuilder builder, int fullBytes, BlockingReads reads) {
    builder.style = style;
    try {
      if (!advance(builder, fullBytes, reads)) {
        return false;
      }
    } catch (DiskStore.Failure unreadable) {
      failure = unreadable;
      builder.abandonRun();
    }
    onEnded();
    itemsEnd.set(groupsEnd.set(KeyRange.START));
    return true;
  }

  /** Returns whether the walk has ended, or the run has so many bytes at the end of a group. */
  final boolean copy(GroupWalk from, RunBuilder builder, int fullBytes, long mostRunBytes) {
    for (int left = ITEMS_A_STEP; left > 0 && builder.output().wholeLength() < fullBytes; left--) {
      MergedCursor items = from.items();
      if (!items.next()) {
        builder.endGroup(from.group);
        if (builder.runBytes() >= mostRunBytes || !from.nextGroup()) {
          return true;
        }
        pass(groupsEnd, from.group).set(from.group, true);
        itemsEnd.set(KeyRange.START);
        continue;
      }
      pass(itemsEnd, items.near).set(items.far);
      Item item = items.item();
      if (itemsEnd.bytes.length >= Encoder.SHARED_BYTES) {
        // Otherwise this row would stay on the heap while the next is read.
        itemsEnd.set(itemsEnd.copy());
      }
      if (item.kind == Item.ROW || (item.kind == Item.DELETED && !style.isLowest())) {
        builder.add(item.kind, item.bytes, item.start, item.end);
      } else if (!style.isLowest()) {
        byte[] gap = Item.gap(items.near, items.far);
        builder.add(Item.GAP, gap, 0, gap.length);
      }
    }
    return false;
  }

  /** Searches would miss rows of a run that is out of order, after its sources have gone. */
  private static KeyBound pass(KeyBound end, KeyBound next) {
    if (next.compareTo(end) < 0) {
      throw new DiskStore.Failure(true, new IOException(OrderedRows.DISORDER));
    }
    return end;
  }
}
