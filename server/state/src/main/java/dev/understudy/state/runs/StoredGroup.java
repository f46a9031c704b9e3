package dev.understudy.state.runs;

import dev.understudy.api.Rows;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.LayerCursor;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.StoredRuns;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a {@link ColdRead} reads of one group. No cut that it is given may change afterwards. */
final class StoredGroup {
  private StoredGroup() {}

  /** Reads the blocks that a get would. */
  static ColdRead.Plan row(GroupRows group, byte[] key) {
    return new OfRow(group, KeyBound.before(key.clone()));
  }

  private record OfRow(GroupRows group, KeyBound row) implements ColdRead.Plan {
    @Override
    public ColdRead.Read in(StoredRuns stored) {
      return planOf(group, roots -> roots.find(row, new Item())).in(stored);
    }

    @Override
    public ColdRead.Plan descent() {
      int likely = Math.max(1, group.layers.worker.likelyRows(true));
      return rows(group, KeyBound.after(Rows.key(-1)), null, true, likely);
    }
  }

  /** Reads those that a scan would for so many rows. */
  static ColdRead.Plan rows(
      GroupRows group, KeyBound start, @Nullable KeyBound limit, boolean descending, int rows) {
    return planOf(group, roots -> skim(roots, start, limit, descending, rows));
  }

  static ColdRead.Plan planOf(GroupRows group, Consumer<GroupRoots> work) {
    return stored -> {
      KeyBound key = group.storedKey();
      Run[] runs = stored.runs().covering(key);
      return new ColdRead.Read(
          runs, reader -> work.accept(new GroupRoots(group, key, runs, reader)));
    };
  }

  private static void skim(
      GroupRoots roots, KeyBound start, @Nullable KeyBound limit, boolean descending, int rows) {
    roots.reader.expectScan(descending);
    LayerCursor[] cursors = new LayerCursor[roots.runs.length];
    int count = roots.addCursors(cursors, 0, descending, start);
    MergedCursor items = new MergedCursor(cursors, count, descending, start, limit);
    for (int left = rows; left > 0 && items.next(); ) {
      left -= items.item().kind == Item.ROW ? 1 : 0;
    }
  }
}
