package dev.understudy.node.link;

import dev.understudy.env.Environment;
import dev.understudy.log.NodeLog;
import dev.understudy.node.Timing;
import dev.understudy.node.session.Managers;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.NodeState;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** All of a node's links. Its steady work follows their number, not the number of partitions. */
public final class Links {
  final Environment env;
  final Switchboard switchboard;
  final Timing timing;
  final NodeClock clock;
  final NodeLog log;
  final NodeState state;
  final Managers managers;
  final Observer observer;
  final Listener listener;
  final DiskWatch disk;
  final GoBetween goBetween;
  final EndedPeers endedPeers;
  final SilenceTimeout silenceTimeout;
  final ClockWatch clocks = new ClockWatch(this);
  PeerMessage.Health health = PeerMessage.Health.WELL;
  PeerMessage.@Nullable Load load;
  int lostPercent;

  /** When this node's own link last looked full, on the awake clock. */
  long mostCongestedAt;

  public final StrainGauge gauge;
  public final LatePeers latePeers = new LatePeers(this);

  private final IdPressure ids;
  private final Map<Integer, Link> byPeer = new LinkedHashMap<>();
  private final Complaints complaints;

  /** Hears what happens on every link. */
  public interface Listener {
    void onUp(Link link);

    /** The connection is gone, with all attachments and leases that it carried. */
    void onDown(Link link);

    /** That life of a peer can never run again. */
    void onEnded(Member life);

    /** This node has begun to complain of the peer. */
    void onSuspected(int peer);

    /** This node or a peer has changed its mind about who is late. */
    default void onLatePeers() {}

    /** A hint that these messages come next. */
    default void expect(List<PeerMessage> messages) {}

    void onMessage(Link link, PeerMessage.ToReplica message);
  }

  public Links(NodeParts parts, Listener listener) {
    this.env = parts.env();
    this.switchboard = parts.switchboard();
    this.timing = parts.timing();
    this.clock = parts.clock();
    this.log = parts.log();
    this.state = parts.state();
    this.disk = new DiskWatch(parts);
    this.gauge = new StrainGauge(parts);
    this.ids = new IdPressure(env, parts.state());
    this.managers = parts.managers();
    this.goBetween = new GoBetween(env, managers);
    this.observer = parts.observer();
    this.listener = listener;
    this.endedPeers = new EndedPeers(this);
    this.silenceTimeout = new SilenceTimeout(this);
    this.complaints = new Complaints(this);
    if (!log.self().isLogKeeper()) {
      switchboard.accept(Hello.Purpose.REPLICATION, PeerMessage.CODEC, Accepted::new);
    }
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
    return Math.max(Math.max(silenceTimeout.nanos(), timing.setbackNanos()), disk.recentLagNanos());
  }

  /** Whether this node's disk has stopped, to judge by its peers' disks. */
  public boolean isDiskHung() {
    return disk.isStopped();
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

  /** Whether it has peers, and would complain of them all. */
  public boolean hearsNoPeer() {
    long awake = clock.awakeNanos();
    return !byPeer.isEmpty()
        && byPeer.values().stream().allMatch(link -> link.watch.complaint(awake) != null);
  }

  public boolean complainsOf(int peer) {
    return complaints.include(peer);
  }

  /** Whether that life of a peer is proved never to run again. */
  public boolean hasEnded(Member life) {
    Link link = byPeer.get(life.node());
    return link != null && link.fate.hasEnded(life);
  }

  void onEnded(Member life) {
    complaints.review(clock.awakeNanos());
    listener.onEnded(life);
  }

  /** This node is about to stop as planned. */
  public void onLeft() {
    endedPeers.onLeft();
  }

  @Nullable Link existing(int peer) {
    return byPeer.get(peer);
  }

  /** Has the heartbeats bring that from now on. */
  public void announce(PeerMessage.Load own) {
    load = own;
  }

  /** Likewise. */
  public void announceLost(int percent) {
    lostPercent = percent;
  }

  public PeerMessage.@Nullable Load announced() {
    return load;
  }

  public Collection<Link> all() {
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
    for (Link link : List.copyOf(byPeer.values())) {
      if (!link.onTick(now)) {
        byPeer.remove(link.peer());
      }
    }
    silenceTimeout.onTick(awake);
    latePeers.onTick();
    clocks.onTick();
    if (areMostCongested()) {
      mostCongestedAt = awake;
    }
    complaints.review(awake);
    goBetween.onTick(byPeer.values());
    endedPeers.onTick();
    if (gauge.onTick(health == PeerMessage.Health.SATURATED, byPeer.values())) {
      managers.reportSoon();
    }
  }

  /** One link alone does not show which of its ends is slow. */
  private boolean areMostCongested() {
    return shareOfPeers(Link::isCongested) > 0.5
        && byPeer.values().stream().filter(Link::isCongested).count() > 1;
  }

  private void setHealth(PeerMessage.Health next) {
    boolean stops = next != health && next == PeerMessage.Health.DISK_STOPPED;
    health = next;
    if (stops) {
      byPeer.values().forEach(Link::requestRound);
      managers.reportSoon();
    }
  }

  /** For what share of the peers that should be heard that holds. */
  double shareOfPeers(Predicate<Link> test) {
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
          SilenceTimeout.NOISE_SETBACKS * timing.setbackNanos(),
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
