package dev.understudy.state.runs.block;

import dev.understudy.env.BlockingReads;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.runs.GroupRoots;
import dev.understudy.state.runs.file.Run;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads blocks for one get or scan, through the cache, into room that the next will use again. A
 * visitor may start another scan, or run aside, so each takes a reader of its own.
 */
public final class CachedReader implements BlockSource {
  private static final int ROOM_BYTES = 64 << 10;

  /** Where a note is put together. */
  public final Encoder draft = new Encoder(0);

  public final FoundRows found = new FoundRows();

  private final Pool pool;
  private final byte[] room = new byte[ROOM_BYTES];
  private int used;
  private boolean waits;

  /** A reader that does not wait has met a block that is not cached, while the disk is slow. */
  public static final class Uncached extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Uncached() {
      super(null, null, false, false);
    }
  }

  /** One worker's readers. */
  public static final class Pool {
    private static final int MOST_FREE = 72;

    public final BlockingReads reads;
    public final BlockCache cache;
    public final RowCache rows;
    private final ArrayDeque<CachedReader> free = new ArrayDeque<>();

    public Pool(BlockingReads reads, long cacheBytes) {
      this.reads = reads;
      cache = new BlockCache(cacheBytes);
      rows = new RowCache(cache);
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

  @Override
  public Block read(Run run, long offset, int length, int plainLength) {
    int roomBytes = Math.max(length, plainLength);
    boolean fits = roomBytes <= ROOM_BYTES - used;
    byte[] into = fits ? room : new byte[roomBytes];
    int at = fits ? used : 0;
    used += fits ? roomBytes : 0;
    int blockLength = plainLength == 0 ? length - Run.CHECKSUM_BYTES : plainLength;
    if (pool.cache.get(run.file, offset, into, at, blockLength)) {
      return new Block(into, at, at + blockLength);
    }
    if (!waits && pool.cache.canHold(blockLength) && pool.reads.areSlow()) {
      throw new Uncached();
    }
    run.fill(pool.reads, offset, into, at, length);
    Block block = run.checked(offset, into, at, length);
    if (plainLength > 0) {
      byte[] stored = Arrays.copyOfRange(into, block.start(), block.end());
      block = run.decompressed(new Block(stored, 0, stored.length), into, at, plainLength);
    }
    pool.cache.put(run.file, offset, into, at, blockLength);
    return block;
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
    pool.giveBack(this);
  }
}
