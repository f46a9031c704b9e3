package dev.understudy.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A file that is written in order, past the page cache, with one system call that also syncs.
 *
 * <p>Such a call takes whole blocks. So a write repeats the bytes that came before it in its first
 * block, as the page cache would, and fills its last with zeros. Whichever of its sectors reach the
 * disk before a power loss, the earlier bytes are the same.
 */
final class DirectFile implements Storage.Handle {
  private static final int BLOCK_BYTES = 4096;
  private static final int TRANSFER_BYTES = 1 << 20;
  private static final byte[] ZEROS = new byte[BLOCK_BYTES];

  /** One for each lane, since native memory is freed only long after its buffer was dropped. */
  private static final ThreadLocal<ByteBuffer> BLOCKS = ThreadLocal.withInitial(() -> aligned(0));

  private final FileChannel channel;

  /** What has been written of the block in which {@link #end} lies. */
  private final byte[] lastBlock = new byte[BLOCK_BYTES];

  private long end;

  DirectFile(FileChannel channel) {
    this.channel = channel;
  }

  /** Returns null if the file cannot be opened so, or its file system has larger blocks. */
  static @Nullable FileChannel tryOpen(Path path) throws IOException {
    FileChannel channel = null;
    try {
      channel = FileChannel.open(path, CREATE, WRITE, DSYNC, ExtendedOpenOption.DIRECT);
      // This writes nothing, but has the position checked against the size of a block.
      channel.write(blocksFor(BLOCK_BYTES).limit(0), BLOCK_BYTES);
      return channel;
    } catch (IOException | UnsupportedOperationException refused) {
      if (channel != null) {
        channel.close();
      }
      return null;
    }
  }

  @Override
  public void write(long position, byte[] bytes, int length) throws IOException {
    if (position != end) {
      throw new IOException("a write at " + position + " does not follow the one up to " + end);
    }
    for (int done = 0; done < length; ) {
      int count = Math.min(TRANSFER_BYTES - (int) (end % BLOCK_BYTES), length - done);
      append(bytes, done, count);
      done += count;
    }
  }

  private void append(byte[] bytes, int offset, int count) throws IOException {
    int repeated = (int) (end % BLOCK_BYTES);
    int padding = Math.floorMod(-(repeated + count), BLOCK_BYTES);
    ByteBuffer blocks = blocksFor(repeated + count + padding);
    blocks.put(lastBlock, 0, repeated).put(bytes, offset, count).put(ZEROS, 0, padding).flip();
    while (blocks.hasRemaining()) {
      channel.write(blocks, end - repeated + blocks.position());
    }
    end += count;
    int unfinished = (int) (end % BLOCK_BYTES);
    blocks.get(repeated + count - unfinished, lastBlock, 0, unfinished);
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
