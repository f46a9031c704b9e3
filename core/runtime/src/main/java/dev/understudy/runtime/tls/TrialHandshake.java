package dev.understudy.runtime.tls;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.util.List;
import javax.net.ssl.SSLException;

/** A handshake in memory, which shows whether TLS can use a key. It asks nothing about trust. */
final class TrialHandshake {
  private TrialHandshake() {}

  static boolean succeedsWith(SslContext accepting) {
    EmbeddedChannel listener = new EmbeddedChannel();
    EmbeddedChannel caller = new EmbeddedChannel();
    try {
      SslHandler dialed =
          SslContextBuilder.forClient()
              .trustManager(InsecureTrustManagerFactory.INSTANCE)
              .endpointIdentificationAlgorithm(null)
              .build()
              .newHandler(caller.alloc());
      listener.pipeline().addLast(accepting.newHandler(listener.alloc()));
      caller.pipeline().addLast(dialed);
      while (!caller.outboundMessages().isEmpty() || !listener.outboundMessages().isEmpty()) {
        pass(caller, listener);
        pass(listener, caller);
      }
      return dialed.handshakeFuture().isSuccess();
    } catch (SSLException | DecoderException refused) {
      return false;
    } finally {
      for (EmbeddedChannel end : List.of(listener, caller)) {
        var unused = end.pipeline().close();
        end.releaseOutbound();
      }
    }
  }

  private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
      to.writeInbound(bytes);
    }
  }
}
