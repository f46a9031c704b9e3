package dev.understudy.log;

import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * The synced bytes of the block in which the log ends. The disk writes them again with the next
 * batch, and may spoil them if that fails.
 */
final class LastBlock {
  private static final int BYTES = SegmentLoad.BLOCK_BYTES;

  private final byte[] block = new byte[BYTES];

  void onAppended(ByteBuffer part, long end) {
    int used = (int) (end % BYTES);
    int added = Math.min(used, part.remaining());
    part.get(part.limit() - added, block, used - added, added);
  }

  /** Puts them back after such a failure. Reads have them from memory in any case. */
  void restore(Environment env, Segment segment, BooleanSupplier isNeeded) {
    int used = (int) (segment.usedBytes % BYTES);
    if (used > 0) {
      long start = segment.usedBytes - used;
      Arrays.fill(block, used, BYTES, (byte) 0);
      // To write less than the whole block, the kernel would have to read it.
      byte[] whole = Arrays.copyOf(block, (int) Math.min(BYTES, segment.fileBytes - start));
      segment.mends.put(start, whole);
      write(env, segment.name(), start, whole, isNeeded);
    }
  }

  private static void write(
      Environment env, String name, long start, byte[] bytes, BooleanSupplier isNeeded) {
    if (isNeeded.getAsBoolean()) {
      // Segments are deleted on this lane, so none is made anew by opening it.
      DiskFile file = env.disk().open(name, Disk.Lane.BULK);
      file.writeAndSync(
          start,
          bytes,
          bytes.length,
          failure -> {
            if (failure != null) {
              env.schedule(SharedLog.RETRY_NANOS, () -> write(env, name, start, bytes, isNeeded));
            }
          });
      file.close();
    }
  }
}
