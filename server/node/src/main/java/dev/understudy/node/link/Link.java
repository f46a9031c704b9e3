package dev.understudy.node.link;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.node.Timing;
import dev.understudy.node.link.PeerMessage.DiskNews;
import dev.understudy.node.link.PeerMessage.Health;
import dev.understudy.node.link.PeerMessage.Heartbeat;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** This node's tie to one peer, over one connection at a time, for all partitions they share. */
public final class Link implements Channel.Handler<PeerMessage> {
  private static final int ECHO_PATIENCES = 3;
  private static final int SETTLING_HICCUPS = 10;

  /** A silence of this many hiccups makes a link unsteady. */
  private static final int UNSTEADY_HICCUPS = 3;

  /** For how many setbacks a link must have been steady before its silence is a surprise. */
  private static final int PUNCTUAL_SETBACKS = 7;

  final GoBetween.Peer asPeer = new GoBetween.Peer();
  private final Links links;
  private final Environment env;
  private final int peer;
  private final PortCheck port;
  private final List<Runnable> beforeHeartbeat = new ArrayList<>();
  private List<Runnable> afterHeartbeat = new ArrayList<>();
  private @Nullable Channel<PeerMessage> channel;

  /** An earlier dial, which goes on beside the next ones in case the path is only long. */
  private @Nullable Channel<PeerMessage> overdue;

  private Member remote = Member.NOBODY;
  private Leases leases = new Leases();
  private Congestion congestion;
  private Health health = Health.WELL;
  private DiskNews disk = DiskNews.NONE;
  private int users;

  private boolean up;
  private boolean refused;
  private boolean carriesData;
  private boolean heartbeatMayRide;
  private boolean roundDue;
  private long heartbeatSentNanos;
  private long openedNanos;

  /** When the peer last spoke, if that was after the last tick; otherwise 0. */
  private long spokeNanos;

  private long wallOffsetMillis;
  private long heartbeats;
  private long gapNanos;

  // These are on the awake clock.
  private long heardAt;
  private long answeredAt;
  private long connectedAt;
  private long steadyAt;
  private long dialAt;
  private long overdueAt;
  private long usedAt;
  private long gapForgottenAt;
  private long syncedAt;

  Link(Links links, int peer) {
    this.links = links;
    this.env = links.env;
    this.peer = peer;
    port = new PortCheck(links, this);
    congestion = new Congestion(links.timing);
    heardAt = links.clock.awakeNanos();
    usedAt = heardAt;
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
    long awake = links.clock.awakeNanos();
    long hiccupNanos = links.timing.hiccupNanos();
    return up
        && awake - steadyAt >= SETTLING_HICCUPS * hiccupNanos
        && awake - heardAt <= UNSTEADY_HICCUPS * hiccupNanos;
  }

  /** Whether there is nothing to complain of. */
  public boolean isWell() {
    return up && complaint(links.clock.awakeNanos()) == null;
  }

  public boolean isSaturated() {
    return health == Health.SATURATED;
  }

  /** The longest window of request ids that the peer has room for. */
  public int idLimitMillis() {
    Heartbeat last = leases.lastReceived();
    return last == null ? IdPressure.NO_LIMIT : last.idLimitMillis();
  }

  public long backlogBytes() {
    return channel == null ? 0 : channel.backlogBytes();
  }

  /** Sends, if the link is up. A heartbeat that is nearly due shares the frame. */
  public void send(PeerMessage message) {
    if (up && channel != null) {
      channel.send(message);
      if (heartbeatMayRide) {
        sendHeartbeat(false);
      }
    }
  }

  /** Runs a task once, just before the next heartbeat, so that what it sends costs no frame. */
  public void withNextHeartbeat(Runnable task) {
    beforeHeartbeat.add(task);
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

  boolean isCongested() {
    return congestion.lasts(links.clock.awakeNanos());
  }

  /** Asks the peer for a prompt grant. */
  public void requestRound() {
    if (!roundDue) {
      roundDue = true;
      env.atEndOfTurn(
          () -> {
            roundDue = false;
            sendHeartbeat(true);
          });
    }
  }

  /** Runs a task once, when the next heartbeat comes or the link goes down. */
  public void afterNextHeartbeat(Runnable task) {
    afterHeartbeat.add(task);
  }

  /** When every lease granted so far on this connection is surely over. */
  public long graceEndNanos() {
    return leases.grantedNanos() + links.timing.graceNanos();
  }

  /** Counts a partition that needs this link. */
  public void retain() {
    if (users++ == 0 && !up) {
      heardAt = links.clock.awakeNanos();
      refused = false;
      if (channel == null) {
        dial();
      }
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
    disconnect();
    channel = incoming;
    connectedAt = links.clock.awakeNanos();
    onOpen(incoming, hello);
    return true;
  }

  @Override
  public void onOpen(Channel<PeerMessage> opened, Hello hello) {
    if (opened == overdue) {
      overdue = null;
      disconnect();
      channel = opened;
      connectedAt = links.clock.awakeNanos();
    }
    dropOverdue();
    if (hello.sender().node() != peer) {
      // Another node has the peer's address now, so the peer does not listen there.
      refused = true;
      disconnect();
      return;
    }
    heartbeats = remote.equals(hello.sender()) ? heartbeats : 0;
    remote = hello.sender();

    opened.usePieces();
    openedNanos = env.nanos();
    up = true;
    refused = false;
    health = Health.WELL;
    disk = DiskNews.NONE;
    answeredAt = links.clock.awakeNanos();
    steadyAt = answeredAt;

    sendHeartbeat(true);
    links.goBetween.onUp(this);
    links.listener.onUp(this);
  }

  @Override
  public void expect(List<PeerMessage> messages) {
    int[] partitions = new int[messages.size()];
    int count = 0;
    for (PeerMessage message : messages) {
      if (message instanceof PeerMessage.Prepare prepare) {
        partitions[count++] = prepare.partition();
      } else if (message instanceof PeerMessage.Ack ack) {
        partitions[count++] = ack.partition();
      } else if (message instanceof PeerMessage.Commit commit) {
        partitions[count++] = commit.partition();
      }
    }
    links.listener.expect(partitions, count);
  }

  @Override
  public void onMessage(Channel<PeerMessage> from, PeerMessage message) {
    spokeNanos = links.clock.turnNanos();
    if (message instanceof Heartbeat beat) {
      onHeartbeat(beat);
    } else if (message instanceof PeerMessage.OfManagers errand) {
      links.goBetween.onMessage(this, errand);
    } else {
      carriesData = true;
      links.listener.onMessage(this, (PeerMessage.ToReplica) message);
    }
  }

  @Override
  public void onPiece() {
    spokeNanos = links.clock.turnNanos();
    congestion.onPiece();
    onPiecesMoved();
  }

  /** Heartbeats cannot be answered before what is ahead of them has arrived. */
  private void onPiecesMoved() {
    answeredAt = links.clock.awakeNanos();
    if (lagNanos() > 2 * Math.max(links.timing.hiccupNanos(), 2 * links.timing.heartbeatNanos())) {
      congestion.prolong(answeredAt);
      steadyAt = answeredAt;
    }
  }

  @Override
  public void onClosed(Channel<PeerMessage> closed, Channel.Ending ending, String reason) {
    if (closed == overdue) {
      overdue = null;
      return;
    }
    refused = ending == Channel.Ending.REFUSED;
    disconnect();
  }

  /** Keeps the connection alive. Returns false once nothing has needed it for a long time. */
  boolean onTick(long nowNanos) {
    Timing timing = links.timing;
    long awake = links.clock.awakeNanos();
    if (spokeNanos != 0) {
      // Whatever exceeds a tick was this node's own pause.
      long spokeAt = awake - Math.min(nowNanos - spokeNanos, timing.tickNanos());
      spokeNanos = 0;
      noteGap(spokeAt - heardAt, awake);
      heardAt = Math.max(heardAt, spokeAt);
    }
    if (users == 0 && awake - usedAt > 8 * timing.setbackNanos()) {
      dropOverdue();
      disconnect();
      return false;
    }
    if (awake - overdueAt > Patience.NOISE_SETBACKS * timing.setbackNanos()) {
      dropOverdue();
    }
    // TCP backs off on a silent connection, so a fresh one finds a healed network sooner.
    int setbacks = isCongested() ? Congestion.PATIENCE_SETBACKS : up ? 2 : 1;
    long patience = setbacks * timing.setbackNanos();
    if (channel != null && awake - Math.max(heardAt, connectedAt) > patience) {
      refused = false;
      if (!up && overdue == null) {
        overdue = channel;
        overdueAt = awake;
        channel = null;
      }
      disconnect();
    }
    if (channel == null && users > 0 && awake >= dialAt) {
      dial();
    } else if (nowNanos - heartbeatSentNanos >= timing.heartbeatNanos() * 3 / 4) {
      sendHeartbeat(false);
    } else {
      heartbeatMayRide = nowNanos - heartbeatSentNanos >= timing.heartbeatNanos() / 4;
    }
    return true;
  }

  private void noteGap(long nanos, long awake) {
    long setbackNanos = links.timing.setbackNanos();
    if (nanos > UNSTEADY_HICCUPS * links.timing.hiccupNanos()) {
      steadyAt = awake;
    }
    boolean noise =
        isSettled()
            && nanos > 2 * links.timing.hiccupNanos()
            && nanos <= Patience.NOISE_SETBACKS * setbackNanos;
    if (noise && nanos >= recentGapNanos()) {
      gapNanos = nanos;
      gapForgottenAt = awake + Patience.MEMORY_SETBACKS * setbackNanos;
    }
  }

  /** Whether this life of the peer has been heard for about a second. */
  private boolean isSettled() {
    return heartbeats * links.timing.heartbeatNanos()
        >= SETTLING_HICCUPS * links.timing.hiccupNanos();
  }

  /** The longest silence that has lately ended by itself, or 0. */
  long recentGapNanos() {
    return links.clock.awakeNanos() < gapForgottenAt ? gapNanos : 0;
  }

  /** When, on the awake clock, the present silence becomes a complaint. */
  long complaintDueAt() {
    if (users == 0 || spokeNanos != 0) {
      return Long.MAX_VALUE;
    }
    // Waiting on a refusal costs little, as a successor owes the grace anyway, and it keeps the
    // survivors of a moment from shrinking their partitions while a whole cluster is being killed.
    return heardAt + (refused ? links.timing.refusedNanos() : patienceNanos());
  }

  private long patienceNanos() {
    // Peers that start together are all busy loading code and opening their partitions.
    boolean starting = !isSettled() && links.isStarting();
    int setbacks = starting ? Patience.NOISE_SETBACKS : links.doubtsItself() ? 1 : 0;
    setbacks = Math.max(setbacks, isCongested() ? Congestion.PATIENCE_SETBACKS : 0);
    return Math.max(silenceNanos(), setbacks * links.timing.setbackNanos());
  }

  /**
   * A peer that is short of processor time, or behind a lossy network, is late again and again. One
   * that has never been late and then falls silent is more likely to have stopped.
   */
  private long silenceNanos() {
    Timing timing = links.timing;
    boolean punctual =
        up
            && recentGapNanos() == 0
            && links.clock.awakeNanos() - steadyAt >= PUNCTUAL_SETBACKS * timing.setbackNanos()
            && links.silenceNanos() == timing.suspicionNanos();
    return punctual ? timing.surpriseNanos() : links.silenceNanos();
  }

  /** What is wrong with the peer at that time on the awake clock, if anything. */
  Suspicion.@Nullable Reason complaint(long awake) {
    if (users == 0) {
      return null;
    } else if (awake >= complaintDueAt()) {
      return refused ? Suspicion.Reason.DEAD : Suspicion.Reason.SILENT;
    } else if (up && health == Health.DISK_STOPPED) {
      return Suspicion.Reason.DISK_STOPPED;
    } else if (up && (isUnheard(awake) || congestion.isHarmful(awake))) {
      return Suspicion.Reason.STALLED;
    }
    return null;
  }

  /** Whether the peer speaks, but does not hear this node. */
  private boolean isUnheard(long awake) {
    return (health == Health.DEAF && !links.doubtsItself())
        || awake - answeredAt
            >= ECHO_PATIENCES * Math.max(patienceNanos(), links.timing.setbackNanos());
  }

  private Health ownHealth() {
    boolean silent = spokeNanos == 0 && links.clock.awakeNanos() - heardAt >= silenceNanos();
    return silent && isSettled() && links.doubtsItself() ? Health.DEAF : links.health;
  }

  /** Whether the link is up and needed, so that the peer should be heard. */
  boolean isExpected() {
    return up && users > 0;
  }

  /** What the peer last said of its disk. */
  DiskNews disk() {
    return disk;
  }

  /** Whether the peer has told of a new sync since that time on the awake clock. */
  boolean hasSyncedSince(long awake) {
    return syncedAt >= awake;
  }

  /** Whether the peer has been silent for longer than a hiccup explains. */
  boolean isQuiet(long awake) {
    return spokeNanos == 0 && awake - heardAt >= 2 * links.timing.hiccupNanos();
  }

  /**
   * When, on the awake clock, the peer's machine will have left heartbeats unacknowledged for long
   * enough for an early complaint. No pause explains that.
   */
  long earlyComplaintDueAt(long awake) {
    long owedNanos =
        isExpected() && isQuiet(awake) && channel != null ? channel.unacknowledgedNanos() : 0;
    return owedNanos == 0 ? Long.MAX_VALUE : awake + links.timing.unreachableNanos() - owedNanos;
  }

  /** Whether {@link #wallOffsetMillis} is recent. */
  boolean tellsTime() {
    return up && leases.grantedNanos() != 0 && !isCongested();
  }

  long wallOffsetMillis() {
    return wallOffsetMillis;
  }

  private void onHeartbeat(Heartbeat beat) {
    long now = env.nanos();
    if (beat.echoNanos() != leases.answeredNanos()) {
      answeredAt = links.clock.awakeNanos();
      links.observer.onLease(peer, beat.echoNanos() + beat.leaseNanos());
    }
    heartbeats++;
    leases.onHeartbeat(beat, now);
    if (congestion.onPeerCounted(beat.pieces())) {
      onPiecesMoved();
    }
    health = beat.health();
    wallOffsetMillis = NodeClock.offsetOf(beat.sentWallMillis(), now);
    if (beat.disk().timings() != disk.timings() && disk.timings() != 0) {
      syncedAt = links.clock.awakeNanos();
    }
    disk = beat.disk();
    if (links.disk.isOutdoneHere(disk) || isSaturated()) {
      steadyAt = links.clock.awakeNanos();
    }
    // On an idle link, a heartbeat that leaves now also carries TCP's acknowledgement of this one.
    if (beat.urgent() || (heartbeatMayRide && !carriesData)) {
      sendHeartbeat(false);
    }
    carriesData = false;
    wakeWaiters();
  }

  private void sendHeartbeat(boolean urgent) {
    heartbeatMayRide = false;
    if (!up || channel == null) {
      return;
    }
    for (int i = 0; i < beforeHeartbeat.size(); i++) {
      beforeHeartbeat.get(i).run();
    }
    beforeHeartbeat.clear();
    heartbeatSentNanos = env.nanos();
    channel.send(
        leases.next(
            heartbeatSentNanos,
            env.wallMillis(),
            links.timing.leaseNanos(),
            ownHealth(),
            links.disk.news(),
            links.idLimitMillis(),
            congestion.piecesHere(),
            urgent));
  }

  private void wakeWaiters() {
    if (!afterHeartbeat.isEmpty()) {
      List<Runnable> waiting = afterHeartbeat;
      afterHeartbeat = new ArrayList<>();
      waiting.forEach(Runnable::run);
    }
  }

  private void dial() {
    Address address = links.managers.addressOf(peer);
    if (address != null) {
      connectedAt = links.clock.awakeNanos();
      channel =
          links.switchboard.connect(address, Hello.Purpose.REPLICATION, PeerMessage.CODEC, this);
    }
  }

  private void dropOverdue() {
    if (overdue != null) {
      overdue.close();
      overdue = null;
    }
  }

  private void disconnect() {
    if (channel != null) {
      channel.close();
      channel = null;
    }
    dialAt = links.clock.awakeNanos() + env.random().nextLong(2 * links.timing.hiccupNanos());
    if (up) {
      up = false;
      // Followers read the grace that they owe before the leases are forgotten.
      links.listener.onDown(this);
      leases = new Leases();
      congestion = new Congestion(links.timing);
      beforeHeartbeat.clear();
      wakeWaiters();
    }
  }
}
