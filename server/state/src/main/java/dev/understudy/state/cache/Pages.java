package dev.understudy.state.cache;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Where one partition's pages are. It finds, grows, splits and moves them. */
final class Pages {
  /** Room for a small row or two. */
  private static final int LEAST_SLACK_BYTES = 32;

  final GroupIndex index = new GroupIndex();

  /** Whether a group without a page is known to have no rows. */
  boolean hasEveryGroup;

  private final Arena arena;
  private final List<Directory> directories = new ArrayList<>(0);
  private final RowCache cache;

  /** Its number in the arena, or 0 until it has a page. */
  private int owner;

  private long bytes;

  Pages(Arena arena, RowCache cache, boolean hasEveryGroup) {
    this.arena = arena;
    this.cache = cache;
    this.hasEveryGroup = hasEveryGroup;
  }

  void close() {
    arena.unregister(owner, bytes);
  }

  Directory directory(int code) {
    return directories.get(~code);
  }

  /** The range that holds a key, or with {@code below} the keys just under it. */
  Spot locate(Group group, Key key, boolean below) {
    int hash = group.hash();
    for (int cell = index.first(hash); cell >= 0; cell = index.next(hash, cell)) {
      int value = index.value(cell);
      if (value > 0) {
        Page page = arena.page(value);
        if (page.isNamed(group.name())) {
          return new Spot(null, 0, page);
        }
      } else if (Arrays.equals(directory(value).name, group.name())) {
        return spot(directory(value), directory(value).locate(key, below));
      }
    }
    return Spot.NO_GROUP;
  }

  Spot spot(Directory directory, int range) {
    int address = directory.address(range);
    return new Spot(directory, range, address == Directory.HOLE ? null : arena.page(address));
  }

  Spot spotOf(Page page) {
    return index.find(page.hash(), page.address) >= 0
        ? new Spot(null, 0, page)
        : locate(new Group(page.name(), page.hash()), new Key(page.key(0)), false);
  }

  /** The range that holds a key, with a page. A new one has so much room. */
  Spot open(Group group, Key key, int roomBytes) {
    Spot spot = locate(group, key, false);
    if (spot.page() != null) {
      return spot;
    }
    Directory directory = spot.directory();
    int flags = directory == null && hasEveryGroup ? Page.ABSENT | Page.GAP_IS_EMPTY : 0;
    Page page = newPage(group, spot.start(), flags, Math.min(roomBytes + 2 * LEAST_SLACK_BYTES, arena.pageBytes));
    if (directory == null) {
      index.add(group.hash(), page.address);
    } else {
      directory.setAddress(spot.range(), page.address);
    }
    return new Spot(directory, spot.range(), page);
  }

  /** The same, and an old page grows at once for all that is coming, not row by row. */
  Spot reserve(Group group, Key key, int comingBytes) {
    Spot spot = open(group, key, comingBytes);
    Page page = Objects.requireNonNull(spot.page());
    int moreBytes = Math.min(comingBytes, arena.pageBytes - page.liveBytes());
    if (moreBytes <= page.freeBytes()) {
      return spot;
    }
    Page larger = copy(page, 0, page.count(), moreBytes);
    replace(spot, larger);
    return new Spot(spot.directory(), spot.range(), larger);
  }

  private Page newPage(Group group, Key start, int flags, int roomBytes) {
    int liveBytes = Page.entryBytes(start.bytes().length, 0) + roomBytes;
    owner = owner == 0 ? arena.register(cache) : owner;
    Arena.Block block = allocate(Page.headBytes(group.name().length) + liveBytes);
    Page page = Page.format(block, owner, group.hash(), group.name());
    page.set(~0, start, flags, Page.NO_VALUE, 0);
    return page;
  }

  /**
   * Sets an entry, given what {@link Page#find} has said of its key in that spot. Returns where it
   * then lies.
   */
  Spot set(Group group, Spot spot, int found, Key key, int flags, byte[] value, int length) {
    Page page = Objects.requireNonNull(spot.page());
    int neededBytes = page.bytesToSet(found, key, length);
    if (neededBytes <= page.freeBytes()) {
      page.set(found, key, flags, value, length);
      return spot;
    }
    makeRoom(group, spot, found, key, neededBytes);
    Spot roomy = locate(group, key, false);
    int there = Objects.requireNonNull(roomy.page()).find(key);
    return set(group, roomy, there, key, flags, value, length);
  }

  private void makeRoom(Group group, Spot spot, int found, Key key, int neededBytes) {
    Page page = Objects.requireNonNull(spot.page());
    int liveBytes = page.liveBytes();
    int wantedBytes = liveBytes + neededBytes;
    int count = page.count();
    boolean isOverfull = wantedBytes > arena.pageBytes && liveBytes > arena.pageBytes / 4;
    if (wantedBytes + wantedBytes / 8 <= page.size() - page.headBytes()
        && page.size() <= arena.scratch.capacity()) {
      page.compact(arena.scratch);
    } else if (isOverfull && ~found == count) {
      // Rows that come in order leave full pages behind them, and none is copied.
      int roomBytes = Math.max(neededBytes, arena.pageBytes / 4);
      Page next = newPage(group, key, page.flagsAt(found), roomBytes);
      next.setCredit(page.credit());
      directoryOf(spot).insert(spot.range() + 1, key, next);
    } else if (isOverfull && count > 1) {
      Directory directory = directoryOf(spot);
      Page upper = copy(page, count / 2, count, 0);
      directory.insert(spot.range() + 1, new Key(upper.key(0)), upper);
      replace(new Spot(directory, spot.range(), page), copy(page, 0, count / 2, 0));
    } else {
      replace(spot, copy(page, 0, count, neededBytes));
    }
  }

  /** Small pages double, and larger ones get a third more, which they reuse as rows come and go. */
  private int roomyBytes(Page page, int liveBytes) {
    int slackBytes = Math.max(liveBytes / 3, Math.min(liveBytes, arena.pageBytes / 8));
    return page.headBytes()
        + liveBytes
        + Math.max(LEAST_SLACK_BYTES, Math.min(slackBytes, arena.pageBytes / 4));
  }

  private Page copy(Page page, int from, int to, int moreBytes) {
    int liveBytes = to - from == page.count() ? page.liveBytes() : page.bytesOf(from, to);
    return page.copyTo(allocate(roomyBytes(page, liveBytes + moreBytes)), from, to);
  }

  /** Moves a page to the newest segment. */
  void move(Page page) {
    boolean hasShrunk = roomyBytes(page, page.liveBytes()) < page.size() / 4 * 3;
    Spot spot = spotOf(page);
    replace(spot, hasShrunk ? copy(page, 0, page.count(), 0) : page.cloneTo(allocate(page.size())));
  }

  private void replace(Spot spot, Page moved) {
    Page old = Objects.requireNonNull(spot.page());
    Directory directory = spot.directory();
    if (directory == null) {
      index.replace(old.hash(), old.address, moved.address);
    } else {
      directory.setAddress(spot.range(), moved.address);
    }
    free(old);
  }

  /** Forgets a clean page. */
  void drop(Page page) {
    Spot spot = spotOf(page);
    Directory directory = spot.directory();
    if (directory == null) {
      index.remove(page.hash(), page.address);
    } else {
      directory.punch(spot.range());
      dissolveIfSingle(directory);
    }
    free(page);
  }

  /** Leaves a range with no rows to the one before it, so that a queue leaves no trail of pages. */
  void joinIfEmpty(Spot spot) {
    Directory directory = spot.directory();
    Page page = Objects.requireNonNull(spot.page());
    if (directory == null || spot.range() == 0 || page.count() > 1) {
      return;
    }
    Page before = spot(directory, spot.range() - 1).page();
    if (before != null && Page.isNeedless(page.flags(0), before.isGapEmpty(before.count() - 1))) {
      directory.remove(spot.range());
      free(page);
      dissolveIfSingle(directory);
    }
  }

  private Directory directoryOf(Spot spot) {
    @Nullable Directory directory = spot.directory();
    if (directory == null) {
      Page page = Objects.requireNonNull(spot.page());
      directory = new Directory(page);
      directory.code = ~directories.size();
      directories.add(directory);
      index.replace(page.hash(), page.address, directory.code);
    }
    return directory;
  }

  private void dissolveIfSingle(Directory directory) {
    if (directory.count() > 1) {
      return;
    } else if (directory.address(0) == Directory.HOLE) {
      index.remove(directory.hash, directory.code);
    } else {
      index.replace(directory.hash, directory.code, directory.address(0));
    }
    Directory last = directories.remove(directories.size() - 1);
    if (last.code != directory.code) {
      index.replace(last.hash, last.code, directory.code);
      last.code = directory.code;
      directories.set(~last.code, last);
    }
  }

  private Arena.Block allocate(int leastBytes) {
    Arena.Block block = arena.allocate(leastBytes);
    bytes += block.size();
    return block;
  }

  private void free(Page page) {
    bytes -= page.size();
    arena.free(page);
  }
}
