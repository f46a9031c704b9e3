package dev.understudy.state.runs.block;

import dev.understudy.state.runs.file.Run;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What has been read from the disk for one call, which keeps it until it ends. So it misses no
 * block twice, however busy the cache. Runs never change, so none of it can be stale.
 */
public final class FetchedBlocks {
  private static final int FIRST_BYTES = 32 << 10;

  /** More is left to the cache. */
  private static final int MOST_BYTES = 1 << 20;

  private final Map<Place, Held> blocks = new HashMap<>(4);
  private int bytes;
  private int limitBytes;

  private record Place(long file, long offset) {}

  /** One that passes was not put into the cache. */
  record Held(Block block, boolean passes) {}

  /** Each fetch may double it, since the call is charged only between two. */
  public synchronized void beforeFetch() {
    limitBytes = Math.min(MOST_BYTES, FIRST_BYTES + 2 * bytes);
  }

  public synchronized int bytes() {
    return bytes;
  }

  synchronized @Nullable Held get(Run run, long offset) {
    return blocks.get(new Place(run.file.number, offset));
  }

  /** Returns whether there was room for a copy. */
  synchronized boolean add(Run run, long offset, Block block, boolean passes) {
    int length = block.end() - block.start();
    if (length > limitBytes - bytes) {
      return false;
    }
    byte[] own = Arrays.copyOfRange(block.bytes(), block.start(), block.end());
    blocks.put(new Place(run.file.number, offset), new Held(new Block(own, 0, length), passes));
    bytes += length;
    return true;
  }
}
