package dev.understudy.state.cache;

import dev.understudy.state.DiskStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A walk over a range of a group, in steps. Each step copies some rows out of one page, so that no
 * visitor runs under the arena's lock, and may end at keys of which the cache knows nothing.
 */
public final class Scan {
  private static final int MOST_ROWS_A_STEP = 64;

  /** The keys and values of the last step, by turns. */
  public final List<byte[]> rows = new ArrayList<>();

  final Group group;
  final boolean descending;
  private Key from;
  private Key end;
  private @Nullable Unknown unknown;
  private int rowsWanted;

  /** The keys with {@code from <= key < end}, for which the store must be asked. */
  public record Unknown(byte[] from, byte[] end) {}

  /** Covers the keys with {@code from <= key < end}. */
  public Scan(Group group, byte[] from, byte[] end, boolean descending) {
    this.group = group;
    this.from = new Key(from);
    this.end = new Key(end);
    this.descending = descending;
  }

  public boolean hasMore() {
    return isBelow(from, end);
  }

  /** What follows the last step's rows. The next step starts behind it. */
  public @Nullable Unknown unknown() {
    return unknown;
  }

  Key position() {
    return descending ? end : from;
  }

  /** Takes the range at its position. One without a page is either empty or unknown. */
  void step(Spot spot, boolean isEmpty) {
    rows.clear();
    unknown = null;
    // Many scans want only a first row.
    rowsWanted = rowsWanted == 0 ? 1 : Math.min(MOST_ROWS_A_STEP, Math.max(12, 2 * rowsWanted));
    Page page = spot.page();
    if (page == null && isEmpty) {
      from = end;
    } else if (page == null) {
      stopsAt(spot.start(), spot.end());
    } else if (descending) {
      descend(page, spot);
    } else {
      ascend(page, spot);
    }
  }

  private void ascend(Page page, Spot spot) {
    int found = page.find(from);
    int first = found >= 0 ? found : ~found;
    for (int index = found >= 0 ? found : first - 1; index < page.count(); index++) {
      if (page.compare(index, end) >= 0) {
        from = end;
        return;
      } else if (index >= first && take(page, index)) {
        from = new Key(DiskStore.after(page.key(index)));
        return;
      } else if (stopsAtGap(page, index, spot)) {
        return;
      }
    }
    Key next = spot.end();
    from = next == null ? end : next;
  }

  private void descend(Page page, Spot spot) {
    int found = page.find(end);
    for (int index = (found >= 0 ? found : ~found) - 1; index >= 0; index--) {
      if (stopsAtGap(page, index, spot)) {
        return;
      } else if (page.compare(index, from) < 0) {
        end = from;
        return;
      } else if (take(page, index)) {
        end = new Key(page.key(index));
        return;
      }
    }
    end = spot.start();
  }

  /** Copies an entry if it is a row, and returns whether the step has enough. */
  private boolean take(Page page, int index) {
    if ((page.flags(index) & Page.ROW) != 0) {
      rows.add(page.key(index));
      rows.add(page.value(index));
    }
    return rows.size() == 2 * rowsWanted;
  }

  private boolean stopsAtGap(Page page, int index, Spot spot) {
    if (page.isGapEmpty(index)) {
      return false;
    }
    byte[] key = page.key(index);
    return stopsAt(
        new Key(page.flags(index) == 0 ? key : DiskStore.after(key)),
        index + 1 < page.count() ? new Key(page.key(index + 1)) : spot.end());
  }

  /** Ends the step at unknown keys, unless the scan covers none of them. */
  private boolean stopsAt(Key gapStart, @Nullable Key gapEnd) {
    Key low = isBelow(gapStart, from) ? from : gapStart;
    Key high = gapEnd == null || isBelow(end, gapEnd) ? end : gapEnd;
    if (!isBelow(low, high)) {
      return false;
    }
    unknown = new Unknown(low.bytes(), high.bytes());
    if (descending) {
      end = low;
    } else {
      from = high;
    }
    return true;
  }

  private static boolean isBelow(Key left, Key right) {
    return left.prefix() == right.prefix()
        ? Arrays.compareUnsigned(left.bytes(), right.bytes()) < 0
        : Long.compareUnsigned(left.prefix(), right.prefix()) < 0;
  }
}
