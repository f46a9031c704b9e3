package dev.understudy.state.runs.difference;

import dev.understudy.state.runs.file.Positions;
import dev.understudy.state.runs.file.Tier;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * What a shard had stored at some moment. The tiers above it and the memtables have every later
 * change, deletions too, until one of them is merged into the lowest. It is for the loop.
 */
public final class Floor {
  final ChangedGroups changed;

  private final long flushNumber;
  private Positions positions;

  public Floor(long flushNumber, Positions positions, ChangedGroups changed) {
    this.flushNumber = flushNumber;
    this.positions = positions;
    this.changed = changed;
  }

  /** Of the partitions whose later changes are all above it. */
  Positions positions() {
    return positions;
  }

  public boolean isLost() {
    return positions.size() == 0;
  }

  /** How many of those tiers, from the newest, it takes to have every later change in them. */
  public int tiersAbove(List<Tier> tiers) {
    int count = tiers.size();
    while (count > 0 && !tiers.get(count - 1).hasAny(run -> run.flushNumber > flushNumber)) {
      count--;
    }
    return count;
  }

  /** Those tiers have been merged into the lowest, which keeps no deletions. */
  public void onDeletionsDropped(List<Tier> merged) {
    if (tiersAbove(merged) > 0) {
      positions = Positions.NONE;
    }
  }

  public void onErased(IntPredicate gone) {
    positions = positions.without(gone);
  }
}
