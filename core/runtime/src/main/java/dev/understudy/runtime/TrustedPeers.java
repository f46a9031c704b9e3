package dev.understudy.runtime;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;

/** The open connections, each of which lasts only while its other side's authority is trusted. */
final class TrustedPeers {
  private final Map<Channel, Peer> open = new ConcurrentHashMap<>();

  private record Peer(List<Certificate> chain, Credentials verifiedBy, Runnable onDistrust) {}

  /** Watches the channel from the end of its handshake, in which both sides give certificates. */
  void watch(Channel channel, SslHandler tls, Credentials verifier, Runnable onDistrust) {
    tls.handshakeFuture()
        .addListener(
            handshake -> {
              if (handshake.isSuccess()) {
                List<Certificate> chain = List.of(tls.engine().getSession().getPeerCertificates());
                open.put(channel, new Peer(chain, verifier, onDistrust));
                channel.closeFuture().addListener(closed -> open.remove(channel));
              }
            });
  }

  /**
   * Tells those that are no longer trusted, each on its own loop. Only the loss of an authority
   * makes it look, so that keys that have expired can still be renewed one machine at a time.
   */
  void review(Credentials now) {
    Map<List<Certificate>, Boolean> verdicts = new HashMap<>();
    open.forEach(
        (channel, peer) -> {
          if (peer.verifiedBy == now) {
            return;
          }
          if (now.keepsAuthoritiesOf(peer.verifiedBy)
              || verdicts.computeIfAbsent(peer.chain, now::trusts)) {
            open.replace(channel, peer, new Peer(peer.chain, now, peer.onDistrust));
          } else if (open.remove(channel, peer)) {
            tell(channel, peer);
          }
        });
  }

  private static void tell(Channel channel, Peer peer) {
    try {
      channel.eventLoop().execute(peer.onDistrust);
    } catch (RejectedExecutionException stopped) {
      // A loop that stops closes its connections.
    }
  }
}
