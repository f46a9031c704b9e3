package dev.understudy.runtime.tls;

import io.netty.channel.Channel;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;

/** The open connections, each of which lasts only while its other side's authority is trusted. */
public final class TrustedPeers {
  private final Map<Channel, Peer> open = new ConcurrentHashMap<>();

  private record Peer(List<Certificate> chain, Credentials verifiedBy, Runnable onDistrust) {}

  /**
   * Judges a handshake that has just ended by today's date and authorities, and if it passes,
   * watches its channel from now on. Signatures are checked again only if something has changed.
   */
  public boolean admit(
      Channel channel,
      List<Certificate> chain,
      Credentials verifier,
      Credentials now,
      Runnable onDistrust) {
    boolean unchanged =
        now.keepsAuthoritiesOf(verifier) && chain.stream().allMatch(TrustedPeers::isInDate);
    if (!unchanged && !now.trusts(chain)) {
      return false;
    }
    open.put(channel, new Peer(chain, now, onDistrust));
    channel.closeFuture().addListener(closed -> open.remove(channel));
    return true;
  }

  private static boolean isInDate(Certificate certificate) {
    try {
      ((X509Certificate) certificate).checkValidity();
      return true;
    } catch (CertificateException outOfDate) {
      return false;
    }
  }

  /**
   * Tells those that are no longer trusted, each on its own loop. Only the loss of an authority
   * makes it look, so that keys that have expired can still be renewed one machine at a time.
   */
  public void review(Credentials now) {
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
