package dev.understudy.node.link;

import dev.understudy.node.Timing;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.wire.Levels;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the peers that writes should not wait for, and tells the others. One end of a link cannot
 * tell which of the two is at fault, but two peers that agree about a third can.
 */
public final class LatePeers {
  private static final double USUAL_MEMORY_NANOS = 2e9;

  /** A healthy peer's answer is up to this many times as old as usual, at any load. */
  private static final int TAIL_FACTOR = 3;

  private final Links links;
  private List<Integer> late = List.of();

  /** What is known of one peer. */
  static final class Peer {
    private double usualLagNanos;
    private double leastLagNanos;
    private boolean isSluggish;
    private boolean isLate;
    private @Nullable List<Integer> told;
    private List<Integer> heard = List.of();
    private @Nullable Rack rack;

    void onOpen(Timing timing) {
      usualLagNanos = (double) timing.hiccupNanos();
      leastLagNanos = leastLagNanos == 0 ? usualLagNanos : leastLagNanos;
      told = timing.leavesOut() ? null : List.of();
      heard = List.of();
      rack = null;
    }

    boolean isLate() {
      return isLate;
    }

    boolean findsLate(int node) {
      return heard.contains(node);
    }
  }

  LatePeers(Links links) {
    this.links = links;
  }

  public boolean areAny() {
    return !late.isEmpty();
  }

  /** Whether it is late for more than its present silence, which may be a single pause. */
  public boolean isLasting(Link link) {
    return link.isLate() && (link.isLossy() || isHabit(link));
  }

  /**
   * Whether copies here and on that peer alone would span two zones, and two racks, if they do so
   * together with the late one.
   */
  public boolean isAsFar(Link other, Link late) {
    Rack own = links.managers.rack();
    Rack others = other.timeliness.rack;
    Rack lates = late.timeliness.rack;
    if (others == null || lates == null) {
      return false;
    }
    return others.zone() != own.zone()
        || (lates.zone() == own.zone() && (!others.equals(own) || lates.equals(own)));
  }

  private boolean isHabit(Link link) {
    return link.timeliness.isSluggish || link.lateness.isHabit(links.clock.turnNanos());
  }

  void onTick() {
    List<Integer> found = new ArrayList<>(0);
    double bestLagNanos = Double.MAX_VALUE;
    for (Link link : links.all()) {
      bestLagNanos =
          Math.min(bestLagNanos, link.isExpected() ? link.timeliness.usualLagNanos : bestLagNanos);
    }
    for (Link link : links.all()) {
      judgeUsualLag(link, bestLagNanos);
      link.loss.onTick(link.dialler.channel(), links.clock.turnNanos());
      link.lateness.excuse(link.load(), links.timing.tickNanos());
      link.timeliness.isLate = link.isExpected() && isLate(link);
      if (link.timeliness.isLate) {
        found.add(link.peer());
      }
    }
    boolean isNews = !found.equals(late);
    late = found;
    if (links.switchboard.level() >= Levels.THIRD) {
      for (Link link : links.all()) {
        if (link.isUp() && !late.equals(link.timeliness.told)) {
          link.timeliness.told = late;
          link.send(
              new PeerMessage.Late(late, links.timing.leavesOut() ? links.managers.rack() : null));
        }
      }
    }
    if (isNews) {
      links.listener.onLatePeers();
    }
  }

  /**
   * A node that leads no stream with a peer has no acks to judge it by, and a lag that lasts soon
   * becomes the usual one. So that is held against the link's own best and the best other link.
   */
  private void judgeUsualLag(Link link, double bestLagNanos) {
    Peer peer = link.timeliness;
    peer.leastLagNanos = Math.min(peer.leastLagNanos, peer.usualLagNanos);
    double allowedNanos =
        Math.max(peer.leastLagNanos, bestLagNanos) + (double) link.lateness.excusedNanos();
    peer.isSluggish =
        peer.usualLagNanos
            > TAIL_FACTOR * allowedNanos
                + (peer.isSluggish ? 0 : (double) links.timing.heartbeatNanos());
  }

  /** Whether some peer that is on time itself finds that one late. */
  public boolean isConfirmed(Link late) {
    return links.all().stream()
        .anyMatch(each -> !each.isLate() && !each.isLossy() && each.findsLate(late.peer()));
  }

  /** A lossy link stalls only now and then, so one stall on any of a peer's links is enough. */
  private boolean isLate(Link link) {
    return isOverdue(link)
        || isHabit(link)
        || (link.isLossy()
            && (link.isLate()
                || links.all().stream().anyMatch(each -> each.findsLate(link.peer()))));
  }

  /** An answer may have lain unread while this node was paused. */
  private boolean isOverdue(Link link) {
    Peer peer = link.timeliness;
    long lagNanos =
        Math.min(link.lagNanos(), links.clock.turnNanos() - links.clock.runsSinceNanos());
    double tailNanos = TAIL_FACTOR * peer.usualLagNanos + (double) links.timing.heartbeatNanos();
    double weight = Math.min(1, (double) links.timing.tickNanos() / USUAL_MEMORY_NANOS);
    peer.usualLagNanos +=
        weight * (Math.min((double) link.lagNanos(), tailNanos) - peer.usualLagNanos);
    return (double) lagNanos > tailNanos;
  }

  void onHeard(Link link, PeerMessage.Late word) {
    link.timeliness.heard = word.peers();
    link.timeliness.rack = word.rack();
    links.listener.onLatePeers();
  }
}
