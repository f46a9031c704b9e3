package dev.understudy.state.runs.compaction;

import dev.understudy.env.BlockingReads;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.DiskStore;
import dev.understudy.state.runs.GroupWalk;
import dev.understudy.state.runs.MergedCursor;
import dev.understudy.state.runs.OrderedRows;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.block.BlockCache;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunBuilder;
import dev.understudy.state.runs.memtable.FrozenMemtable;
import dev.understudy.state.runs.repair.Holes;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes one run out of neighbouring layers of a partition, a step at a time, beside the loop. */
public final class Rewrite {
  /** Bounds a step that writes little because most is deleted. */
  private static final int ITEMS_A_STEP = 20_000;

  final RunState state;
  final List<FrozenMemtable> frozen;
  final List<Run> runs;

  /** One of these two is set once it has ended. */
  public @Nullable Run made;

  DiskStore.@Nullable Failure failure;

  private final boolean isLowest;
  private final long nowHour;
  private final @Nullable BlockCache cache;
  private @Nullable GroupWalk walk;
  private GroupWalk.@Nullable Choice choice;
  private int idsFrom;
  private final KeyBound groupsEnd = KeyBound.before(new byte[0]);
  private final KeyBound itemsEnd = new KeyBound();

  /**
   * The layers are either memtables or runs, newest first. Under the lowest, nothing is left to
   * delete.
   */
  Rewrite(
      RunState state, List<FrozenMemtable> frozen, List<Run> runs, boolean isLowest, long nowHour) {
    this.state = state;
    this.frozen = frozen;
    this.runs = runs;
    this.isLowest = isLowest;
    this.nowHour = nowHour;
    long bytes = Run.bytesOf(runs) + frozen.stream().mapToLong(FrozenMemtable::bytes).sum();
    cache = isLowest ? null : state.cacheFor(bytes);
  }

  /** Makes one of the lowest runs, with the rows of a patch in place of all in their holes. */
  public static Rewrite patching(
      RunState state, List<Run> runs, Holes holes, Run patch, long nowHour) {
    List<Run> all = Stream.concat(Stream.of(patch), runs.stream()).toList();
    Rewrite rewrite = new Rewrite(state, List.of(), all, true, nowHour);
    rewrite.choice = (run, group, item) -> run == patch || !holes.cover(group, item);
    // Only the newest run's count, and others may be damaged.
    rewrite.idsFrom = runs.get(0) == state.stored().runs().get(0) ? 1 : 0;
    return rewrite;
  }

  /** Returns whether it has ended. Otherwise it has filled the output, or worked for a while. */
  boolean step(RunBuilder builder, int fullBytes, BlockingReads reads) {
    builder.cache = cache;
    builder.filtersRows = !isLowest;
    try {
      if (walk == null) {
        walk =
            new GroupWalk(frozen.stream().map(FrozenMemtable::table).toList(), runs, reads)
                .only(choice);
      }
      if (!copy(walk, builder, fullBytes)) {
        return false;
      }
      made = end(builder, frozen.isEmpty() ? walk.storedIds(idsFrom) : frozen.get(0).ids());
    } catch (DiskStore.Failure unreadable) {
      failure = unreadable;
      builder.abandonRun();
    }
    walk = null;
    // These point into blocks, and many rewrites wait for the last of their file.
    itemsEnd.set(groupsEnd.set(GroupWalk.START));
    return true;
  }

  private boolean copy(GroupWalk from, RunBuilder builder, int fullBytes) {
    for (int left = ITEMS_A_STEP; left > 0 && builder.output().wholeLength() < fullBytes; left--) {
      MergedCursor items = from.items();
      if (!items.next()) {
        builder.endGroup(from.group);
        if (!from.nextGroup()) {
          return true;
        }
        pass(groupsEnd, from.group).set(from.group, true);
        itemsEnd.set(GroupWalk.START);
        continue;
      }
      pass(itemsEnd, items.near).set(items.far);
      Item item = items.item();
      if (itemsEnd.bytes.length >= Encoder.SHARED_BYTES) {
        // Otherwise this row would stay on the heap while the next is read.
        itemsEnd.set(itemsEnd.copy());
      }
      if (item.kind == Item.ROW || (item.kind == Item.DELETED && !isLowest)) {
        builder.add(item.kind, item.bytes, item.start, item.end);
      } else if (!isLowest) {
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

  private Run end(RunBuilder builder, byte[] ids) {
    if (isLowest) {
      return builder.endRun(ids, 0, 0, nowHour);
    }
    long deletions = 0;
    long coveredBytes = 0;
    for (FrozenMemtable each : frozen) {
      deletions += each.table().deletions;
      coveredBytes += each.table().coveredBytes;
    }
    long sinceHour = nowHour;
    for (Run run : runs) {
      deletions += run.tally.deletions();
      coveredBytes += run.tally.coveredBytes();
      sinceHour = Math.min(sinceHour, run.tally.sinceHour());
    }
    return builder.endRun(ids, deletions, coveredBytes, sinceHour);
  }
}
