package dev.understudy.runtime.disk;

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

/** Reads real files through a bounded number of descriptors, which all threads share. */
final class SharedReads implements BlockingReads {
  /** A node of terabytes has some ten thousand files. Most descriptors are left to connections. */
  private static final long MOST_OPEN =
      ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
              .getMaxFileDescriptorCount()
          / 16;

  /** The JDK copies through a native buffer as large as the transfer, and keeps it per thread. */
  private static final int TRANSFER_BYTES = 1 << 20;

  private final Function<String, Path> paths;
  private final Map<String, FileChannel> open = new ConcurrentHashMap<>();
  private Iterator<String> nextToClose = Collections.emptyIterator();
  private volatile boolean closed;

  final ReadTimes times = new ReadTimes();

  SharedReads(Function<String, Path> paths) {
    this.paths = paths;
  }

  @Override
  public int read(String name, long position, byte[] into, int offset, int length)
      throws IOException {
    int done = 0;
    while (done < length) {
      try {
        int wanted = Math.min(TRANSFER_BYTES, length - done);
        int count = readOnce(name, ByteBuffer.wrap(into, offset + done, wanted), position + done);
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
        forget(nextToClose.next());
      }
      channel = FileChannel.open(paths.apply(name), READ);
      open.put(name, channel);
    }
    return channel;
  }

  /** A deleted file keeps its space for as long as it is open. */
  synchronized void forget(String name) throws IOException {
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
      forget(name);
    }
  }
}
