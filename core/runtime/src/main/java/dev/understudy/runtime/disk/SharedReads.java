package dev.understudy.runtime.disk;

import static com.sun.nio.file.ExtendedOpenOption.DIRECT;
import static dev.understudy.runtime.disk.DirectFile.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.READ;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.understudy.env.BlockingReads;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads real files through a bounded number of descriptors, which all threads share. */
final class SharedReads implements BlockingReads {
  /** A node of terabytes has some ten thousand files. Most descriptors are left to connections. */
  private static final long MOST_OPEN =
      ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
              .getMaxFileDescriptorCount()
          / 16;

  /** The JDK copies through a native buffer as large as the transfer, and keeps it per thread. */
  private static final int TRANSFER_BYTES = 1 << 20;

  /** Each thread that reads directly keeps so much aligned memory. */
  private static final int DIRECT_BYTES = 32 << 10;

  private static final ThreadLocal<ByteBuffer> ALIGNED =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(DIRECT_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES));

  private final Function<String, Path> paths;
  private final boolean isDirect;
  private volatile @Nullable SharedReads direct;
  private final Map<String, FileChannel> open = new ConcurrentHashMap<>();
  private Iterator<String> nextToClose = Collections.emptyIterator();
  private volatile boolean closed;

  final ReadTimes times = new ReadTimes();

  SharedReads(Function<String, Path> paths, boolean isDirect) {
    this.paths = paths;
    this.isDirect = isDirect;
  }

  /** The file system has been found to allow it. */
  synchronized void allowDirect() {
    if (direct == null && !closed) {
      direct = new SharedReads(paths, true);
    }
  }

  @Override
  public @Nullable BlockingReads direct() {
    return direct;
  }

  @Override
  public int read(String name, long position, byte[] into, int offset, int length)
      throws IOException {
    int done = 0;
    while (done < length) {
      try {
        int wanted = Math.min(TRANSFER_BYTES, length - done);
        ByteBuffer part = ByteBuffer.wrap(into, offset + done, wanted);
        int count =
            isDirect
                ? readAligned(name, part, position + done)
                : readOnce(name, part, position + done);
        if (count < 0) {
          break;
        }
        done += count;
      } catch (NoSuchFileException gone) {
        break;
      }
    }
    return done;
  }

  private int readAligned(String name, ByteBuffer into, long position) throws IOException {
    int skipped = (int) (position % BLOCK_BYTES);
    int blocks = (skipped + into.remaining() + BLOCK_BYTES - 1) / BLOCK_BYTES;
    ByteBuffer aligned = ALIGNED.get().clear().limit(Math.min(DIRECT_BYTES, blocks * BLOCK_BYTES));
    int count = Math.min(into.remaining(), readOnce(name, aligned, position - skipped) - skipped);
    if (count <= 0) {
      return -1;
    }
    into.put(into.position(), aligned, skipped, count);
    return count;
  }

  /** An interrupt closes the channel for every thread, and a service's call may get one. */
  private int readOnce(String name, ByteBuffer into, long position) throws IOException {
    boolean interrupted = false;
    try {
      while (true) {
        interrupted |= Thread.interrupted();
        FileChannel channel = channelOf(name);
        try {
          long start = System.nanoTime();
          int count = channel.read(into.mark(), position);
          times.onRead(start, System.nanoTime(), count);
          return count;
        } catch (ClosedChannelException underfoot) {
          into.reset();
          open.remove(name, channel);
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private FileChannel channelOf(String name) throws IOException {
    FileChannel channel = open.get(name);
    return channel != null ? channel : openAnew(name);
  }

  private synchronized FileChannel openAnew(String name) throws IOException {
    FileChannel channel = open.get(name);
    if (channel == null) {
      if (closed) {
        throw new IOException("the directory is closed");
      }
      if (open.size() >= MOST_OPEN) {
        nextToClose = nextToClose.hasNext() ? nextToClose : open.keySet().iterator();
        closeChannel(nextToClose.next());
      }
      Path path = paths.apply(name);
      channel = isDirect ? FileChannel.open(path, READ, DIRECT) : FileChannel.open(path, READ);
      open.put(name, channel);
    }
    return channel;
  }

  /** A deleted file keeps its space for as long as it is open. */
  synchronized void forget(String name) throws IOException {
    closeChannel(name);
    SharedReads other = direct;
    if (other != null) {
      other.forget(name);
    }
  }

  private void closeChannel(String name) throws IOException {
    FileChannel channel = open.remove(name);
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  public boolean areSlow() {
    return times.areSlow(System.nanoTime());
  }

  synchronized void close() throws IOException {
    closed = true;
    for (String name : open.keySet()) {
      closeChannel(name);
    }
    SharedReads other = direct;
    if (other != null) {
      other.close();
    }
  }
}
