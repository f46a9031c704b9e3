package dev.understudy.state.runs.block;

import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunFile;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What has been read from the disk for one call, which keeps it until it ends. So it misses no
 * block twice, however busy the cache. Runs never change, so none of it can be stale.
 */
public final class FetchedBlocks {
  /** What any fetch may read, however many others there are. */
  public static final int USUAL_FETCH_BYTES = 256 << 10;

  private static final int MOST_AHEAD_BYTES = 4 << 20;
  private static final int FIRST_BYTES = 32 << 10;

  /** More is left to the cache. */
  private static final int MOST_BYTES = 1 << 20;

  private final Map<Place, Held> blocks = new HashMap<>(4);
  private int bytes;
  private int limitBytes;

  /** With those that it has not kept. */
  private long readBytes;

  /** The place of the block that the call has missed last, which it keeps whatever its length. */
  private long missedPlace;

  private @Nullable Place oversized;

  private record Place(long file, long offset) {}

  /** One that passes was not put into the cache. */
  record Held(Block block, boolean passes) {}

  /**
   * Returns how much more than usual the fetch for that miss may read: the block, and twice what
   * the call has needed so far. So a long scan misses only a few times, and a short one reads
   * little in vain.
   */
  public synchronized int onMiss(CachedReader.Uncached missed) {
    if (oversized != null) {
      blocks.remove(oversized);
      oversized = null;
    }
    missedPlace = missed.place;
    int wantedBytes = missed.bytes + (int) Math.min(MOST_AHEAD_BYTES, 2 * readBytes);
    return wantedBytes > USUAL_FETCH_BYTES / 2 ? wantedBytes : 0;
  }

  /** Each fetch may double it, since the call is charged only between two. */
  public synchronized void beforeFetch() {
    limitBytes = Math.min(MOST_BYTES, FIRST_BYTES + 2 * bytes);
  }

  public synchronized int bytes() {
    Held large = oversized == null ? null : blocks.get(oversized);
    return bytes + (large == null ? 0 : large.block.end() - large.block.start());
  }

  synchronized @Nullable Held get(Run run, long offset) {
    return blocks.get(new Place(run.file.number, offset));
  }

  /** Returns whether it is kept until the call ends. */
  synchronized boolean add(Run run, long offset, Block block, boolean passes) {
    int length = block.end() - block.start();
    Place place = new Place(run.file.number, offset);
    readBytes += length;
    if (length <= limitBytes - bytes) {
      blocks.put(place, new Held(copyOf(block), passes));
      bytes += length;
      return true;
    } else if (RunFile.placeOf(place.file, offset) == missedPlace) {
      // The cache gets it too, since the call's next miss lets go of it.
      boolean hasOwnArray = length > CachedReader.ROOM_BYTES;
      blocks.put(place, new Held(hasOwnArray ? block : copyOf(block), false));
      oversized = place;
    }
    return false;
  }

  private static Block copyOf(Block block) {
    byte[] own = Arrays.copyOfRange(block.bytes(), block.start(), block.end());
    return new Block(own, 0, own.length);
  }
}
