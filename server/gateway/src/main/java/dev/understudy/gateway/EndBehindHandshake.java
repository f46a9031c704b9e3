package dev.understudy.gateway;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;

/**
 * Keeps the end of a client's input from TLS until the handshake is over. Part of that runs on
 * another thread, and the end would make TLS drop all the bytes that wait for it.
 */
final class EndBehindHandshake extends ChannelInboundHandlerAdapter {
  private final SslHandler tls;

  EndBehindHandshake(SslHandler tls) {
    this.tls = tls;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A failed handshake closes the channel.
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof ChannelInputShutdownEvent)) {
      context.fireUserEventTriggered(event);
      return;
    }
    // TLS passes on what came with the handshake in tasks that it queues after this listener's.
    Executor loop = context.executor();
    tls.handshakeFuture()
        .addListener(
            over -> loop.execute(() -> loop.execute(() -> context.fireUserEventTriggered(event))));
  }
}
