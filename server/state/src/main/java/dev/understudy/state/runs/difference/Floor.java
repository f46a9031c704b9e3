package dev.understudy.state.runs.difference;

import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.file.Positions;
import dev.understudy.state.runs.file.Tier;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a shard had stored at some moment. The tiers above it and the memtables have every later
 * change, deletions too, until one of them is merged into the lowest. It is for the loop.
 */
public final class Floor {
  final ChangedGroups changed;

  private final long flushNumber;
  private final Positions positions;
  private IntPredicate erased = partition -> false;
  private boolean isLost;

  public Floor(long flushNumber, Positions positions, ChangedGroups changed) {
    this.flushNumber = flushNumber;
    this.positions = positions;
    this.changed = changed;
  }

  /** How far a partition was stored, or null unless all of its later changes are above it. */
  @Nullable Position positionOf(int partition) {
    return isLost || erased.test(partition) ? null : positions.positionOf(partition);
  }

  public boolean isLost() {
    return isLost;
  }

  /** How many of those tiers, from the newest, it takes to have every later change in them. */
  public int tiersAbove(List<Tier> tiers) {
    int count = tiers.size();
    while (count > 0 && !tiers.get(count - 1).hasAny(run -> run.flushNumber > flushNumber)) {
      count--;
    }
    return count;
  }

  /** Those tiers have become the lowest, which keeps no deletions. */
  public void onDeletionsDropped(List<Tier> merged) {
    isLost |= tiersAbove(merged) > 0;
  }

  public void onErased(IntPredicate gone) {
    erased = erased.or(gone);
  }
}
