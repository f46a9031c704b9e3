package dev.understudy.node.replica.catchup;

import dev.understudy.env.Environment;
import dev.understudy.node.link.Link;
import dev.understudy.node.replica.health.WriteDelay;
import dev.understudy.node.replica.protocol.CatchUps;
import dev.understudy.node.replica.protocol.Follower;
import dev.understudy.node.replica.protocol.LogReader;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Stagger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Paces what this node's primaries ask of a peer that is back: to follow, to take what it has
 * missed, and to become a member. Whatever writes wait for is not held back.
 */
public final class CatchUpPacer implements CatchUps {
  private static final int FULL_BATCHES_PER_PEER = 4;

  /** A node that was asked to follow thousands at once would fall silent over it. */
  private static final int MOST_OPENING_PER_PEER = 256;

  /** Longer than the gaps between the learners that the managers name for a node. */
  private static final long LULL_NANOS = 150_000_000L;

  private final Environment env;
  private final WriteDelay writeDelay;
  private final int bytesPerPeer;
  private final ReadTurns replays;
  private final Map<Integer, Peer> peers = new HashMap<>();

  /** Reads one partition's old entries for the peer at the end of a link. */
  interface Sender extends LogReader {
    Link link();
  }

  private final class Peer {
    final Set<Follower> opening = new HashSet<>();
    final ReadTurns turns;

    /** The learners that go on from their own logs, and the most that there have been. */
    final Set<Follower> returning = new HashSet<>();

    int mostReturning;
    final JoinTurns joins = new JoinTurns(env, writeDelay);

    Peer(Link link) {
      turns = new ReadTurns(env, FULL_BATCHES_PER_PEER, bytesPerPeer, link::backlogBytes);
    }
  }

  public CatchUpPacer(Environment env, WriteDelay writeDelay, int bytesPerPeer) {
    this.bytesPerPeer = bytesPerPeer;
    this.writeDelay = writeDelay;
    this.env = env;
    replays = new ReadTurns(env, ReadTurns.CROWD, bytesPerPeer, () -> 0);
  }

  @Override
  public Feed feed(Follower follower) {
    return new CatchUp(this, follower);
  }

  @Override
  public GapSource gapSource(Replica replica, Link link) {
    return new BackfillSource(this, replica, link);
  }

  @Override
  public GapFill gapFill(Replica replica, Link link, long ticket) {
    return new Backfill(replica, link, ticket);
  }

  @Override
  public LogReader.Turns replays() {
    return replays;
  }

  @Override
  public boolean tryOpen(Follower learner) {
    Set<Follower> opening = peerAt(learner.link).opening;
    return opening.size() < MOST_OPENING_PER_PEER && opening.add(learner);
  }

  @Override
  public void onOpeningEnded(Follower follower) {
    Peer peer = peers.get(follower.link.peer());
    if (peer != null && peer.opening.remove(follower)) {
      forgetIfDone(follower.link, peer);
    }
  }

  @Override
  public void onReturning(Follower learner) {
    Peer peer = peerAt(learner.link);
    peer.returning.add(learner);
    if (peer.returning.size() > Math.max(peer.mostReturning, ReadTurns.CROWD)) {
      peer.mostReturning = peer.returning.size();
      peer.turns.gatherUntil(env.nanos() + LULL_NANOS);
    }
  }

  @Override
  public void onReturnEnded(Follower follower) {
    Peer peer = peers.get(follower.link.peer());
    if (peer != null && peer.returning.remove(follower)) {
      peer.joins.forget(follower);
      forgetIfDone(follower.link, peer);
    }
  }

  @Override
  public boolean isCrowded(Follower learner) {
    Peer peer = peers.get(learner.link.peer());
    return peer != null && peer.turns.isCrowded();
  }

  /** See {@link JoinTurns#isTurnOf}. */
  @Override
  public boolean isTurnToJoin(Follower learner) {
    Peer peer = peers.get(learner.link.peer());
    if (peer == null || peer.mostReturning == 0 || !peer.returning.contains(learner)) {
      return true;
    }
    // The peer has about as many replicas as this node, and all their primaries admit it at once.
    long spanNanos =
        Stagger.RETURN.spanNanos(learner.primary.replica.node.assignments.replicas().size());
    return peer.joins.isTurnOf(learner, spanNanos / peer.mostReturning);
  }

  @Override
  public boolean isBehind(Link peer) {
    return peers.containsKey(peer.peer());
  }

  /** Has it wait for its turn to be sent the entries from that place in the log on. */
  void join(Sender sender, long place) {
    peerAt(sender.link()).turns.join(sender, place);
  }

  /** Moves a waiting sender ahead of those for which no write waits. */
  void hurry(Sender sender) {
    peerAt(sender.link()).turns.hurry(sender);
  }

  /** Notes the size of a batch that was read back from the disk. */
  void onRead(Sender sender, List<Entries> runs) {
    Peer peer = peers.get(sender.link().peer());
    if (peer != null) {
      peer.turns.onRead(runs);
    }
  }

  /** Ends a sender's turn, or its wait for one. */
  void leave(Sender sender) {
    Peer peer = peers.get(sender.link().peer());
    if (peer != null) {
      peer.turns.leave(sender);
      forgetIfDone(sender.link(), peer);
    }
  }

  private void forgetIfDone(Link link, Peer peer) {
    if (peer.opening.isEmpty() && peer.returning.isEmpty() && peer.turns.isIdle()) {
      peers.remove(link.peer());
    }
  }

  private Peer peerAt(Link link) {
    return peers.computeIfAbsent(link.peer(), unused -> new Peer(link));
  }
}
