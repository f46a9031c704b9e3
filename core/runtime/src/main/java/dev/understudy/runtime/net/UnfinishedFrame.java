package dev.understudy.runtime.net;

import dev.understudy.runtime.Loop;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the buffer in which one client's unfinished frame waits, against a bound for the whole
 * process. A client that stalls in a frame is closed, so that it does not keep that room for good.
 */
final class UnfinishedFrame {
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** Large frames leave the rest to ordinary ones. */
  private static final long MOST_BYTES_OF_LARGE = MOST_BYTES / 4 * 3;

  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int SMALL_BUFFER_BYTES = 1024;
  private static final AtomicLong HELD_BY_ALL = new AtomicLong();

  private final Loop loop;
  private final NettyConnection connection;
  private int heldBytes;
  private boolean watched;
  private boolean moved;

  UnfinishedFrame(Loop loop, NettyConnection connection) {
    this.loop = loop;
    this.connection = connection;
  }

  /** The same unread bytes, without the room that earlier frames needed. */
  static ByteBuf trimmed(ByteBuf unread) {
    int bytes = unread.readableBytes();
    if (unread.capacity() <= Math.max(SMALL_BUFFER_BYTES, 4L * bytes)) {
      return unread.discardSomeReadBytes();
    }
    ByteBuf rest = unread.alloc().directBuffer(bytes).writeBytes(unread);
    unread.release();
    return rest;
  }

  /** Comes after every read. It closes the connection if there is no room. */
  void holds(int capacity) {
    moved = true;
    int moreBytes = capacity - heldBytes;
    if (moreBytes == 0) {
      return;
    }
    heldBytes = capacity;
    long limit = capacity > ReadBudget.PEER_READ_BYTES ? MOST_BYTES_OF_LARGE : MOST_BYTES;
    if (HELD_BY_ALL.addAndGet(moreBytes) > limit && moreBytes > 0) {
      connection.reject("clients' unfinished frames take too much memory");
    } else if (capacity > 0 && !watched) {
      watch();
    }
  }

  private void watch() {
    watched = heldBytes > 0;
    if (watched && !moved && connection.awaitsBytes()) {
      connection.reject("it has stalled in the middle of a frame");
    } else if (watched) {
      moved = false;
      loop.schedule(STALL_NANOS, this::watch);
    }
  }
}
