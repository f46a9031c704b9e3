package dev.understudy.state.rows;

import java.util.ArrayList;
import java.util.List;

/** A group that has outgrown one {@link Page}: pages in key order, none of them empty. */
final class PagedGroup {
  private static final byte[] LOWEST = {};

  final int epoch;
  private final ArrayList<Page> pages;

  /** For each page, the lowest key that belongs in it. The first is ignored. */
  private final ArrayList<byte[]> floors;

  PagedGroup(Page page, int epoch) {
    this(List.of(page), List.of(LOWEST), epoch);
  }

  private PagedGroup(List<Page> pages, List<byte[]> floors, int epoch) {
    this.pages = new ArrayList<>(pages);
    this.floors = new ArrayList<>(floors);
    this.epoch = epoch;
  }

  /** A copy that shares the pages. */
  PagedGroup copy(int epoch) {
    return new PagedGroup(pages, floors, epoch);
  }

  /** The number of pages of a group, which is a single page or an instance of this class. */
  static int pageCount(Object group) {
    return group instanceof PagedGroup paged ? paged.pages.size() : 1;
  }

  static Page page(Object group, int position) {
    return group instanceof PagedGroup paged ? paged.pages.get(position) : (Page) group;
  }

  /** The position of the page in which a key belongs. */
  static int locate(Object group, byte[] key) {
    if (!(group instanceof PagedGroup paged)) {
      return 0;
    }
    int low = 0;
    int high = paged.floors.size() - 1;
    for (int probes = 0; low < high; probes++) {
      int probe = probes == 0 ? high : probes == 1 ? 1 : (low + high + 1) >>> 1;
      byte[] floor = paged.floors.get(probe);
      if (Words.compare(floor, key) <= 0) {
        low = probe;
      } else {
        high = probe - 1;
      }
    }
    return low;
  }

  void set(int position, Page page) {
    pages.set(position, page);
  }

  /**
   * Splits a page until its parts are small enough.
   *
   * @param appended whether its last row is the new one. That row then goes alone, so that rising
   *     keys leave full pages behind.
   */
  void split(int position, boolean appended, GroupTable table) {
    Page page = pages.get(position);
    int count = page.count();
    if (count < 2 || page.usedRoom() <= Page.SPLIT_BYTES) {
      return;
    }
    boolean atEnd = appended && position == pages.size() - 1;
    int middle = atEnd ? count - 1 : count / 2;
    Page upper = table.count(page.slice(middle, count, table.slabs));
    pages.set(position, table.count(page.slice(0, middle, table.slabs)));
    pages.add(position + 1, upper);
    floors.add(position + 1, upper.key(0));
    table.drop(page);
    split(position + 1, false, table);
    split(position, false, table);
  }

  /** Removes the pages from one position up to another. */
  void remove(int from, int to, GroupTable table) {
    pages.subList(from, to).forEach(table::drop);
    pages.subList(from, to).clear();
    floors.subList(from, to).clear();
  }

  /** Joins a nearly empty page with a neighbour if they fit. */
  void mergeIfSmall(int position, GroupTable table) {
    Page page = pages.get(position);
    if (page.count() == 0) {
      table.drop(pages.remove(position));
      floors.remove(position);
      return;
    }
    if (page.usedRoom() > Page.SPLIT_BYTES / 8) {
      return;
    }
    for (int upper = Math.max(position, 1);
        upper <= position + 1 && upper < pages.size();
        upper++) {
      Page left = pages.get(upper - 1);
      Page right = pages.get(upper);
      if (left.usedRoom() + right.usedRoom() <= Page.SPLIT_BYTES / 2) {
        pages.set(upper - 1, table.count(Page.join(left, right, epoch, table.slabs)));
        pages.remove(upper);
        floors.remove(upper);
        table.drop(left);
        table.drop(right);
        return;
      }
    }
  }
}
