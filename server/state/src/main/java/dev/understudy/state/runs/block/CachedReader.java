package dev.understudy.state.runs.block;

import dev.understudy.env.BlockingReads;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.runs.GroupRoots;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunFile;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads blocks for one get or scan, through the cache, into room that the next will use again. A
 * visitor may start another scan, or run aside, so each takes a reader of its own.
 */
public final class CachedReader implements BlockSource {
  static final int ROOM_BYTES = 64 << 10;

  /** A group's newest rows lie side by side with the blocks that lead to them. */
  private static final int STRETCH_BYTES = 12 << 10;

  /** Where a note is put together. */
  public final Encoder draft = new Encoder(0);

  public final FoundRows found = new FoundRows();

  private final Pool pool;
  private final byte[] room = new byte[ROOM_BYTES];
  private int used;
  private boolean waits;

  /** How much more it may take from the disk. */
  private long leftBytes = Long.MAX_VALUE;

  /** Those of the call that it reads for, and whether it adds to them. */
  private @Nullable FetchedBlocks fetched;

  private boolean isFetching;
  private boolean hasReadPassing;

  /** 1 or -1 if a direct read is to bring the blocks that follow or precede its own. */
  private int step;

  // What such a read has brought last.
  private byte[] stretch = {};
  private @Nullable Run stretchOf;
  private long stretchStart;
  private long stretchEnd;

  /** Reads the blocks that lead to groups. They are few, and always worth the system's cache. */
  public final BlockSource directory =
      (run, offset, length, plainLength) -> read(run, offset, length, plainLength, null);

  /**
   * A reader that does not wait has met a block that is not cached, while the disk is slow. Or a
   * fetch has come to one that is beyond its limit.
   */
  public static final class Uncached extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The block's place, as {@link RunFile#placeOf} gives it, and the room that it takes. */
    final long place;

    final int bytes;

    private Uncached(Run run, long offset, int bytes) {
      super(null, null, false, false);
      place = RunFile.placeOf(run.file.number, offset);
      this.bytes = bytes;
    }
  }

  /** One worker's readers. */
  public static final class Pool {
    private static final int MOST_FREE = 72;

    /** The cache would hold about half as many blocks as are remembered. */
    private static final int BYTES_FOR_A_SIGHTING = 2 << 10;

    public final BlockingReads reads;
    public final BlockCache cache;
    public final RowCache rows;
    private final UncachedReads sightings;
    private final ArrayDeque<CachedReader> free = new ArrayDeque<>();

    public Pool(BlockingReads reads, long cacheBytes) {
      this.reads = reads;
      cache = new BlockCache(cacheBytes);
      rows = new RowCache(cache);
      sightings = new UncachedReads(cache.capacity / BYTES_FOR_A_SIGHTING);
    }

    public synchronized CachedReader take(boolean waits) {
      CachedReader reader = free.isEmpty() ? new CachedReader(this) : free.removeLast();
      reader.waits = waits;
      return reader;
    }

    private synchronized void giveBack(CachedReader reader) {
      if (free.size() < MOST_FREE) {
        free.add(reader);
      }
    }
  }

  private CachedReader(Pool pool) {
    this.pool = pool;
  }

  /** Has it look among a call's blocks first, until it is closed. */
  public CachedReader using(@Nullable FetchedBlocks blocks) {
    if (blocks != null) {
      fetched = blocks;
    }
    return this;
  }

  /** The same, and it adds those that it reads from the disk. */
  public CachedReader filling(FetchedBlocks blocks) {
    isFetching = true;
    return using(blocks);
  }

  /** Has it stop before a block that would take it beyond so much, until it is closed. */
  public CachedReader upTo(long bytes) {
    leftBytes = bytes;
    return this;
  }

  /** Whether the rows that it has read may be cached, since their blocks were. */
  public boolean hasReadOnlyCached() {
    return !hasReadPassing;
  }

  /** Says which way a scan goes on from each block, until this is closed. */
  public void expectScan(boolean descending) {
    step = descending ? -1 : 1;
  }

  @Override
  public Block read(Run run, long offset, int length, int plainLength) {
    return read(run, offset, length, plainLength, run.isBeyondMemory ? pool.reads.direct() : null);
  }

  private Block read(
      Run run, long offset, int length, int plainLength, @Nullable BlockingReads direct) {
    FetchedBlocks.Held held = fetched == null ? null : fetched.get(run, offset);
    if (held != null) {
      hasReadPassing |= held.passes();
      return held.block();
    }
    int roomBytes = Math.max(length, plainLength);
    if (roomBytes > leftBytes) {
      throw new Uncached(run, offset, roomBytes);
    }
    boolean fits = roomBytes <= ROOM_BYTES - used;
    byte[] into = fits ? room : new byte[roomBytes];
    int at = fits ? used : 0;
    used += fits ? roomBytes : 0;
    int blockLength = plainLength == 0 ? length - Run.CHECKSUM_BYTES : plainLength;
    if (pool.cache.get(run.file, offset, into, at, blockLength)) {
      return new Block(into, at, at + blockLength);
    }
    if (!waits && pool.cache.canHold(blockLength) && (direct != null || pool.reads.areSlow())) {
      throw new Uncached(run, offset, roomBytes);
    }
    leftBytes -= roomBytes;
    if (direct == null || length > STRETCH_BYTES) {
      run.fill(pool.reads, offset, into, at, length);
    } else if (step == 0) {
      run.fill(direct, offset, into, at, length);
    } else {
      bringStretch(run, offset, length, direct);
      System.arraycopy(stretch, (int) (offset - stretchStart), into, at, length);
    }
    Block block = run.checked(offset, into, at, length);
    if (plainLength > 0) {
      byte[] stored = Arrays.copyOfRange(into, block.start(), block.end());
      block = run.decompressed(new Block(stored, 0, stored.length), into, at, plainLength);
    }
    keep(run, offset, block);
    return block;
  }

  /**
   * Most leaves of a run beyond memory are read once, and a stream of them would push out all that
   * is in steady use. So such a leaf is cached only if it is fetched again soon.
   */
  private void keep(Run run, long offset, Block block) {
    if (isFetching && fetched != null) {
      boolean passes =
          run.isBeyondMemory && run.isLeaf(offset, block) && pool.sightings.add(run, offset);
      if (fetched.add(run, offset, block, passes) && passes) {
        return;
      }
    }
    pool.cache.put(run.file, offset, block.bytes(), block.start(), block.end() - block.start());
  }

  private void bringStretch(Run run, long offset, int length, BlockingReads direct) {
    if (run == stretchOf && offset >= stretchStart && offset + length <= stretchEnd) {
      return;
    }
    stretchOf = null;
    stretch = stretch.length == 0 ? new byte[STRETCH_BYTES] : stretch;
    stretchStart = step > 0 ? offset : Math.max(run.start, offset + length - STRETCH_BYTES);
    stretchEnd = step > 0 ? Math.min(run.end(), offset + STRETCH_BYTES) : offset + length;
    run.fill(direct, stretchStart, stretch, 0, (int) (stretchEnd - stretchStart));
    stretchOf = run;
  }

  /** The bytes of a note of {@link GroupRoots}, if the cache has it. */
  public @Nullable Block note(long name) {
    int length = pool.cache.getNote(name, room, used);
    if (length < 0) {
      return null;
    }
    used += length;
    return new Block(room, used - length, used);
  }

  /** Its blocks may no longer be used. One that is never closed is only garbage. */
  public void close() {
    used = 0;
    leftBytes = Long.MAX_VALUE;
    fetched = null;
    isFetching = false;
    hasReadPassing = false;
    step = 0;
    stretchOf = null;
    pool.giveBack(this);
  }
}
