package dev.understudy.state.runs;

import dev.understudy.env.Warmer;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.block.LayerCursor;
import dev.understudy.state.runs.block.SharedKeys;
import dev.understudy.state.runs.memtable.Memtable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the groups of some layers in order, as a flush, a merge and an export do. It reads,
 * so it is not for the loop.
 */
public final class GroupWalk {
  /** A memtable's groups lie in the order of their first changes, so each would be a few misses. */
  private static final int WARMED_TOGETHER = 32;

  /** The key of the present group, as runs have it. */
  public final KeyBound group = new KeyBound();

  private final List<Memtable> tables;
  private final byte[] prefix;
  private final Memtable.Named[][] sorted;
  private final int[] passed;
  private final Memtable.SlotCursor[] inTables;

  /** The key of each memtable's next group, with the prefix. */
  private final @Nullable KeyBound[] next;

  private final TierWalk[] tiers;
  private final LayerCursor[] cursors;
  private final MergedCursor items;
  private final Warmer warmer = new Warmer();

  /**
   * The layers are newest first.
   *
   * @param prefix what runs have in front of the keys of the memtables' groups
   */
  public GroupWalk(List<Memtable> tables, byte[] prefix, List<TierWalk> tiers) {
    this.tables = tables;
    this.prefix = prefix;
    this.tiers = tiers.toArray(TierWalk[]::new);
    sorted = new Memtable.Named[tables.size()][];
    passed = new int[tables.size()];
    inTables = new Memtable.SlotCursor[tables.size()];
    next = new KeyBound[tables.size()];
    for (int i = 0; i < sorted.length; i++) {
      sorted[i] = tables.get(i).sortedGroups();
      inTables[i] = tables.get(i).ascendingCursor();
      next[i] = nextIn(i);
    }
    cursors = new LayerCursor[tables.size() + tiers.size()];
    items = new MergedCursor(cursors, 0, false, KeyRange.START, null);
  }

  public GroupWalk(List<TierWalk> tiers) {
    this(List.of(), SharedKeys.NO_PREFIX, tiers);
  }

  private @Nullable KeyBound nextIn(int table) {
    int from = passed[table];
    if (from % WARMED_TOGETHER == 0) {
      int to = Math.min(from + WARMED_TOGETHER, sorted[table].length);
      warmer.keep(tables.get(table).touch(sorted[table], from, to));
    }
    return passed[table] < sorted[table].length
        ? SharedKeys.under(prefix, sorted[table][passed[table]].key())
        : null;
  }

  /** Those of the present group. There are none before the first. */
  public MergedCursor items() {
    return items;
  }

  public boolean nextGroup() {
    KeyBound least = null;
    for (KeyBound key : next) {
      least = earlier(least, key);
    }
    for (TierWalk tier : tiers) {
      least = earlier(least, tier.nextGroup());
    }
    if (least == null) {
      return false;
    }
    group.set(least);
    int count = 0;
    for (int i = 0; i < next.length; i++) {
      if (isPresent(next[i])) {
        cursors[count++] = inTables[i].restartIn(sorted[i][passed[i]++].group());
        next[i] = nextIn(i);
      }
    }
    for (TierWalk tier : tiers) {
      if (isPresent(tier.nextGroup())) {
        cursors[count++] = tier.enter(group);
      }
    }
    items.restart(count, KeyRange.START);
    return true;
  }

  private boolean isPresent(@Nullable KeyBound key) {
    return key != null && key.compareTo(group) == 0;
  }

  private static @Nullable KeyBound earlier(@Nullable KeyBound one, @Nullable KeyBound other) {
    return one == null || (other != null && other.compareTo(one) < 0) ? other : one;
  }
}
