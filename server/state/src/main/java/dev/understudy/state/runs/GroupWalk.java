package dev.understudy.state.runs;

import dev.understudy.env.BlockingReads;
import dev.understudy.state.runs.block.Block;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.LayerCursor;
import dev.understudy.state.runs.block.StreamReader;
import dev.understudy.state.runs.block.TreeCursor;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.memtable.Memtable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Goes through all groups of some layers in order, as a flush, a merge and an export do. */
public final class GroupWalk {
  public static final KeyBound START = KeyBound.before(new byte[0]);

  /** The key of the present group. */
  public final KeyBound group = new KeyBound();

  private final List<Memtable> tables;
  private final Memtable.Named[][] sorted;
  private final int[] passed;
  private final TreeCursor[] trees;
  private final StreamReader[] readers;
  private final LayerCursor[] cursors;
  private final TreeCursor[] inGroup;
  private final MergedCursor items;

  /** The layers are newest first. It reads, so it is not for the loop. */
  public GroupWalk(List<Memtable> tables, List<Run> runs, BlockingReads reads) {
    this.tables = tables;
    sorted = tables.stream().map(Memtable::sortedGroups).toArray(Memtable.Named[][]::new);
    passed = new int[tables.size()];
    trees = new TreeCursor[runs.size()];
    inGroup = new TreeCursor[runs.size()];
    readers = new StreamReader[runs.size()];
    cursors = new LayerCursor[tables.size() + runs.size()];
    for (int i = 0; i < trees.length; i++) {
      Run run = runs.get(i);
      readers[i] = new StreamReader(reads);
      trees[i] = new TreeCursor(run, readers[i], run.root(readers[i]), false, null);
      inGroup[i] = new TreeCursor(run, readers[i], run.root(readers[i]), false, null);
    }
    items = new MergedCursor(cursors, 0, false, START, null);
  }

  /** Chooses among the items of runs. The group is null in the tree of groups. */
  public interface Choice {
    boolean wants(Run run, @Nullable KeyBound group, Item item);
  }

  /** Leaves the other items out, and unread. It must not have begun. */
  public GroupWalk only(@Nullable Choice choice) {
    if (choice == null) {
      return this;
    }
    for (int i = 0; i < trees.length; i++) {
      Run run = trees[i].run();
      trees[i].only(item -> choice.wants(run, null, item));
      inGroup[i].only(item -> choice.wants(run, group, item));
    }
    return this;
  }

  /** Those of the present group. There are none before the first. */
  public MergedCursor items() {
    return items;
  }

  /** The request ids of one of its runs. */
  public byte[] storedIds(int run) {
    return trees[run].run().ids(readers[run]);
  }

  public boolean nextGroup() {
    KeyBound least = null;
    for (int i = 0; i < sorted.length; i++) {
      if (passed[i] < sorted[i].length) {
        KeyBound key = sorted[i][passed[i]].key();
        least = least == null || key.compareTo(least) < 0 ? key : least;
      }
    }
    for (TreeCursor tree : trees) {
      tree.openAll();
      least = tree.valid && (least == null || tree.low.compareTo(least) < 0) ? tree.low : least;
    }
    if (least == null) {
      return false;
    }
    group.set(least);
    int count = 0;
    for (int i = 0; i < sorted.length; i++) {
      if (passed[i] < sorted[i].length && sorted[i][passed[i]].key().compareTo(group) == 0) {
        cursors[count++] = tables.get(i).cursor(sorted[i][passed[i]++].group(), false, null);
      }
    }
    for (int i = 0; i < trees.length; i++) {
      TreeCursor tree = trees[i];
      if (tree.valid && tree.low.compareTo(group) == 0) {
        cursors[count++] = inGroup[i].restartIn(Block.inside(tree));
        tree.advance();
      }
    }
    items.restart(count, START);
    return true;
  }
}
