package dev.understudy.runtime.net;

import dev.understudy.runtime.Loop;
import dev.understudy.runtime.PacingTicks;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import org.jspecify.annotations.Nullable;

/** The bytes that a connection has sent and its socket has not taken yet, in order. */
final class UnsentBytes {
  static final int MAX_BYTES = 256 << 20;

  /** Netty tells how much it holds only as the distance to this mark. */
  static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(MAX_BYTES, MAX_BYTES);

  /** One record of TLS. More has nothing to gain from waiting. */
  private static final int MAX_HELD_BYTES = 16 << 10;

  private final Loop loop;
  private final Runnable onTick = this::onTick;

  /** Frames that wait for the moment of their tick. They do not count as a backlog. */
  private @Nullable ByteBuf held;

  private int lastHeldBytes;
  private long lastSending = -1;

  boolean isClient;

  /** Null until the other side is reached and, under TLS, identified. */
  private @Nullable Channel socket;

  /** Bytes that Netty cannot be given yet: there is no socket, or their turn was borrowed. */
  private @Nullable ByteBuf early;

  private boolean nettyMayHold;

  UnsentBytes(Loop loop) {
    this.loop = loop;
  }

  void onReady(Channel ready) {
    socket = ready;
    writeEarly();
  }

  /**
   * Keeps a frame for the moment that {@link PacingTicks} choose, unless that would keep too much.
   */
  boolean tryHold(ByteBufAllocator allocator, byte[] frame, int length) {
    int whole = Integer.BYTES + length;
    if (held != null && held.readableBytes() + whole > MAX_HELD_BYTES) {
      sendHeld();
    }
    if (whole > MAX_HELD_BYTES || bytes() > 0) {
      return false;
    }
    if (held == null) {
      held = allocator.directBuffer(Math.min(MAX_HELD_BYTES, 2 * Math.max(whole, lastHeldBytes)));
      loop.ticks.hold(onTick);
    }
    held.writeInt(length).writeBytes(frame, 0, length);
    return true;
  }

  private void onTick() {
    if (held == null) {
      return;
    }
    if (isClient && loop.ticks.skipsClient(lastSending)) {
      loop.ticks.hold(onTick);
    } else {
      lastSending = loop.ticks.sending();
      sendHeld();
    }
  }

  void sendHeld() {
    ByteBuf due = held;
    if (due != null) {
      held = null;
      lastHeldBytes = due.readableBytes();
      add(due);
    }
  }

  /** Netty would queue a borrower's write as a task, which a later write could overtake. */
  void add(ByteBuf bytes) {
    if (socket != null && early == null && !loop.isBorrowed()) {
      write(socket, bytes);
      return;
    }
    if (early == null) {
      early = Unpooled.buffer(bytes.readableBytes());
      if (socket != null) {
        loop.execute(this::writeEarly);
      }
    }
    early.writeBytes(bytes);
    bytes.release();
  }

  void writeEarly() {
    ByteBuf waiting = early;
    early = null;
    if (waiting != null && socket != null && socket.isActive()) {
      write(socket, waiting);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure goes to exceptionCaught.
  private void write(Channel to, ByteBuf bytes) {
    nettyMayHold = true;
    to.writeAndFlush(bytes, to.voidPromise());
  }

  long bytes() {
    long earlyBytes = early == null ? 0 : early.readableBytes();
    if (!nettyMayHold || socket == null) {
      return earlyBytes;
    }
    long held = socket.isActive() ? MAX_BYTES + 1 - socket.bytesBeforeUnwritable() : 0;
    nettyMayHold = held > 0;
    return earlyBytes + held;
  }
}
