package dev.understudy.runtime.tls;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.security.cert.Certificate;
import java.util.List;
import java.util.function.Predicate;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Lets nothing through until the other side's certificate has been judged at the end of the
 * handshake. TLS alone goes by the authorities of the time when TCP connected, and checks nothing
 * when it resumes a session.
 */
public final class TlsGate extends ChannelInboundHandlerAdapter {
  private final SslHandler tls;
  private final Predicate<List<Certificate>> admission;

  /** The admission gets an empty list for a caller without a certificate. */
  public TlsGate(SslHandler tls, Predicate<List<Certificate>> admission) {
    this.tls = tls;
    this.admission = admission;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if closing fails.
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof SslHandshakeCompletionEvent handshake) || !handshake.isSuccess()) {
      context.fireUserEventTriggered(event);
    } else if (admission.test(presented())) {
      context.fireUserEventTriggered(event);
      context.pipeline().remove(this);
    } else {
      context.fireUserEventTriggered(
          new SslHandshakeCompletionEvent(
              new SSLPeerUnverifiedException(
                  "the other side's certificate has expired, or is no longer trusted")));
      context.close();
    }
  }

  private List<Certificate> presented() {
    try {
      return List.of(tls.engine().getSession().getPeerCertificates());
    } catch (SSLPeerUnverifiedException anonymous) {
      return List.of();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object unjudged) {
    ReferenceCountUtil.release(unjudged);
  }
}
