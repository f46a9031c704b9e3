package dev.understudy.node.balance;

import dev.understudy.node.link.Link;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.link.PeerMessage.Fitness;
import dev.understudy.node.link.PeerMessage.Load;
import dev.understudy.node.replica.protocol.Follower;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.node.replica.protocol.ReplicaHost;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Levels;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks the managers to give some of this node's primaries to a peer, once the waiting that calls
 * would have been spared there has added up to the price of a move. So a gross difference acts
 * within a few hundred ms, a slight one after seconds, and none never.
 *
 * <p>It runs only with the setting {@code balance_by_wait}; see {@link
 * dev.understudy.node.NodeOptions}.
 */
public final class PrimaryBalancer {
  /** So many milliseconds for each call, times the milliseconds for which that has lasted. */
  private static final double PRICE = 20_000;

  /** The share of its requests that is moved at a time. */
  private static final double STEP_SHARE = 0.07;

  /** Its peers may all give to a node that has just returned, before it has shown any room. */
  private static final int STEPS_TO_EVEN = 2;

  private static final double SMOOTHING_NANOS = 100e6;
  private static final long RECOUNT_NANOS = 250_000_000L;

  /** By then the managers have acted on a request, or have turned it down. */
  private static final long ASKED_NANOS = 1_000_000_000L;

  private final NodeParts parts;
  private final ReplicaHost host;

  /** By peer, the gain of moves to it that has added up. */
  private Map<Integer, Double> savings = new HashMap<>();

  private final Map<Integer, Long> askedNanos = new HashMap<>();
  private long tickedNanos;
  private long countedNanos;
  private double queueNanos;
  private int primaries;

  public PrimaryBalancer(ReplicaHost host) {
    this.host = host;
    parts = host.parts;
    tickedNanos = parts.env().nanos();
  }

  public void onTick() {
    long now = parts.env().nanos();
    Load own = measure(now);
    if (parts.switchboard().level() < Levels.THIRD) {
      return;
    }
    host.links.announce(own);
    Map<Integer, Double> next = new HashMap<>();
    Link best = null;
    double most = PRICE;
    for (Link link : host.links.all()) {
      Load theirs = loadOf(link);
      if (theirs != null) {
        double gain = MoveRule.gainMillis(own, theirs, 0, MoveRule.surplus(own, theirs) > 0);
        double tickMillis = (double) parts.timing().tickNanos() / 1e6;
        double saving = Math.max(0, savings.getOrDefault(link.peer(), 0.0) + gain * tickMillis);
        next.put(link.peer(), saving);
        if (saving >= most) {
          best = link;
          most = saving;
        }
      }
    }
    savings = next;
    if (best != null) {
      moveSome(own, best, now);
    }
  }

  private Load measure(long now) {
    long elapsedNanos = now - tickedNanos;
    tickedNanos = now;
    long lateNanos = Math.max(0, elapsedNanos - parts.timing().tickNanos());
    long waitNanos = Math.max(host.links.gauge.runs.latestNanos(), parts.state().queueNanos());
    double weight = Math.min(1, (double) elapsedNanos / SMOOTHING_NANOS);
    queueNanos += weight * ((double) Math.max(lateNanos, waitNanos) - queueNanos);
    if (now - countedNanos >= RECOUNT_NANOS) {
      countedNanos = now;
      primaries = led().size();
      askedNanos.values().removeIf(asked -> now - asked >= ASKED_NANOS);
    }
    return new Load((long) (queueNanos / 1000), host.links.strain().busyPercent(), primaries);
  }

  /** Null unless it takes primaries. A heartbeat that is overdue counts as a queue. */
  private @Nullable Load loadOf(Link link) {
    Load told = link.load();
    if (told == null || !link.isWell() || link.isSaturated()) {
      return null;
    }
    long overdueMicros = (link.lagNanos() - 2 * parts.timing().heartbeatNanos()) / 1000;
    return new Load(
        told.queueMicros() + Math.max(0, overdueMicros), told.busyPercent(), told.primaries());
  }

  private List<Primary> led() {
    List<Primary> led = new ArrayList<>();
    for (Replica replica : host.assignments.replicas()) {
      if (replica.primary() != null) {
        led.add(replica.primary());
      }
    }
    return led;
  }

  private void moveSome(Load own, Link to, long now) {
    Load theirs = loadOf(to);
    if (theirs == null) {
      return;
    }
    List<Primary> led = led();
    long requests = led.stream().mapToLong(primary -> primary.recentRequests).sum();
    int surplus = MoveRule.surplus(own, theirs);
    int forCounts = surplus <= 0 ? 0 : 1 + surplus / (STEPS_TO_EVEN * savings.size());
    led.removeIf(primary -> !mayGo(primary, to));
    led.sort(Comparator.comparingInt(primary -> -primary.recentRequests));
    List<Integer> chosen = new ArrayList<>();
    double moved = 0;
    boolean isBehind = false;
    for (int next = 0; next < led.size() && moved < STEP_SHARE; next++) {
      Primary primary = led.get(next);
      double share = primary.recentRequests / (double) Math.max(1, requests);
      boolean relieves = share > 0 && MoveRule.gainMillis(own, theirs, moved + share, false) > 0;
      if (relieves
          || (chosen.size() < forCounts
              && share < STEP_SHARE
              && MoveRule.gainMillis(own, theirs, moved + share, true) > 0)) {
        isBehind |= relieves;
        moved += share;
        chosen.add(primary.replica.partition);
        askedNanos.put(primary.replica.partition, now);
      }
    }
    if (chosen.isEmpty()) {
      savings.put(to.peer(), 0.0);
      return;
    }
    parts.env().reached("a primary asks for a handover to a quicker peer");
    savings.replaceAll((peer, saving) -> peer == to.peer() ? 0 : saving / 2);
    primaries -= chosen.size();
    long waitMillis = isBehind ? Math.max(1, own.queueMicros() / 1000) : 0;
    parts.managers().passOn(new ReportMessage.HandOver(to.peer(), chosen, waitMillis));
  }

  private boolean mayGo(Primary primary, Link to) {
    if (!primary.canCommit()
        || primary.replica.config().successor() != NodeIds.NONE
        || askedNanos.containsKey(primary.replica.partition)) {
      return false;
    }
    for (Follower follower : primary.followers) {
      if (follower.link == to) {
        return follower.role == Follower.Role.MEMBER && follower.fitness() == Fitness.WHOLE;
      }
    }
    return false;
  }
}
