package dev.understudy.log;

import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads one segment at start-up, a window at a time. What cannot be read is left as zeros. */
final class SegmentLoad {
  static final int WINDOW_BYTES = 2 << 20;
  static final int BLOCK_BYTES = 4 << 10;
  private static final int READ_BYTES = 1 << 20;
  private static final long RETRY_NANOS = 500_000_000;

  /** A disk may take seconds over each, so the rest of the file is then given up too. */
  private static final int MOST_BAD_BLOCKS = 16;

  private final Environment env;
  private final String name;
  private final Set<Long> badBlocks = new HashSet<>();
  private DiskFile file;
  private long length;
  private long givenUpFrom;
  private long blankFrom;
  private int stepBytes = READ_BYTES;
  private @Nullable Unread unread;
  private byte[] window = new byte[0];
  private long start;

  /** The first place in a segment that could not be read, and where the last one ends. */
  record Unread(String file, long offset, long end, IOException cause) {
    void readAgain(Environment env, Runnable ifRead, Runnable ifNot) {
      DiskFile opened = env.disk().open(file, Disk.Lane.READ);
      opened.read(offset, BLOCK_BYTES, bytes -> ifRead.run(), failure -> ifNot.run());
      opened.close();
    }
  }

  /** All from that position on is left unread too. */
  SegmentLoad(Environment env, String name, long length, long givenUpFrom) {
    this.givenUpFrom = givenUpFrom;
    this.env = env;
    this.name = name;
    this.length = length;
    file = env.disk().open(name, Disk.Lane.BULK);
  }

  long length() {
    return length;
  }

  /** Each window is a new array, so the caller may keep it. */
  byte[] window() {
    return window;
  }

  /** Where the window lies in the file. */
  long start() {
    return start;
  }

  long end() {
    return Math.min(length, start + window.length);
  }

  int offsetOf(long position) {
    return Math.toIntExact(position - start);
  }

  @Nullable Unread unread() {
    return unread;
  }

  /** Whether only zeros have been seen from a position on. */
  boolean isBlankFrom(long position) {
    return blankFrom <= position;
  }

  /** Whether the window has those bytes, as far as the file does. */
  boolean holds(long position, int bytes) {
    return position >= start && Math.min(length, position + bytes) <= end();
  }

  /** Moves the window until it {@link #holds} them. If it does, this calls back at once. */
  void hold(long position, int bytes, Runnable then) {
    if (holds(position, bytes)) {
      then.run();
      return;
    }
    byte[] next = new byte[(int) Math.min(Math.max(bytes, WINDOW_BYTES), length - position)];
    int kept = position >= start && position < end() ? (int) (end() - position) : 0;
    if (kept > 0) {
      System.arraycopy(window, offsetOf(position), next, 0, kept);
    }
    window = next;
    start = position;
    fillFrom(position + kept, then);
  }

  void close() {
    file.close();
  }

  private void fillFrom(long position, Runnable then) {
    if (position >= Math.min(end(), givenUpFrom)) {
      then.run();
      return;
    }
    int wanted =
        (int) Math.min(stepBytes - position % BLOCK_BYTES, Math.min(end(), givenUpFrom) - position);
    if (badBlocks.contains(position / BLOCK_BYTES)) {
      fillFrom(position + wanted, then);
      return;
    }
    file.read(
        position,
        wanted,
        bytes -> {
          onRead(position, bytes);
          length = bytes.length < wanted ? position + bytes.length : length;
          fillFrom(position + bytes.length, then);
        },
        failure -> onFailed(position, failure, then));
  }

  private void onRead(long position, byte[] bytes) {
    System.arraycopy(bytes, 0, window, offsetOf(position), bytes.length);
    int used = bytes.length;
    while (used > 0 && bytes[used - 1] == 0) {
      used--;
    }
    blankFrom = used == 0 ? blankFrom : Math.max(blankFrom, position + used);
  }

  private void onFailed(long position, IOException failure, Runnable then) {
    if (stepBytes > BLOCK_BYTES) {
      // It may have been the opening that failed.
      stepBytes = BLOCK_BYTES;
      file.close();
      env.schedule(
          RETRY_NANOS,
          () -> {
            file = env.disk().open(name, Disk.Lane.BULK);
            fillFrom(position, then);
          });
      return;
    }
    badBlocks.add(position / BLOCK_BYTES);
    givenUpFrom = badBlocks.size() < MOST_BAD_BLOCKS ? givenUpFrom : position;
    long end = givenUpFrom < length ? length : (Collections.max(badBlocks) + 1) * BLOCK_BYTES;
    unread = new Unread(name, unread == null ? position : unread.offset, end, failure);
    fillFrom(position, then);
  }
}
