package dev.understudy.emulator;

import java.util.ArrayList;
import java.util.List;

/** A file's bytes as the page cache has them, and what it would take to undo the unsynced ones. */
final class StoredFile {
  private static final int SECTOR_BYTES = 512;
  private static final byte[] NOTHING = new byte[0];

  private final Pages pages;
  private final List<Undo> unsynced = new ArrayList<>();
  private long length;
  private long syncedLength;

  /** Nothing from here on has ever held anything but zeros, so overwriting it needs no copy. */
  private long zerosFrom;

  /** What a write replaced: those bytes, then zeros. */
  private static final class Undo {
    final long start;
    final long end;
    final byte[] replaced;

    Undo(long start, long end, byte[] replaced) {
      this.start = start;
      this.end = end;
      this.replaced = replaced;
    }
  }

  StoredFile() {
    this(new Pages());
  }

  private StoredFile(Pages pages) {
    this.pages = pages;
  }

  StoredFile copy() {
    StoredFile copy = new StoredFile(pages.copy());
    copy.unsynced.addAll(unsynced);
    copy.length = length;
    copy.syncedLength = syncedLength;
    copy.zerosFrom = zerosFrom;
    return copy;
  }

  long length() {
    return length;
  }

  long contentEnd() {
    return pages.contentEnd();
  }

  byte[] read(long position, int count) {
    return pages.read(position, (int) Math.max(0, Math.min(count, length - position)));
  }

  void write(long position, byte[] bytes, int count) {
    if (count == 0) {
      return;
    }
    int overlap = (int) Math.min(count, zerosFrom - position);
    unsynced.add(
        new Undo(
            position, position + count, overlap > 0 ? pages.read(position, overlap) : NOTHING));
    if (pages.write(position, bytes, 0, count)) {
      zerosFrom = Math.max(zerosFrom, position + count);
    }
    length = Math.max(length, position + count);
  }

  void flipBit(long position, int bit) {
    byte[] one = pages.read(position, 1);
    one[0] ^= (byte) (1 << bit);
    pages.write(position, one, 0, 1);
    zerosFrom = Math.max(zerosFrom, position + 1);
  }

  void sync() {
    unsynced.clear();
    syncedLength = length;
  }

  /** Keeps none of the unsynced bytes, all of them, a prefix, or any of their sectors. */
  void loseUnsynced(SeededRandom random) {
    if (unsynced.isEmpty()) {
      return;
    }
    switch (random.nextInt(5)) {
      case 0, 1 -> {
        undoFrom(0);
        length = syncedLength;
      }
      case 2 -> tear(random);
      case 3 -> scatter(random.nextLong());
      default -> {}
    }
    if (random.nextBoolean()) {
      length = random.nextLong(syncedLength, length + 1);
    }
    pages.clear(length, zerosFrom);
    sync();
  }

  private void undoFrom(int first) {
    for (int i = unsynced.size() - 1; i >= first; i--) {
      undo(unsynced.get(i), unsynced.get(i).start, unsynced.get(i).end);
    }
  }

  private void tear(SeededRandom random) {
    int torn = random.nextInt(unsynced.size());
    undoFrom(torn + 1);
    Undo write = unsynced.get(torn);
    undo(write, random.nextLong(write.start, write.end), write.end);
  }

  /** Each sector reached the disk at a moment of its own, and lacks the writes after that. */
  private void scatter(long salt) {
    for (int i = unsynced.size() - 1; i >= 0; i--) {
      Undo write = unsynced.get(i);
      long end = Math.min(write.end, zerosFrom);
      for (long sector = write.start / SECTOR_BYTES; sector * SECTOR_BYTES < end; sector++) {
        if (i >= Math.floorMod(SeededRandom.mix(salt, sector), unsynced.size() + 1)) {
          long start = sector * SECTOR_BYTES;
          undo(write, Math.max(write.start, start), Math.min(end, start + SECTOR_BYTES));
        }
      }
    }
  }

  private void undo(Undo write, long start, long end) {
    pages.clear(start, Math.min(end, zerosFrom));
    int replacedEnd = (int) Math.min(write.replaced.length, end - write.start);
    pages.write(start, write.replaced, (int) (start - write.start), replacedEnd);
  }
}
