package dev.understudy.gateway;

import dev.understudy.env.Environment;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslHandler;

/**
 * Ends a connection without losing replies. Bytes that reach a closed socket make the kernel reset
 * the connection and drop what it has not delivered. And a client that reads only after writing
 * must be able to finish writing. So this drops whatever still comes, and closes only once the
 * client has closed, or has all replies and is silent.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if closing fails.
final class GracefulClose extends SimpleChannelInboundHandler<ByteBuf> {
  private static final long SILENCE_NANOS = 1_000_000_000;
  private static final int MOST_WAITS = 35;

  /** Linux's state of a connection whose peer has acknowledged every byte, and the end. */
  private static final int TCP_FIN_WAIT2 = 5;

  /** More than any command that a client may be in the middle of. */
  private static final long MOST_NONSENSE_BYTES = 16 << 20;

  private final EpollSocketChannel channel;
  private final Environment env;
  private final boolean afterNonsense;
  private boolean allWritten;
  private long droppedBytes;

  /**
   * Starts to drop the connection's input.
   *
   * @param afterNonsense whether the client broke the protocol, and so may not go on writing
   */
  GracefulClose(EpollSocketChannel channel, Environment env, boolean afterNonsense) {
    this.channel = channel;
    this.env = env;
    this.afterNonsense = afterNonsense;
    // Ahead of the decoder, which would gather what still comes.
    channel.pipeline().addFirst(this);
    channel.config().setAutoRead(true);
  }

  /** Whether the kernel has all replies. */
  boolean isAllWritten() {
    return allWritten;
  }

  void onAllWritten() {
    allWritten = true;
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) {
      tls.closeOutbound();
    }
    channel.shutdownOutput();
    if (channel.isInputShutdown()) {
      channel.close();
    } else {
      closeAfterSilence(MOST_WAITS);
    }
  }

  private void closeAfterSilence(int waitsLeft) {
    long before = droppedBytes;
    Runnable check =
        () -> {
          if (waitsLeft == 1 || !channel.isOpen() || (droppedBytes == before && isDelivered())) {
            channel.close();
          } else {
            closeAfterSilence(waitsLeft - 1);
          }
        };
    env.schedule(SILENCE_NANOS, check);
  }

  private boolean isDelivered() {
    return channel.tcpInfo().state() == TCP_FIN_WAIT2;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    droppedBytes += bytes.readableBytes();
    if (afterNonsense && droppedBytes > MOST_NONSENSE_BYTES && channel.isOpen() && isDelivered()) {
      context.close();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent && allWritten) {
      context.close();
    }
  }
}
