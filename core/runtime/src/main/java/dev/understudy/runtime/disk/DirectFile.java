package dev.understudy.runtime.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import dev.understudy.env.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file that is written in order, past the page cache, with one system call that also syncs.
 *
 * <p>Such a call takes whole blocks. So a write repeats the bytes that came before it in its first
 * block, as the page cache would, and fills its last with zeros. Whichever of its sectors reach the
 * disk before a power loss, the earlier bytes are the same.
 */
public final class DirectFile implements Storage.Handle {
  static final int BLOCK_BYTES = 4096;
  private static final int TRANSFER_BYTES = 1 << 20;
  private static final byte[] ZEROS = new byte[BLOCK_BYTES];

  /** One for each lane, since native memory is freed only long after its buffer was dropped. */
  private static final ThreadLocal<ByteBuffer> BLOCKS = ThreadLocal.withInitial(() -> aligned(0));

  private final FileChannel channel;

  /** The file's bytes up to {@link #end}, from the first block in which a write may yet start. */
  private final byte[] recent = new byte[BLOCK_BYTES + Disk.OVERLAP_BYTES];

  private long recentStart;
  private long end;

  DirectFile(FileChannel channel) {
    this.channel = channel;
  }

  static FileChannel open(Path path) throws IOException {
    return FileChannel.open(path, CREATE, WRITE, DSYNC, ExtendedOpenOption.DIRECT);
  }

  /**
   * Tries a direct write to a scratch file. Nothing less will do: some file systems refuse the
   * open, some have larger blocks, and some that run in user space refuse only the write.
   */
  public static boolean worksAt(Path scratch) {
    try {
      try (FileChannel channel = open(scratch)) {
        return channel.write(blocksFor(BLOCK_BYTES).put(ZEROS).flip(), 0) == BLOCK_BYTES;
      } finally {
        // Even an open that was refused has made the file.
        Files.deleteIfExists(scratch);
      }
    } catch (IOException | UnsupportedOperationException refused) {
      return false;
    }
  }

  @Override
  public void write(long position, byte[] bytes, int length) throws IOException {
    if (position < recentStart || position > end) {
      throw new IOException("a write at " + position + " does not follow the one up to " + end);
    }
    int repeated = (int) (position % BLOCK_BYTES);
    int repeatedAt = (int) (position - repeated - recentStart);
    for (int done = 0; done < length; repeated = 0) {
      int count = Math.min(TRANSFER_BYTES - repeated, length - done);
      int padding = Math.floorMod(-(repeated + count), BLOCK_BYTES);
      ByteBuffer blocks = blocksFor(repeated + count + padding);
      blocks.put(recent, repeatedAt, repeated).put(bytes, done, count).put(ZEROS, 0, padding);
      for (blocks.flip(); blocks.hasRemaining(); ) {
        channel.write(blocks, position + done - repeated + blocks.position());
      }
      done += count;
    }
    remember(position, bytes, length);
  }

  private void remember(long position, byte[] bytes, int length) {
    end = position + length;
    long start = Math.max(recentStart, (end - Disk.OVERLAP_BYTES) / BLOCK_BYTES * BLOCK_BYTES);
    int kept = (int) Math.max(0, position - start);
    if (kept > 0) {
      System.arraycopy(recent, (int) (start - recentStart), recent, 0, kept);
    }
    int added = (int) (end - start) - kept;
    System.arraycopy(bytes, length - added, recent, kept, added);
    recentStart = start;
  }

  private static ByteBuffer blocksFor(int bytes) {
    ByteBuffer blocks = BLOCKS.get();
    if (blocks.capacity() < bytes) {
      blocks = aligned(Math.min(TRANSFER_BYTES, 4 * bytes));
      BLOCKS.set(blocks);
    }
    return blocks.clear();
  }

  private static ByteBuffer aligned(int bytes) {
    return ByteBuffer.allocateDirect(bytes + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
  }

  /** Every write has synced itself. */
  @Override
  public void sync() {}

  @Override
  public byte[] read(long position, int length) throws IOException {
    throw new IOException("the file is open only for writing");
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
