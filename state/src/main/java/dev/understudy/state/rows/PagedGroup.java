package dev.understudy.state.rows;

import java.util.ArrayList;
import java.util.List;

/** A group that has outgrown one {@link Page}: pages in key order, none of them empty. */
final class PagedGroup {
  private static final byte[] LOWEST = {};

  final int epoch;
  private final ArrayList<byte[]> pages;

  /** For each page, the lowest key that belongs in it. The first is ignored. */
  private final ArrayList<byte[]> floors;

  PagedGroup(byte[] page, int epoch) {
    this(List.of(page), List.of(LOWEST), epoch);
  }

  private PagedGroup(List<byte[]> pages, List<byte[]> floors, int epoch) {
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

  static byte[] page(Object group, int position) {
    return group instanceof PagedGroup paged ? paged.pages.get(position) : (byte[]) group;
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
      if (Page.compareKeys(floor, key) <= 0) {
        low = probe;
      } else {
        high = probe - 1;
      }
    }
    return low;
  }

  void set(int position, byte[] page) {
    pages.set(position, page);
  }

  /**
   * Splits a page until its parts are small enough, and returns how much memory that added.
   *
   * @param appended whether its last row is the new one. That row then goes alone, so that rising
   *     keys leave full pages behind.
   */
  long split(int position, boolean appended) {
    byte[] page = pages.get(position);
    int count = Page.count(page);
    if (count < 2 || Page.usedRoom(page) <= Page.SPLIT_BYTES) {
      return 0;
    }
    boolean atEnd = appended && position == pages.size() - 1;
    int middle = atEnd ? count - 1 : count / 2;
    byte[] lower = Page.slice(page, 0, middle, 0);
    byte[] upper = Page.slice(page, middle, count, 0);
    pages.set(position, lower);
    pages.add(position + 1, upper);
    floors.add(position + 1, Page.key(upper, 0));
    long added = (long) lower.length + upper.length - page.length;
    return added + split(position + 1, false) + split(position, false);
  }

  /** Joins a nearly empty page with a neighbour if they fit, and returns the change in memory. */
  long mergeIfSmall(int position) {
    byte[] page = pages.get(position);
    if (Page.count(page) == 0) {
      pages.remove(position);
      floors.remove(position);
      return -page.length;
    }
    if (Page.usedRoom(page) > Page.SPLIT_BYTES / 8) {
      return 0;
    }
    for (int upper = Math.max(position, 1);
        upper <= position + 1 && upper < pages.size();
        upper++) {
      byte[] left = pages.get(upper - 1);
      byte[] right = pages.get(upper);
      if (Page.usedRoom(left) + Page.usedRoom(right) <= Page.SPLIT_BYTES / 2) {
        byte[] joined = Page.join(left, right, epoch);
        pages.set(upper - 1, joined);
        pages.remove(upper);
        floors.remove(upper);
        return (long) joined.length - left.length - right.length;
      }
    }
    return 0;
  }
}
