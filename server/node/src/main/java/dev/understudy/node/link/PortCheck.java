package dev.understudy.node.link;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.wire.Channel;

/**
 * Finds out whether a peer takes no new connections although its link works, as behind a firewall
 * or with an expired certificate. No client can then reach it. It is tried only while clients need
 * it.
 */
final class PortCheck {
  private static final long TRY_NANOS = 1_000_000_000L;
  private static final int FAILED_TRIES = 3;
  private static final long PROMPT_NANOS = 250_000_000L;

  /** Longer than the gap between two failures of a relay that is in use. */
  private static final long NEEDED_NANOS = 4_000_000_000L;

  private final Links links;
  private final Link link;
  private long neededUntilNanos;
  private boolean trying;
  private boolean peerAnswered;
  private boolean selfAnswered;
  private int failures;

  PortCheck(Links links, Link link) {
    this.links = links;
    this.link = link;
  }

  void onNeeded() {
    neededUntilNanos = links.env.nanos() + NEEDED_NANOS;
    if (!trying) {
      tryOnce();
    }
  }

  boolean isClosed() {
    return failures >= FAILED_TRIES;
  }

  private void tryOnce() {
    trying = link.isSteady() && links.env.nanos() < neededUntilNanos;
    if (!trying) {
      failures = 0;
      return;
    }
    peerAnswered = false;
    selfAnswered = false;
    greet(link.peer(), FAILED_TRIES * TRY_NANOS, () -> peerAnswered = true);
    greet(links.log.self().node(), PROMPT_NANOS, () -> selfAnswered = true);
    links.env.schedule(TRY_NANOS, this::onTried);
  }

  private void greet(int node, long patienceNanos, Runnable onAnswer) {
    Address address = links.managers.addressOf(node);
    if (address != null) {
      Channel<PeerMessage> channel =
          Greeting.send(links.switchboard, new NodeAddress(node, address), onAnswer);
      links.env.schedule(patienceNanos, channel::close);
    }
  }

  /** If this node does not answer itself at once, the trouble may be its own, or everybody's. */
  private void onTried() {
    failures = selfAnswered && !peerAnswered && link.isSteady() ? failures + 1 : 0;
    if (failures == FAILED_TRIES) {
      links.env.log(
          Environment.Level.WARN,
          NodeIds.processName(link.peer())
              + " takes no new connections: check its firewall and its certificate");
    }
    tryOnce();
  }
}
