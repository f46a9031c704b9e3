package dev.understudy.state.rows;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The groups of a {@link GroupTable} as they once were. Another thread may read them. */
final class FrozenGroups implements RowSource {
  private static final byte[] LOWEST = {};

  private final @Nullable Object[] slots;
  private final byte[] word = new byte[Long.BYTES];
  private @Nullable Iterator<Object> groups;
  private @Nullable RowCursor cursor;
  private byte[] name = {};

  FrozenGroups(@Nullable Object[] slots) {
    this.slots = slots;
  }

  @Override
  public boolean giveTo(Taker taker) {
    if (groups == null) {
      groups = sorted().iterator();
    }
    while (!taker.isFull()) {
      if (cursor == null || !cursor.hasRow()) {
        if (!groups.hasNext()) {
          return false;
        }
        Object group = groups.next();
        name = PagedGroup.page(group, 0).name();
        cursor = new RowCursor(group, LOWEST, false);
      }
      taker.group(name);
      do {
        cursor.giveTo(taker, word);
        cursor.advance();
      } while (cursor.hasRow() && !taker.isFull());
    }
    return true;
  }

  /** Equal state gives equal bytes, whatever the table's seed and history. */
  private List<Object> sorted() {
    List<Object> all = new ArrayList<>();
    for (Object group : slots) {
      if (group != null) {
        all.add(group);
      }
    }
    all.sort((a, b) -> PagedGroup.page(a, 0).compareNames(PagedGroup.page(b, 0)));
    return all;
  }
}
