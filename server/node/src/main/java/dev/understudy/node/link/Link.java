package dev.understudy.node.link;

import dev.understudy.env.Environment;
import dev.understudy.node.Timing;
import dev.understudy.node.link.PeerMessage.Health;
import dev.understudy.node.link.PeerMessage.Heartbeat;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Room;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries the messages of all partitions that this node shares with one peer. It passes what
 * happens on the connection to its parts, which dial, beat, hold leases and judge the peer.
 */
public final class Link implements Channel.Handler<PeerMessage> {
  public final Lateness lateness = new Lateness();

  final GoBetween.Peer asPeer = new GoBetween.Peer();
  final EndedPeers.Peer fate = new EndedPeers.Peer();
  final LatePeers.Peer timeliness = new LatePeers.Peer();
  final PacketLoss loss = new PacketLoss();
  final PeerNews news = new PeerNews();
  final PeerWatch watch;
  final Dialler dialler;
  private final Links links;
  private final Environment env;
  private final int peer;
  private final PortCheck port;
  private final NarrowPeer narrow;
  private final Heartbeats heartbeats;
  private Member remote = Member.NOBODY;
  private Leases leases = new Leases();
  private Congestion congestion;
  private int users;

  private boolean up;
  private long openedNanos;

  /** On the awake clock. */
  private long usedAt;

  Link(Links links, int peer) {
    this.links = links;
    this.env = links.env;
    this.peer = peer;
    heartbeats = new Heartbeats(links, this);
    port = new PortCheck(links, this);
    narrow = new NarrowPeer(links, this);
    congestion = new Congestion(links.timing);
    dialler = new Dialler(links, this);
    watch = new PeerWatch(links, this);
    usedAt = links.clock.awakeNanos();
  }

  public int peer() {
    return peer;
  }

  /** The life of the peer at the other end, while the link is up. */
  public Member remote() {
    return remote;
  }

  public boolean isUp() {
    return up;
  }

  /**
   * Whether the peer has lately been heard without a break, and its disk and workers keep up. A
   * process that has just started may be too short of processor time for that, and would hold up
   * every write that waited for it.
   */
  public boolean isSteady() {
    return watch.isSteady();
  }

  /** Whether there is nothing to complain of. */
  public boolean isWell() {
    return up && watch.complaint(links.clock.awakeNanos()) == null;
  }

  /** Whether the peer has not answered for unusually long, or its acks are late by habit. */
  public boolean isLate() {
    return timeliness.isLate();
  }

  /** Whether the peer says that a write spends far longer there than it does here. */
  public boolean isFarBehind() {
    return links.gauge.isFarBehind(news.disk().usualNanos());
  }

  /** Whether the connection keeps losing packets, for which either end may be to blame. */
  public boolean isLossy() {
    return loss.goesOn();
  }

  /** Whether the peer says that that node is late. */
  public boolean findsLate(int node) {
    return up && timeliness.findsLate(node);
  }

  public boolean isSaturated() {
    return news.health() == Health.SATURATED;
  }

  /** What the peer last said of its load, if it says that. */
  public PeerMessage.@Nullable Load load() {
    return news.load;
  }

  /** See {@link PeerMessage.LostTime}. */
  public int lostPercent() {
    return news.lostPercent;
  }

  /** How many primaries the peer has asked for since the last call. */
  public int takeInvitation() {
    int wanted = news.wantedPrimaries;
    news.wantedPrimaries = 0;
    return wanted;
  }

  /** The longest window of request ids that the peer has room for. */
  public int idLimitMillis() {
    Heartbeat last = leases.lastReceived();
    return last == null ? IdPressure.NO_LIMIT : last.idLimitMillis();
  }

  /** What the peer says of its disk's space, while the link is up. */
  public Room room() {
    Heartbeat last = leases.lastReceived();
    return last == null ? Room.ENOUGH : last.room();
  }

  public long backlogBytes() {
    Channel<PeerMessage> channel = dialler.channel();
    return channel == null ? 0 : channel.backlogBytes();
  }

  /** Sends, if the link is up. A heartbeat that is nearly due shares the frame. */
  public void send(PeerMessage message) {
    Channel<PeerMessage> channel = dialler.channel();
    if (up && channel != null) {
      channel.send(message);
      heartbeats.onDataSent();
    }
  }

  /** Runs a task once, by the next heartbeat, at a time when what it sends costs no frame. */
  public void addRider(Runnable task) {
    heartbeats.addRider(task);
  }

  /** Runs those tasks now, since a frame is about to leave anyway. */
  public void sendRiders() {
    heartbeats.sendRiders();
  }

  public boolean holdsLease(long nanos, long wallMillis) {
    return leases.heldAt(nanos, wallMillis);
  }

  /** Whether the peer has answered a heartbeat that was sent at or after that time. */
  public boolean answeredSince(long nanos) {
    return leases.answeredNanos() >= nanos;
  }

  /** Whether what was sent at that time, or the answer to it, may be moving up a long queue. */
  public boolean stillCarries(long sentNanos) {
    return isCongested() && !answeredSince(sentNanos);
  }

  /** For how long it has been congested without a break, while most other links were not. */
  public long congestedNanos() {
    long awake = links.clock.awakeNanos();
    return Math.min(congestion.ageNanos(awake), awake - links.mostCongestedAt);
  }

  /** Whether it has been congested at any time of the other's present congestion. */
  public boolean wasCongestedWith(Link other) {
    long awake = links.clock.awakeNanos();
    return congestion.lasts(awake - other.congestion.ageNanos(awake));
  }

  /** The age of the latest heartbeat that the peer has answered. */
  public long lagNanos() {
    return links.clock.turnNanos() - Math.max(openedNanos, leases.answeredNanos());
  }

  /** Whether what is sent now would wait long behind what has been sent. */
  public boolean isBackedUp() {
    return backlogBytes() > Channel.FULL_BYTES
        || (isCongested() && lagNanos() > links.timing.setbackNanos());
  }

  /** Makes this node complain of the peer for as long as the link stays congested. */
  public void onTooSlow() {
    congestion.markHarmful();
  }

  /** Makes this node complain of the peer if it proves to take no new connections. */
  public void onNotGreeted() {
    port.onNeeded();
  }

  boolean isPortClosed() {
    return up && port.isClosed();
  }

  boolean isTooSlow(long awake) {
    return congestion.isHarmful(awake);
  }

  boolean isCongested() {
    return congestion.lasts(links.clock.awakeNanos());
  }

  /** Asks the peer for a prompt grant. */
  public void requestRound() {
    heartbeats.requestRound();
  }

  /** Runs a task once, when the next heartbeat comes or the link goes down. */
  public void afterNextHeartbeat(Runnable task) {
    heartbeats.addWaiter(task);
  }

  /** When every lease granted so far on this connection is surely over. */
  public long graceEndNanos() {
    return leases.grantedNanos() + links.timing.graceNanos();
  }

  /** Counts a partition that needs this link. */
  public void retain() {
    if (users++ == 0 && !up) {
      watch.onNeeded();
      dialler.onNeeded();
    }
  }

  public void release() {
    users--;
    usedAt = links.clock.awakeNanos();
  }

  /**
   * Offers a connection that the peer dialled, with the first heartbeat on it. After an outage,
   * those that the peer has given up arrive too, and in any order, so the one on which it spoke
   * last wins. When both dial at once, the lower id's does. Returns whether it was taken.
   */
  boolean offer(Channel<PeerMessage> incoming, Hello hello, Heartbeat first) {
    if (up && remote.equals(hello.sender())) {
      Heartbeat last = leases.lastReceived();
      if (last == null ? links.log.self().node() < peer : first.sentNanos() < last.sentNanos()) {
        return false;
      }
    }
    dialler.take(incoming);
    onOpen(incoming, hello);
    return true;
  }

  @Override
  public void onOpen(Channel<PeerMessage> opened, Hello hello) {
    if (!dialler.onOpen(opened, hello)) {
      return;
    }
    watch.onOpen(remote.equals(hello.sender()));
    remote = hello.sender();

    opened.usePieces();
    openedNanos = env.nanos();
    up = true;
    news.onOpen();
    timeliness.onOpen(links.timing);
    heartbeats.onUp();
    links.endedPeers.onUp(this);
    links.goBetween.onUp(this);
    links.listener.onUp(this);
  }

  @Override
  public void expect(List<PeerMessage> messages) {
    links.listener.expect(messages);
  }

  @Override
  public void onMessage(Channel<PeerMessage> from, PeerMessage message) {
    watch.onSpoke();
    if (message instanceof Heartbeat beat) {
      onHeartbeat(beat);
    } else if (message instanceof PeerMessage.Load load) {
      news.load = load;
    } else if (message instanceof PeerMessage.LostTime lost) {
      news.lostPercent = lost.percent();
    } else if (message instanceof PeerMessage.Invitation invitation) {
      news.wantedPrimaries = invitation.primaries();
    } else if (message instanceof PeerMessage.Late word) {
      links.latePeers.onHeard(this, word);
    } else if (message instanceof PeerMessage.Seal seal) {
      fate.onSeal(remote, seal.value());
    } else if (message instanceof PeerMessage.OfManagers errand) {
      links.goBetween.onMessage(this, errand);
    } else if (message instanceof PeerMessage.ToReplica toReplica) {
      heartbeats.onDataReceived();
      if (message instanceof PeerMessage.Prepare prepare
          && lagNanos() > links.timing.setbackNanos()) {
        // A backlog of small writes holds heartbeats up just as a long frame does.
        onBacklogArrived(Math.min(Channel.FULL_BYTES, prepare.entries().weightBytes()));
      }
      links.listener.onMessage(this, toReplica);
    }
  }

  @Override
  public void onPiece() {
    onBacklogArrived(Channel.PIECE_BYTES);
  }

  private void onBacklogArrived(long bytes) {
    narrow.onArrived(bytes);
    watch.onSpoke();
    congestion.onPiece();
    onPiecesMoved();
  }

  /** Heartbeats cannot be answered before what is ahead of them has arrived. */
  private void onPiecesMoved() {
    watch.onAnswered();
    if (lagNanos() > 2 * Math.max(links.timing.hiccupNanos(), 2 * links.timing.heartbeatNanos())) {
      congestion.prolong(links.clock.awakeNanos());
      watch.onUnsteady();
    }
  }

  @Override
  public void onClosed(Channel<PeerMessage> closed, Channel.Ending ending, String reason) {
    dialler.onClosed(closed, ending);
  }

  /** Keeps the connection alive. Returns false once nothing has needed it for a long time. */
  boolean onTick(long nowNanos) {
    Timing timing = links.timing;
    long awake = links.clock.awakeNanos();
    watch.onTick(nowNanos, awake);
    narrow.onTick(awake);
    if (users == 0 && awake - usedAt > 8 * timing.setbackNanos()) {
      dialler.close();
      return false;
    }
    if (!dialler.onTick(awake)) {
      heartbeats.onTick(nowNanos);
    }
    return true;
  }

  /** Whether some partition needs it. */
  public boolean isNeeded() {
    return users > 0;
  }

  /** Whether the link is up and needed, so that the peer should be heard. */
  boolean isExpected() {
    return up && users > 0;
  }

  private void onHeartbeat(Heartbeat beat) {
    long now = env.nanos();
    if (beat.echoNanos() != leases.answeredNanos()) {
      watch.onAnswered();
      links.observer.onLease(peer, beat.echoNanos() + beat.leaseNanos());
    }
    watch.onHeartbeat();
    leases.onHeartbeat(beat, now);
    if (congestion.onPeerCounted(beat.pieces())) {
      onPiecesMoved();
    }
    boolean toldTime = news.clock() != null;
    news.onHeartbeat(beat, now, links.clock.awakeNanos());
    if (!toldTime && news.clock() != null) {
      links.clocks.onFirstReading();
    }
    if (links.disk.isOutdoneHere(beat.disk()) || isFarBehind() || isSaturated()) {
      watch.onUnsteady();
    }
    heartbeats.onReceived(beat.urgent(), now);
  }

  Heartbeat heartbeat(long nowNanos, boolean urgent) {
    return leases.next(
        nowNanos,
        links.clock.readWallMillis(),
        links.timing.leaseNanos(),
        watch.ownHealth(),
        links.disk.news(links.gauge.usualDelayNanos()),
        links.idLimitMillis(),
        congestion.piecesHere(),
        urgent,
        links.state.room(),
        links.clock.cluster.news(leases.heldNanos(nowNanos)));
  }

  void onDisconnected() {
    if (up) {
      up = false;
      // Followers read the grace that they owe before the leases are forgotten.
      links.listener.onDown(this);
      leases = new Leases();
      congestion = new Congestion(links.timing);
      heartbeats.onDown();
    }
  }
}
