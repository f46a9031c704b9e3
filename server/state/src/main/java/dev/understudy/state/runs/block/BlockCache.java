package dev.understudy.state.runs.block;

import dev.understudy.state.runs.GroupRoots;
import dev.understudy.state.runs.file.RunFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Blocks that were read lately, in a ring outside the heap. A block that is used in the last
 * quarter of its stay is entered again, so those in steady use never leave. Memory is taken as the
 * ring first fills.
 *
 * <p>A call that runs aside shares it with the worker, and may overflow its stack in here. So an
 * entry is published by the last store of a method.
 */
public final class BlockCache {
  private static final int LEAST_CHUNK_BYTES = 256 << 10;

  /**
   * One huge page. A call waits while a new chunk is zeroed, which is slow in a virtual machine.
   */
  private static final int MOST_CHUNK_BYTES = 2 << 20;

  /** With what the allocator adds, a chunk fills its pages exactly, so Linux aligns it to them. */
  private static final int ALLOCATOR_BYTES = 64;

  private static final int FEWEST_LARGE_CHUNKS = 16;
  private static final int PIECE_BYTES = LEAST_CHUNK_BYTES / 4;

  /** As a divisor. A longer block would push out too much, or be gone before it is used. */
  private static final int LONGEST_SHARE = 8;

  /** In the place of a file's number. */
  private static final long NOTES = -1;

  /** About the least that a group's known rows take. With too few slots they push out blocks. */
  private static final int BYTES_FOR_A_SLOT = 128;

  private static final int WAYS = 4;

  /** An entry starts with its file's number, its offset there and its length. */
  private static final int HEAD_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private static final int TAG_BITS = 8;
  private static final long TAG_MASK = (1 << TAG_BITS) - 1;

  private final @Nullable ByteBuffer[] chunks;
  private final int chunkBytes;
  private final int chunkBits;
  public final long capacity;

  /** An entry's address, over some bits of its hash. Addresses only grow. */
  private long[] slots = new long[WAYS];

  private long next;

  BlockCache(long bytes) {
    long wanted = Long.highestOneBit(bytes / FEWEST_LARGE_CHUNKS);
    chunkBytes = (int) Math.max(LEAST_CHUNK_BYTES, Math.min(MOST_CHUNK_BYTES, wanted));
    chunkBits = Integer.numberOfTrailingZeros(chunkBytes);
    chunks = new ByteBuffer[(int) Math.max(2, bytes >> chunkBits)];
    capacity = (long) chunks.length << chunkBits;
    // An empty slot then names an address that has been overwritten.
    next = 2 * capacity;
  }

  public synchronized void evictAll() {
    next += capacity;
  }

  boolean canHold(int length) {
    return length <= capacity / LONGEST_SHARE;
  }

  /** Copies a block out, if all of it is here. */
  boolean get(RunFile file, long offset, byte[] into, int at, int length) {
    for (int done = 0; done < length; done += PIECE_BYTES) {
      if (copyOut(file.number, offset + done, into, at + done) < 0) {
        return false;
      }
    }
    return true;
  }

  public void put(RunFile file, long offset, byte[] block, int at, int length) {
    for (int done = 0; done < length && canHold(length); done += PIECE_BYTES) {
      enter(file.number, offset + done, block, at + done, Math.min(PIECE_BYTES, length - done));
    }
  }

  /** Copies out a note of {@link GroupRoots}, and returns its length or else -1. */
  int getNote(long name, byte[] into, int at) {
    return copyOut(NOTES, name, into, at);
  }

  public void putNote(long name, byte[] note, int length) {
    enter(NOTES, name, note, 0, length);
  }

  private synchronized int copyOut(long file, long offset, byte[] into, int at) {
    long address = find(file, offset);
    if (address < 0) {
      return -1;
    }
    ByteBuffer chunk = chunkAt(address);
    int length = lengthAt(address);
    if (length > into.length - at) {
      return -1;
    }
    chunk.get(startOf(address), into, at, length);
    if (isDueAgain(address)) {
      enter(file, offset, into, at, length);
    }
    return length;
  }

  /** Whether an entry that is in use should be entered again. */
  boolean isDueAgain(long address) {
    return next - address > capacity / 4 * 3;
  }

  int lengthAt(long address) {
    return chunkAt(address).getInt(offsetOf(address) + 2 * Long.BYTES);
  }

  /** Where an entry's bytes start in its chunk. */
  int startOf(long address) {
    return offsetOf(address) + HEAD_BYTES;
  }

  private synchronized void enter(long file, long offset, byte[] block, int at, int length) {
    long address = reserve(file, offset, length);
    chunkAt(address).put(startOf(address), block, at, length);
    publish(file, offset, address);
  }

  /** Returns the entry's address. The caller holds the lock, as for all that takes or gives one. */
  long enter(long file, long offset, ByteBuffer bytes, int length) {
    long address = reserve(file, offset, length);
    chunkAt(address).put(startOf(address), bytes, 0, length);
    publish(file, offset, address);
    return address;
  }

  private long reserve(long file, long offset, int length) {
    if (slots.length == WAYS) {
      slots = new long[Integer.highestOneBit((int) Math.min(1 << 28, capacity / BYTES_FOR_A_SLOT))];
    }
    int size = HEAD_BYTES + length;
    long address =
        offsetOf(next) + size > chunkBytes - ALLOCATOR_BYTES ? (next | (chunkBytes - 1)) + 1 : next;
    next = address + size;
    int start = offsetOf(address);
    chunkAt(address)
        .putLong(start, file)
        .putLong(start + Long.BYTES, offset)
        .putInt(start + 2 * Long.BYTES, length);
    return address;
  }

  private void publish(long file, long offset, long address) {
    long hash = hashOf(file, offset);
    int first = firstSlotOf(hash);
    int chosen = first;
    for (int slot = first; slot < first + WAYS; slot++) {
      if (isOf(slots[slot], hash, file, offset)) {
        chosen = slot;
        break;
      }
      chosen = slots[slot] < slots[chosen] ? slot : chosen;
    }
    slots[chosen] = address << TAG_BITS | (hash & TAG_MASK);
  }

  /** What {@link #find} would most likely give, without reading any entry. */
  long guess(long file, long offset) {
    long hash = hashOf(file, offset);
    int first = firstSlotOf(hash);
    long likely = 0;
    for (int slot = first; slot < first + WAYS; slot++) {
      likely = Math.max(likely, ((slots[slot] ^ hash) & TAG_MASK) == 0 ? slots[slot] : 0);
    }
    return next - (likely >>> TAG_BITS) > capacity ? -1 : likely >>> TAG_BITS;
  }

  /** Reads one byte in so many from an address on. The caller must keep the sum. */
  int touch(long address, int length, int step) {
    ByteBuffer chunk = chunkAt(address);
    int sum = 0;
    for (int at = offsetOf(address), end = Math.min(chunk.limit(), at + length);
        at < end;
        at += step) {
      sum += chunk.get(at);
    }
    return sum;
  }

  /** An entry's address, or -1. */
  long find(long file, long offset) {
    long hash = hashOf(file, offset);
    int first = firstSlotOf(hash);
    for (int slot = first; slot < first + WAYS; slot++) {
      if (isOf(slots[slot], hash, file, offset)) {
        return slots[slot] >>> TAG_BITS;
      }
    }
    return -1;
  }

  private boolean isOf(long slot, long hash, long file, long offset) {
    long address = slot >>> TAG_BITS;
    if (((slot ^ hash) & TAG_MASK) != 0 || next - address > capacity) {
      return false;
    }
    ByteBuffer chunk = chunkAt(address);
    return chunk.getLong(offsetOf(address)) == file
        && chunk.getLong(offsetOf(address) + Long.BYTES) == offset;
  }

  private static long hashOf(long file, long offset) {
    long hash = RunFile.placeOf(file, offset) * 0xBF58476D1CE4E5B9L;
    // A product alone puts evenly spaced blocks into few sets.
    hash = (hash ^ (hash >>> 31)) * 0x94D049BB133111EBL;
    return hash ^ (hash >>> 40);
  }

  private int firstSlotOf(long hash) {
    return (int) (hash >>> 32) & (slots.length - WAYS);
  }

  ByteBuffer chunkAt(long address) {
    int number = (int) ((address >>> chunkBits) % chunks.length);
    ByteBuffer chunk = chunks[number];
    if (chunk == null) {
      chunk =
          ByteBuffer.allocateDirect(chunkBytes - ALLOCATOR_BYTES).order(ByteOrder.nativeOrder());
      chunks[number] = chunk;
    }
    return chunk;
  }

  private int offsetOf(long address) {
    return (int) address & (chunkBytes - 1);
  }
}
