package dev.understudy.node.link;

import dev.understudy.env.Obituaries;
import dev.understudy.protocol.Member;
import java.util.List;
import java.util.Objects;

/** Knows which peers' processes have ended for certain, and has this one's end told to them. */
final class EndedPeers {
  private final Links links;
  private final Obituaries obituaries;
  private final long ownSeal;
  private boolean readersAreStale;
  private boolean hasLeft;

  /** What one link knows. */
  static final class Peer {
    private long seal = Obituaries.NO_SEAL;
    private Member sealed = Member.NOBODY;
    private boolean ended;

    void onSeal(Member life, long value) {
      ended &= life.equals(sealed);
      sealed = life;
      seal = value;
    }

    boolean hasEnded(Member life) {
      return ended && life.equals(sealed);
    }
  }

  EndedPeers(Links links) {
    this.links = links;
    obituaries = links.env.network().obituaries();
    ownSeal = obituaries.seal();
    obituaries.listen(this::onEnded);
  }

  void onUp(Link link) {
    if (ownSeal != Obituaries.NO_SEAL) {
      link.send(new PeerMessage.Seal(ownSeal));
      readersAreStale = true;
    }
  }

  /**
   * What could be handed over has been. Haste would only shrink a cluster that is being stopped.
   */
  void onLeft() {
    hasLeft = true;
    obituaries.sendTo(List.of());
  }

  void onTick() {
    if (readersAreStale && !hasLeft) {
      readersAreStale = false;
      obituaries.sendTo(
          links.all().stream()
              .map(link -> links.managers.addressOf(link.peer()))
              .filter(Objects::nonNull)
              .toList());
    }
  }

  /** Each loop of a process has a link of its own, and they share the seal. */
  private void onEnded(long seal) {
    for (Link link : List.copyOf(links.all())) {
      Peer peer = link.fate;
      if (peer.seal == seal && seal != Obituaries.NO_SEAL && !peer.ended) {
        peer.ended = true;
        links.env.reached("an obituary comes");
        links.onEnded(peer.sealed);
      }
    }
  }
}
