package dev.understudy.node.link;

import dev.understudy.env.Environment;
import dev.understudy.log.NodeLog;
import dev.understudy.node.Timing;
import dev.understudy.node.session.Managers;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.operations.Span;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.report.Strain;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.SpaceGauge;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** All of a node's links. Its steady work follows their number, not the number of partitions. */
public final class Links {
  /** More of a node's peers than the largest of three racks is likely to hold. */
  private static final double CUT_OFF_SHARE = 0.75;

  final Environment env;
  final Switchboard switchboard;
  final Timing timing;
  final NodeClock clock;
  final NodeLog log;
  final SpaceGauge space;
  final Managers managers;
  final Observer observer;
  final Listener listener;
  final DiskWatch disk;
  final GoBetween goBetween;
  final Deaths deaths;
  PeerMessage.Health health = PeerMessage.Health.WELL;

  /** When this node's own link last looked full, on the awake clock. */
  long mostCongestedAt;

  public final StrainGauge gauge;

  private final IdPressure ids;
  private final Map<Integer, Link> byPeer = new LinkedHashMap<>();
  private List<Suspicion> reported = List.of();
  private long[] wallOffsets = new long[1];
  private long[] gapsNanos = new long[1];
  private long patienceNanos;
  private long lastAloneAt;

  /**
   * The patience that this node's own long turns call for, and until when. Its peers share the
   * load, and their silences fall into those turns, where the awake clock does not see them.
   */
  private long underLoadNanos;

  private long underLoadUntil;

  /**
   * A node that loses nearly all its peers is likely to be the one that is cut off. It is slow to
   * complain until its connections, which each back off alone, have had time to recover.
   */
  private long doubtsItselfUntil;

  /** Hears what happens on every link. */
  public interface Listener {
    void onUp(Link link);

    /** The connection is gone, with all attachments and leases that it carried. */
    void onDown(Link link);

    /** That life of a peer can never run again. */
    void onEnded(Member life);

    /** This node has begun to complain of the peer. */
    void onSuspected(int peer);

    /** A hint that messages about these partitions come next. */
    default void expect(int[] partitions, int count) {}

    /** The same for acks, which need less. */
    default void expectAcks(int[] partitions, int count) {}

    void onMessage(Link link, PeerMessage.ToReplica message);
  }

  public Links(NodeParts parts, Listener listener) {
    this.env = parts.env();
    this.switchboard = parts.switchboard();
    this.timing = parts.timing();
    this.clock = parts.clock();
    this.log = parts.log();
    this.space = parts.state().space();
    this.disk = new DiskWatch(parts);
    this.gauge = new StrainGauge(parts);
    this.ids = new IdPressure(env, parts.state());
    this.managers = parts.managers();
    this.goBetween = new GoBetween(env, managers);
    this.observer = parts.observer();
    this.listener = listener;
    this.deaths = new Deaths(this);
    this.patienceNanos = timing.suspicionNanos();
    this.lastAloneAt = clock.awakeNanos();

    switchboard.accept(Hello.Purpose.REPLICATION, PeerMessage.CODEC, Accepted::new);
  }

  /** The link to a peer. It is dialled while some partition retains it. */
  public Link to(int peer) {
    Link link = byPeer.get(peer);
    if (link == null) {
      link = new Link(this, peer);
      byPeer.put(peer, link);
    }
    return link;
  }

  /** Sends to a peer only if a link to it happens to be up. */
  public void tell(int peer, PeerMessage message) {
    Link link = byPeer.get(peer);
    if (link != null) {
      link.send(message);
    }
  }

  /** Gives a peer the managers' word, if this node has a link to it. */
  public void passOn(ReportMessage.ForPeer message) {
    Link link = byPeer.get(message.life().node());
    if (link != null) {
      goBetween.passOn(link, message);
    }
  }

  /**
   * How long a primary expects an acknowledgement to take at most, at present. Where this node's
   * own disk is slow, doing without a peer would gain nothing.
   */
  public long patienceNanos() {
    return Math.max(Math.max(patienceNanos, timing.setbackNanos()), disk.recentLagNanos());
  }

  /** How long a peer may be silent at present. */
  long silenceNanos() {
    return Math.max(patienceNanos, underLoadNanos);
  }

  /** Whether this node's disk has stopped, to judge by its peers' disks. */
  public boolean isDiskHung() {
    return disk.isStopped();
  }

  public Strain strain() {
    return gauge.strain();
  }

  /** The longest window of request ids that this node has room for. */
  public int idLimitMillis() {
    return ids.limitMillis();
  }

  /** Whether this node or a peer is short of room for request ids. */
  public boolean anyLimitsIds() {
    return ids.limitMillis() != IdPressure.NO_LIMIT
        || byPeer.values().stream().anyMatch(link -> link.idLimitMillis() != IdPressure.NO_LIMIT);
  }

  boolean doubtsItself() {
    return clock.awakeNanos() < doubtsItselfUntil;
  }

  /** Whether this node got its first peers only moments ago. */
  boolean isStarting() {
    return clock.awakeNanos() - lastAloneAt < 2 * Patience.NOISE_SETBACKS * timing.setbackNanos();
  }

  /** Whether it has peers, and would complain of them all. */
  public boolean hearsNoPeer() {
    long awake = clock.awakeNanos();
    return !byPeer.isEmpty()
        && byPeer.values().stream().allMatch(link -> link.watch.complaint(awake) != null);
  }

  public boolean complainsOf(int peer) {
    for (Suspicion suspicion : reported) {
      if (suspicion.suspect() == peer) {
        return true;
      }
    }
    return false;
  }

  /** Whether that life of a peer is proved never to run again. */
  public boolean hasEnded(Member life) {
    Link link = byPeer.get(life.node());
    return link != null && link.fate.hasEnded(life);
  }

  void onEnded(Member life) {
    complain(clock.awakeNanos());
    listener.onEnded(life);
  }

  /** This node is about to stop as planned. */
  public void onLeft() {
    deaths.onLeft();
  }

  Collection<Link> all() {
    return byPeer.values();
  }

  public int size() {
    return byPeer.size();
  }

  /** Sends heartbeats, dials, and tells the managers when the complaints change. */
  public void onTick(PeerMessage.Health ownHealth) {
    long awake = clock.awakeNanos();
    ids.onTick(awake);
    disk.onTick(awake, byPeer.values());
    setHealth(disk.isStopped() ? PeerMessage.Health.DISK_STOPPED : ownHealth);
    long now = env.nanos();
    if (wallOffsets.length <= byPeer.size()) {
      wallOffsets = new long[byPeer.size() + 1];
      gapsNanos = new long[byPeer.size() + 1];
    }
    if (byPeer.isEmpty()) {
      lastAloneAt = clock.awakeNanos();
    }
    int gaps = 0;
    int clocks = 0;
    for (Link link : List.copyOf(byPeer.values())) {
      if (!link.onTick(now)) {
        byPeer.remove(link.peer());
      }
      long gapNanos = link.watch.recentGapNanos();
      gapsNanos[gaps++] = gapNanos == 0 && !link.isUp() ? Patience.DOWN : gapNanos;
      if (link.watch.complaint(awake) == null && link.tellsTime()) {
        wallOffsets[clocks++] = link.wallOffsetMillis();
      }
    }
    patienceNanos = Patience.of(gapsNanos, gaps, timing);
    noteLoad(awake);
    clock.agree(wallOffsets, clocks);

    if (shareOfPeers(link -> link.watch.isQuiet(awake)) > CUT_OFF_SHARE) {
      doubtsItselfUntil = awake + timing.setbackNanos();
    }
    if (areMostCongested()) {
      mostCongestedAt = awake;
    }
    complain(awake);
    goBetween.onTick(byPeer.values());
    deaths.onTick();
    if (gauge.onTick(health == PeerMessage.Health.SATURATED, byPeer.values())) {
      managers.reportSoon();
    }
  }

  /** One link alone does not show which of its ends is slow. */
  private boolean areMostCongested() {
    return shareOfPeers(Link::isCongested) > 0.5
        && byPeer.values().stream().filter(Link::isCongested).count() > 1;
  }

  private void noteLoad(long awake) {
    long wantedNanos = Patience.after(clock.laggingNanos(), timing);
    if (wantedNanos >= underLoadNanos || awake >= underLoadUntil) {
      underLoadNanos = wantedNanos;
      underLoadUntil = awake + wantedNanos;
    }
  }

  private void setHealth(PeerMessage.Health next) {
    boolean stops = next != health && next == PeerMessage.Health.DISK_STOPPED;
    health = next;
    if (stops) {
      byPeer.values().forEach(Link::requestRound);
    }
  }

  /** Reports the complaints as of that time, and looks again if one falls due before the tick. */
  private void complain(long awake) {
    List<Suspicion> suspicions = new ArrayList<>();
    long nextAt = Long.MAX_VALUE;
    for (Link link : byPeer.values()) {
      Suspicion.Reason reason = link.watch.complaint(awake);
      if (reason == null) {
        nextAt = Math.min(nextAt, link.watch.complaintDueAt());
        long earlyAt = link.watch.earlyComplaintDueAt(awake);
        if (earlyAt > awake) {
          nextAt = Math.min(nextAt, earlyAt);
        } else if (!doubtsItself()) {
          reason = Suspicion.Reason.UNREACHABLE;
        }
      }
      if (reason == null && link.isPortClosed()) {
        reason = Suspicion.Reason.CLOSED;
      }
      if (reason != null) {
        suspicions.add(
            new Suspicion(
                link.peer(), reason, link.remote().equals(Member.NOBODY) ? null : link.remote()));
      }
    }
    if (!suspicions.equals(reported)) {
      suspicions.forEach(suspicion -> noteIfNew(suspicion.suspect(), awake));
      boolean isNews = !suspicions.equals(reported.stream().filter(this::isOfAPeer).toList());
      reported = suspicions;
      managers.suspect(suspicions, isNews);
    }
    if (nextAt < clock.awakeNanos() + timing.tickNanos()) {
      complainAt(nextAt, nextAt - awake);
    }
  }

  private boolean isOfAPeer(Suspicion suspicion) {
    Link link = byPeer.get(suspicion.suspect());
    return link != null && link.isNeeded();
  }

  private void noteIfNew(int suspect, long awake) {
    if (!complainsOf(suspect)) {
      long wallMillis = env.wallMillis();
      long silentMillis = (awake - to(suspect).watch.heardAt()) / 1_000_000;
      managers.noteStep(Span.Step.LAST_HEARD, wallMillis - silentMillis);
      managers.noteStep(Span.Step.DETECTED, wallMillis);
      listener.onSuspected(suspect);
    }
  }

  /** For what share of the peers that should be heard that holds. */
  private double shareOfPeers(Predicate<Link> test) {
    int expected = 0;
    int passed = 0;
    for (Link link : byPeer.values()) {
      if (link.isExpected()) {
        expected++;
        passed += test.test(link) ? 1 : 0;
      }
    }
    return passed / (double) Math.max(1, expected);
  }

  private void complainAt(long awake, long delayNanos) {
    long tickedAt = clock.awakeNanos();
    long dueNanos = env.nanos() + delayNanos;
    env.schedule(
        delayNanos,
        () -> {
          // After a pause of its own, this node has yet to read what its peers said meanwhile.
          if (clock.awakeNanos() == tickedAt && env.nanos() - dueNanos < timing.tickNanos()) {
            complain(awake);
          }
        });
  }

  /**
   * Hands an accepted connection to the link of the peer that greeted, once the peer speaks on it.
   * Until then the peer may have given it up, or have meant to reach another node.
   */
  private final class Accepted implements Channel.Handler<PeerMessage> {
    private @Nullable Hello greeting;
    private @Nullable Link link;

    @Override
    public void onOpen(Channel<PeerMessage> channel, Hello hello) {
      int peer = hello.sender().node();
      if (hello.cluster() == 0 || peer < 0 || peer == log.self().node()) {
        channel.close();
        return;
      }
      greeting = hello;
      env.schedule(
          Patience.NOISE_SETBACKS * timing.setbackNanos(),
          () -> {
            if (link == null) {
              channel.close();
            }
          });
    }

    @Override
    public void expect(List<PeerMessage> messages) {
      if (link != null) {
        link.expect(messages);
      }
    }

    @Override
    public void onMessage(Channel<PeerMessage> channel, PeerMessage message) {
      if (link == null) {
        Hello hello = Objects.requireNonNull(greeting);
        Link offered = to(hello.sender().node());
        if (!(message instanceof PeerMessage.Heartbeat first)
            || !offered.offer(channel, hello, first)) {
          channel.close();
          return;
        }
        link = offered;
      }
      link.onMessage(channel, message);
    }

    @Override
    public void onPiece() {
      if (link != null) {
        link.onPiece();
      }
    }

    @Override
    public void onClosed(Channel<PeerMessage> channel, Channel.Ending ending, String reason) {
      if (link != null) {
        link.onClosed(channel, ending, reason);
      }
    }
  }
}
