package dev.understudy.state.runs.block;

import dev.understudy.state.runs.GroupRoots;
import dev.understudy.state.runs.file.Run;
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

  /**
   * About the least that a note or a group's block takes. With too few slots they push out blocks.
   */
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

  @SuppressWarnings("UnusedVariable") // Unless the sum is kept, the compiler drops the reads.
  private long warmth;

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
  private boolean isDueAgain(long address) {
    return next - address > capacity / 4 * 3;
  }

  private int lengthAt(long address) {
    return chunkAt(address).getInt(offsetOf(address) + 2 * Long.BYTES);
  }

  /** Where an entry's bytes start in its chunk. */
  private int startOf(long address) {
    return offsetOf(address) + HEAD_BYTES;
  }

  private synchronized void enter(long file, long offset, byte[] block, int at, int length) {
    long address = reserve(file, offset, length);
    chunkAt(address).put(startOf(address), block, at, length);
    publish(file, offset, address);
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

  /**
   * Reads the slots and then the heads of those children into the processor's cache. Finding one
   * waits for two misses, and so does finding all like this.
   */
  synchronized void warm(Run[] runs, @Nullable Item[] pointers) {
    long[] found = new long[runs.length];
    for (int i = 0; i < runs.length; i++) {
      Item pointer = pointers[i];
      found[i] = pointer == null ? 0 : likelySlot(runs[i].file.number, runs[i].offsetOf(pointer));
    }
    long sum = 0;
    for (long slot : found) {
      long address = slot >>> TAG_BITS;
      sum += next - address > capacity ? 0 : lengthAt(address);
    }
    warmth += sum;
  }

  /** It has no branch that would wait for the slots. */
  private long likelySlot(long file, long offset) {
    long hash = hashOf(file, offset);
    int first = firstSlotOf(hash);
    long likely = 0;
    for (int slot = first; slot < first + WAYS; slot++) {
      long ifTagged = (((slots[slot] ^ hash) & TAG_MASK) - 1) >> 63;
      likely = (slots[slot] & ifTagged) | (likely & ~ifTagged);
    }
    return likely;
  }

  /** An entry's address, or -1. */
  private long find(long file, long offset) {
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

  private ByteBuffer chunkAt(long address) {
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
