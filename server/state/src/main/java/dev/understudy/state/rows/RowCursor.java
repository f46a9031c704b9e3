package dev.understudy.state.rows;

import org.jspecify.annotations.Nullable;

/** Walks one group's rows in either direction. The group must not change meanwhile. */
public final class RowCursor {
  private static final Page NO_ROWS = new Page(new byte[0], 0, 0, 0, Slabs.NONE);

  private final Object group;
  private final int step;
  private int position;
  private Page page;
  private int index;

  /** Starts at a key, or at the nearest row beyond it. */
  RowCursor(@Nullable Object group, byte[] start, boolean descending) {
    this.group = group == null ? NO_ROWS : group;
    step = descending ? -1 : 1;
    position = PagedGroup.locate(this.group, start);
    page = PagedGroup.page(this.group, position);
    int found = page.find(Words.prefix(start), start);
    index = found >= 0 ? found : descending ? ~found - 1 : ~found;
    turnPage();
  }

  public boolean hasRow() {
    return index >= 0 && index < page.count();
  }

  /**
   * Whether it has a row and has not crossed a bound, which lies just under the key that it equals.
   */
  public boolean hasRowBefore(byte[] bound) {
    return hasRow() && compareTo(bound) < (step < 0 ? 1 : 0);
  }

  /** Negative if the cursor meets its row before that key, and zero if they are the same. */
  public int compareTo(byte[] key) {
    return step * Integer.signum(page.compare(index, key));
  }

  public byte[] key() {
    return page.key(index);
  }

  public byte[] value() {
    return page.value(index);
  }

  public void advance() {
    index += step;
    turnPage();
  }

  void giveTo(RowSource.Taker taker, byte[] word) {
    page.giveTo(index, taker, word);
  }

  private void turnPage() {
    int next = position + step;
    if (!hasRow() && next >= 0 && next < PagedGroup.pageCount(group)) {
      position = next;
      page = PagedGroup.page(group, next);
      index = step > 0 ? 0 : page.count() - 1;
    }
  }
}
