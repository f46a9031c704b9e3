package dev.understudy.state.runs;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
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
