package dev.understudy.node.link;

import dev.understudy.env.Environment;
import dev.understudy.node.session.Managers;
import dev.understudy.protocol.Era;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.report.ReportMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries word between the managers and a process that reaches only its peers. Managers that have
 * rebooted must learn whether it shows them to be old images, and until they have answered it takes
 * no configuration of their era. A process that has been replaced must learn of that.
 */
final class GoBetween {
  /** Most nodes hear of a new era from the leader itself within this time. */
  private static final long PERIOD_NANOS = 300_000_000L;

  private final Environment env;
  private final Managers managers;
  private Era own = Era.FIRST;

  /** When it may next testify, or 0 if it has had no cause in its present era. */
  private long dueNanos;

  /** What is kept for each link. */
  static final class Peer {
    private Era era = Era.FIRST;
    private Era toldEra = Era.FIRST;
    private Member life = Member.NOBODY;
    private Member lifeBefore = Member.NOBODY;
    private long askAgainNanos;
    private ReportMessage.@Nullable Replaced replaced;
  }

  GoBetween(Environment env, Managers managers) {
    this.env = env;
    this.managers = managers;
  }

  void onUp(Link link) {
    Peer peer = link.asPeer;
    peer.era = Era.FIRST;
    peer.toldEra = Era.FIRST;
    tellEra(link);
    if (!link.remote().equals(peer.life)) {
      // No configuration tells two such lives apart while they are only a learner's.
      if (link.remote().equals(peer.lifeBefore) && env.nanos() >= peer.askAgainNanos) {
        peer.askAgainNanos = env.nanos() + periodNanos();
        managers.passOn(new ReportMessage.Rival(peer.life));
        managers.passOn(new ReportMessage.Rival(peer.lifeBefore));
      }
      peer.lifeBefore = peer.life;
      peer.life = link.remote();
    }
    if (peer.replaced != null) {
      passOn(link, peer.replaced);
    }
  }

  void onTick(Collection<Link> all) {
    if (!own.equals(managers.era())) {
      own = managers.era();
      dueNanos = 0;
    }
    List<Link> others = new ArrayList<>(0);
    for (Link link : all) {
      tellEra(link);
      if (link.isUp() && needsTestimony(link.asPeer.era)) {
        others.add(link);
      }
    }
    testifyIfDue(others);
  }

  void onMessage(Link link, PeerMessage.OfManagers message) {
    if (message instanceof PeerMessage.InEra told) {
      link.asPeer.era = told.era();
      // A rival may take the link before the next tick.
      testifyIfDue(needsTestimony(told.era()) ? List.of(link) : List.of());
    } else if (message instanceof PeerMessage.Testimony said) {
      managers.passOn(new ReportMessage.Testimony(link.remote(), said.era(), said.knownVersion()));
    } else if (message instanceof PeerMessage.Cleared cleared) {
      managers.onCleared(cleared.era(), cleared.knownVersion());
    } else if (message instanceof PeerMessage.Replaced replaced) {
      managers.stopIfReplacedIn(replaced.era());
    }
  }

  void passOn(Link link, ReportMessage.ForPeer message) {
    boolean isThere = link.remote().equals(message.life());
    if (message instanceof ReportMessage.Replaced replaced) {
      link.asPeer.replaced = replaced;
      if (isThere) {
        link.send(new PeerMessage.Replaced(replaced.era()));
      }
    } else if (isThere && message instanceof ReportMessage.Cleared cleared) {
      link.send(new PeerMessage.Cleared(cleared.era(), cleared.knownVersion()));
    }
  }

  private void tellEra(Link link) {
    Era era = managers.era();
    if (era.leap() != 0 && link.isUp() && !era.equals(link.asPeer.toldEra)) {
      link.asPeer.toldEra = era;
      link.send(new PeerMessage.InEra(era));
    }
  }

  /** Managers of an earlier era may too, since images lack the later leaps. */
  private boolean needsTestimony(Era theirs) {
    Era era = managers.era();
    return theirs.leap() != 0
        && theirs.epoch() == era.epoch()
        && (theirs.isAfter(era) || (era.isAfter(theirs) && !managers.hasLeader()));
  }

  private void testifyIfDue(List<Link> links) {
    if (links.isEmpty() || (dueNanos != 0 && env.nanos() < dueNanos)) {
      return;
    } else if (dueNanos != 0) {
      Link link = links.get(env.random().nextInt(links.size()));
      link.send(new PeerMessage.Testimony(link.asPeer.era, managers.knownVersion()));
    }
    dueNanos = env.nanos() + periodNanos();
  }

  private long periodNanos() {
    return PERIOD_NANOS + managers.spreadNanos();
  }
}
