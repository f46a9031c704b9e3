package dev.understudy.runtime.net;

import dev.understudy.env.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.Collections;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Shows that a path carries segments beyond {@link Connection#LARGEST_SEGMENT_BYTES}, before a
 * connection relies on them. The dialler sends the longest that it has asked for, ahead of TLS and
 * the greeting, and the listener sends as much back. Whichever kernel gets no acknowledgement, its
 * side resets the connection, and the dialler begins anew with short segments. So it does with a
 * listener that knows no trial, and closes. See journal/packets-of-a-fleet.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Any failure closes the channel.
abstract class JumboTrial extends ChannelInboundHandlerAdapter {
  /** Holds a full record of TLS, and fits twice into the window that Linux begins with. */
  static final int SEGMENT_BYTES = 17_000;

  /** Neither TLS nor a frame's length can begin so. */
  private static final byte MARK = (byte) 0xfa;

  private static final ByteBuf SAMPLE =
      Unpooled.unreleasableBuffer(
          Unpooled.directBuffer(SEGMENT_BYTES).writeByte(MARK).writeZero(SEGMENT_BYTES - 1));

  private int awaitedBytes = SEGMENT_BYTES;

  /** Whether any of this machine's links to others could carry more. */
  static boolean couldGain() {
    try {
      for (NetworkInterface link : Collections.list(NetworkInterface.getNetworkInterfaces())) {
        if (!link.isLoopback() && link.getMTU() > 2 * Connection.LARGEST_SEGMENT_BYTES) {
          return true;
        }
      }
      return false;
    } catch (SocketException unknown) {
      return false;
    }
  }

  /** Takes the other side's sample out of these bytes, and says whether they have completed it. */
  final boolean completesSample(ByteBuf bytes) {
    int taken = Math.min(awaitedBytes, bytes.readableBytes());
    bytes.skipBytes(taken);
    awaitedBytes -= taken;
    return taken > 0 && awaitedBytes == 0;
  }

  final boolean hasNoSample(ByteBuf bytes) {
    return awaitedBytes == SEGMENT_BYTES && bytes.getByte(bytes.readerIndex()) != MARK;
  }

  /** A kernel acknowledges for a busy or paused process too, so only the path is judged. */
  static void sendSample(ChannelHandlerContext context) {
    long roundTripNanos = TimeUnit.MICROSECONDS.toNanos(tcpOf(context).rtt());
    context.writeAndFlush(SAMPLE.duplicate(), context.voidPromise());
    context
        .executor()
        .schedule(
            () -> {
              if (!context.isRemoved()
                  && context.channel().isActive()
                  && TcpCounts.acknowledgedBytes((EpollSocketChannel) context.channel())
                      < SEGMENT_BYTES) {
                reset(context.channel());
              }
            },
            Connection.RETRANSMISSION_NANOS + 2 * roundTripNanos,
            TimeUnit.NANOSECONDS);
  }

  static EpollTcpInfo tcpOf(ChannelHandlerContext context) {
    return ((EpollSocketChannel) context.channel()).tcpInfo();
  }

  /** An orderly end would wait behind the segment that is lost. */
  static void reset(Channel channel) {
    channel.config().setOption(ChannelOption.SO_LINGER, 0);
    channel.close();
  }

  /** Goes first in an accepted connection's pipeline, and leaves it when anything else comes. */
  static final class Listener extends JumboTrial {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      if (bytes.isReadable() && !hasNoSample(bytes) && completesSample(bytes)) {
        sendSample(context);
      }
      if (bytes.isReadable()) {
        context.pipeline().remove(this);
        context.fireChannelRead(bytes);
      } else {
        bytes.release();
      }
    }
  }

  /** Has a dialled channel to itself until the trial is over. */
  static final class Dialler extends JumboTrial {
    private final Consumer<Channel> onPassed;
    private final Runnable onFailed;

    Dialler(Consumer<Channel> onPassed, Runnable onFailed) {
      this.onPassed = onPassed;
      this.onFailed = onFailed;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (tcpOf(context).sndMss() <= Connection.LARGEST_SEGMENT_BYTES) {
        pass(context);
      } else {
        sendSample(context);
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      boolean isForeign = bytes.isReadable() && hasNoSample(bytes);
      boolean isComplete = completesSample(bytes);
      bytes.release();
      if (isForeign) {
        reset(context.channel());
      } else if (isComplete) {
        pass(context);
      }
    }

    private void pass(ChannelHandlerContext context) {
      context.pipeline().remove(this);
      onPassed.accept(context.channel());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      onFailed.run();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
