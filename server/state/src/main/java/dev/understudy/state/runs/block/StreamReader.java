package dev.understudy.state.runs.block;

import dev.understudy.env.BlockingReads;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.repair.BadRead;
import org.jspecify.annotations.Nullable;

/** Reads runs in long stretches, past the cache. Its blocks stay valid. */
public final class StreamReader implements BlockSource {
  private static final int WINDOW_BYTES = 192 << 10;

  /** Windows overlap by a usual block, so that each such block lies wholly in one. */
  private static final int OVERLAP_BYTES = 5 << 10;

  /** A parent lies after its children but is read first, so a few are in use at once. */
  private static final int WINDOWS = 4;

  private final BlockingReads reads;

  /** The one used last is first. */
  private final @Nullable Window[] windows = new Window[WINDOWS];

  private final int windowBytes;
  private @Nullable Window failed;

  private record Window(Run run, long offset, byte[] bytes) {
    boolean isAt(Run other, long start) {
      return run == other && offset == start;
    }
  }

  public StreamReader(BlockingReads reads) {
    this(reads, WINDOW_BYTES);
  }

  /** It reads ahead no further than what will probably be needed in all. */
  public StreamReader(BlockingReads reads, long likelyBytes) {
    this.reads = reads;
    windowBytes = (int) Math.max(OVERLAP_BYTES, Math.min(WINDOW_BYTES, likelyBytes));
  }

  @Override
  public Block read(Run run, long offset, int length, int plainLength) {
    long start = offset - (offset - run.start) % windowBytes;
    long end = Math.min(run.end(), start + windowBytes + OVERLAP_BYTES);
    Window around = offset + length > end ? null : tryAt(run, start, end);
    Window window = around == null ? fetch(run, offset, length) : around;
    Block stored = run.checked(offset, window.bytes, (int) (offset - window.offset), length);
    return plainLength == 0
        ? stored
        : run.decompressed(stored, new byte[plainLength], 0, plainLength);
  }

  /** A bad sector must fail only the blocks that lie in it. */
  private @Nullable Window tryAt(Run run, long start, long end) {
    try {
      return failed != null && failed.isAt(run, start) ? null : at(run, start, end);
    } catch (BadRead somewhere) {
      failed = new Window(run, start, new byte[0]);
      return null;
    }
  }

  private Window at(Run run, long start, long end) {
    int place = 0;
    Window window = windows[0];
    while (window != null && !window.isAt(run, start)) {
      window = ++place < WINDOWS ? windows[place] : null;
    }
    window = window == null ? fetch(run, start, (int) (end - start)) : window;
    System.arraycopy(windows, 0, windows, 1, Math.min(place, WINDOWS - 1));
    windows[0] = window;
    return window;
  }

  private Window fetch(Run run, long offset, int length) {
    byte[] bytes = new byte[length];
    run.fill(reads, offset, bytes, 0, length);
    return new Window(run, offset, bytes);
  }
}
