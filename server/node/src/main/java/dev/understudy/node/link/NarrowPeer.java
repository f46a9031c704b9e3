package dev.understudy.node.link;

import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.wire.Levels;

/**
 * Finds out whether a peer whose entries only trickle in is behind the one slow link. It cannot
 * tell that itself, since all its connections are full alike. So this node sends as many bytes to a
 * third machine, and complains of the peer if they arrive far sooner.
 */
final class NarrowPeer {
  private static final long SPELL_NANOS = 3_000_000_000L;

  /** Twice the number of peers among which a node's link is usually shared. */
  private static final int QUICKER_FACTOR = 32;

  private static final int LEAST_BYTES = 64 << 10;

  /** Among links that are all narrow, one connection may be starved by the others. */
  private static final int LEAST_FILLER_BYTES = 1 << 20;

  /** A link that brings more in a spell carries the largest write in time. */
  private static final int MOST_BYTES = 3 << 20;

  private final Links links;
  private final Link link;
  private long spellFromAt;
  private long bytes;

  NarrowPeer(Links links, Link link) {
    this.links = links;
    this.link = link;
  }

  void onArrived(long count) {
    bytes += count;
  }

  void onTick(long awake) {
    if (!link.isCongested()) {
      spellFromAt = awake;
      bytes = 0;
    } else if (awake - spellFromAt >= SPELL_NANOS) {
      if (bytes >= LEAST_BYTES
          && bytes <= MOST_BYTES
          && link.lagNanos() >= SPELL_NANOS
          && links.switchboard.level() >= Levels.SECOND) {
        tryAnother();
      }
      spellFromAt = awake;
      bytes = 0;
    }
  }

  private void tryAnother() {
    Link other = links.all().stream().filter(this::isClearThird).findFirst().orElse(null);
    if (other != null) {
      int count = (int) Math.max(LEAST_FILLER_BYTES, bytes);
      // A short one goes first, in case it is this node's link that is narrow.
      ifQuick(other, LEAST_BYTES, () -> ifQuick(other, count, link::onTooSlow));
    }
  }

  private void ifQuick(Link other, int count, Runnable then) {
    other.send(new PeerMessage.Filler(new byte[count]));
    // A heartbeat that has left ahead of the filler in this turn proves nothing.
    long afterNanos = links.env.nanos() + 1;
    links.env.schedule(1, other::requestRound);
    links.env.schedule(
        SPELL_NANOS / QUICKER_FACTOR,
        () -> {
          if (other.answeredSince(afterNanos)) {
            then.run();
          }
        });
  }

  private boolean isClearThird(Link other) {
    int machine = NodeIds.machine(other.peer());
    return machine != NodeIds.machine(link.peer())
        && machine != NodeIds.machine(links.log.self().node())
        && other.isSteady();
  }
}
