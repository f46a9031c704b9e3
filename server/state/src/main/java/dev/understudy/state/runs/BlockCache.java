package dev.understudy.state.runs;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Blocks that were read lately, in a ring outside the heap. A block that is used in the last
 * quarter of its stay is entered again, so those in steady use never leave. Memory is taken as the
 * ring first fills.
 *
 * <p>A call that runs aside shares it with the worker, and may overflow its stack in here. So an
 * entry is published by the last store of a method.
 */
final class BlockCache {
  private static final int LEAST_CHUNK_BYTES = 256 << 10;

  /** Only a chunk of several megabytes gets huge pages. */
  private static final int MOST_CHUNK_BYTES = 16 << 20;

  private static final int FEWEST_LARGE_CHUNKS = 16;
  private static final int LONGEST_BLOCK = LEAST_CHUNK_BYTES / 4;
  private static final int BYTES_FOR_A_SLOT = 512;
  private static final int WAYS = 4;
  private static final int LINE_BYTES = 64;
  private static final int TOUCHED_BYTES = 4 * LINE_BYTES;

  /** An entry starts with its file's number and its offset there. */
  private static final int HEAD_BYTES = 2 * Long.BYTES;

  private static final int TAG_BITS = 8;
  private static final long TAG_MASK = (1 << TAG_BITS) - 1;

  private final @Nullable ByteBuffer[] chunks;
  private final int chunkBytes;
  private final int chunkBits;
  final long capacity;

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

  /** Copies a block out, if it is here. */
  synchronized boolean get(RunFile file, long offset, byte[] into, int at, int length) {
    long address = find(file, offset);
    if (address < 0) {
      return false;
    }
    chunkAt(address).get(offsetOf(address) + HEAD_BYTES, into, at, length);
    if (next - address > capacity / 4 * 3) {
      put(file, offset, into, at, length);
    }
    return true;
  }

  synchronized void put(RunFile file, long offset, byte[] block, int at, int length) {
    if (length > LONGEST_BLOCK) {
      return;
    }
    if (slots.length == WAYS) {
      slots = new long[Integer.highestOneBit((int) Math.min(1 << 28, capacity / BYTES_FOR_A_SLOT))];
    }
    int size = HEAD_BYTES + length;
    long address = offsetOf(next) + size > chunkBytes ? (next | (chunkBytes - 1)) + 1 : next;
    next = address + size;
    int start = offsetOf(address);
    chunkAt(address)
        .putLong(start, file.number)
        .putLong(start + Long.BYTES, offset)
        .put(start + HEAD_BYTES, block, at, length);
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

  /** Reads the start of so many blocks into the processor's cache. It overwrites their hashes. */
  synchronized int touch(long[] hashes, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      int first = firstSlotOf(hashes[i]);
      sum += (int) (slots[first] + slots[first + WAYS - 1]);
    }
    int found = 0;
    for (int i = 0; i < count; i++) {
      long hash = hashes[i];
      int first = firstSlotOf(hash);
      for (int slot = first; slot < first + WAYS; slot++) {
        if (mayBeOf(slots[slot], hash)) {
          hashes[found++] = slots[slot] >>> TAG_BITS;
          break;
        }
      }
    }
    for (int i = 0; i < found; i++) {
      ByteBuffer chunk = chunkAt(hashes[i]);
      for (int line = 0; line < TOUCHED_BYTES; line += LINE_BYTES) {
        sum += chunk.get(offsetOf(hashes[i] + line));
      }
    }
    return sum;
  }

  private boolean mayBeOf(long slot, long hash) {
    return ((slot ^ hash) & TAG_MASK) == 0 && next - (slot >>> TAG_BITS) <= capacity;
  }

  private long find(RunFile file, long offset) {
    long hash = hashOf(file, offset);
    int first = firstSlotOf(hash);
    for (int slot = first; slot < first + WAYS; slot++) {
      if (isOf(slots[slot], hash, file, offset)) {
        return slots[slot] >>> TAG_BITS;
      }
    }
    return -1;
  }

  private boolean isOf(long slot, long hash, RunFile file, long offset) {
    long address = slot >>> TAG_BITS;
    if (!mayBeOf(slot, hash)) {
      return false;
    }
    ByteBuffer chunk = chunkAt(address);
    return chunk.getLong(offsetOf(address)) == file.number
        && chunk.getLong(offsetOf(address) + Long.BYTES) == offset;
  }

  static long hashOf(RunFile file, long offset) {
    long hash = file.placeOf(offset) * 0xBF58476D1CE4E5B9L;
    return hash ^ (hash >>> 40);
  }

  private int firstSlotOf(long hash) {
    return (int) (hash >>> 32) & (slots.length - WAYS);
  }

  private ByteBuffer chunkAt(long address) {
    int number = (int) ((address >>> chunkBits) % chunks.length);
    ByteBuffer chunk = chunks[number];
    if (chunk == null) {
      chunk = ByteBuffer.allocateDirect(chunkBytes);
      chunks[number] = chunk;
    }
    return chunk;
  }

  private int offsetOf(long address) {
    return (int) address & (chunkBytes - 1);
  }
}
