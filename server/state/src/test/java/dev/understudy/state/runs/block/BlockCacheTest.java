package dev.understudy.state.runs.block;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.state.runs.file.RunFile;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockCacheTest {
  private static final int LIMIT_BYTES = 1 << 20;
  private static final int BLOCK_BYTES = 4000;

  private final BlockCache cache = new BlockCache(LIMIT_BYTES);

  @Test
  void itStaysWithinItsLimitAndKeepsWhatIsReadBeforeWhatIsOnlyWritten() {
    RunFile read = new RunFile(1);
    RunFile written = new RunFile(2);
    IntStream.range(0, 25).forEach(block -> put(read, block));
    int misses = 0;
    for (int step = 0; step < 40_000; step++) {
      if (!holds(read, step % 25)) {
        misses++;
        put(read, step % 25);
      }
      put(written, step);
    }
    // Four newer blocks can chance on a block's four slots.
    assertTrue(misses < 40, misses + " misses");
    long held = IntStream.range(0, 40_000).filter(block -> holds(written, block)).count();
    assertTrue(held > 0 && (held + 25) * BLOCK_BYTES <= LIMIT_BYTES, held + " blocks");
  }

  @Test
  void aLongBlockIsFoundOnlyWhole() {
    RunFile file = new RunFile(1);
    byte[] block = new byte[LIMIT_BYTES / 8];
    new Random(1).nextBytes(block);
    cache.put(file, 0, block, 0, block.length);
    byte[] found = new byte[block.length];
    assertTrue(cache.get(file, 0, found, 0, found.length));
    assertArrayEquals(block, found);
    IntStream.range(0, 230).forEach(other -> put(new RunFile(2), other));
    assertFalse(cache.get(file, 0, found, 0, found.length));
  }

  private void put(RunFile file, int block) {
    cache.put(file, (long) block * BLOCK_BYTES, contents(file, block), 0, BLOCK_BYTES);
  }

  private boolean holds(RunFile file, int block) {
    byte[] found = new byte[BLOCK_BYTES];
    boolean isHeld = cache.get(file, (long) block * BLOCK_BYTES, found, 0, BLOCK_BYTES);
    if (isHeld) {
      assertArrayEquals(contents(file, block), found);
    }
    return isHeld;
  }

  private static byte[] contents(RunFile file, int block) {
    return ByteBuffer.allocate(BLOCK_BYTES)
        .putLong(file.number)
        .putInt(BLOCK_BYTES - Integer.BYTES, block)
        .array();
  }
}
