package dev.understudy.manager.health;

import dev.understudy.manager.state.Health;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.Event;
import java.util.List;

/**
 * Judges nodes that the leader does not hear. That alone proves nothing: a peer that is in touch,
 * exchanges heartbeats with the node and does not complain vouches for it.
 */
public final class SilentNodes {
  private static final long SWEEP_NANOS = 250_000_000L;
  private static final long UNHEARD_NANOS = 3_000_000_000L;
  private static final long LONG_MUTE_NANOS = 5_000_000_000L;

  /** Time enough for a peer that is back in touch to have complained, if it had cause. */
  private static final long VOUCH_NANOS = 1_500_000_000L;

  private static final int CHECKS_PER_SWEEP = 500;

  private final Fleet fleet;
  private final Agenda agenda;
  private final long startNanos;

  public SilentNodes(Fleet fleet) {
    this.fleet = fleet;
    this.agenda = fleet.agenda;
    this.startNanos = agenda.now();
    agenda.every(SWEEP_NANOS, this::sweep);
  }

  /**
   * Whether a member on this node should be given up, for a partition whose survivors are these.
   */
  public boolean isGone(NodeView view, int partition, List<Member> members) {
    if (view.health() != Health.UNHEARD) {
      return view.health() == Health.DOWN;
    }
    // When the managers were cut off from everyone, the first to be heard must not oust the rest.
    long settledNanos = 0;
    for (Member member : members) {
      NodeView other = fleet.view(member.node());
      if (other.health().isAlive()) {
        settledNanos = Math.max(settledNanos, other.steadyNanos + UNHEARD_NANOS);
      }
    }
    if (agenda.now() < settledNanos) {
      agenda.reviewAt(partition, settledNanos);
      return false;
    }
    return !isVouchedFor(view);
  }

  /** Whether a primary seems to have missed this configuration, and cannot be told of it. */
  public boolean hasMissed(NodeView primary, Config config) {
    if (!fleet.isMute(primary)) {
      return false;
    }
    // An earlier leader may have died before it could tell the primary of a dropped member.
    boolean inDoubt = !primary.hasAcked && isLongMute(primary) && !config.formers().isEmpty();
    return config.version() > primary.ackedVersion || inDoubt;
  }

  /** Whether it has owed an answer for longer than a pause or a few lost packets explain. */
  public boolean isLongMute(NodeView view) {
    return view.muteStage > 1 && fleet.isMute(view);
  }

  private void sweep() {
    long now = agenda.now();
    long overdueNanos = now - fleet.reportIntervalNanos() - Fleet.MUTE_NANOS;
    boolean mayJudge = startNanos < overdueNanos - UNHEARD_NANOS;
    int checks = 0;
    for (NodeView view : fleet.viewsWithLogKeepers()) {
      if (Math.max(view.heardNanos, startNanos) < overdueNanos) {
        fleet.probe(view);
      }
      if (!fleet.isMute(view) || view.health() == Health.DOWN || fleet.isRegistering(view)) {
        continue;
      }
      int stage = now - view.askedNanos >= LONG_MUTE_NANOS ? 2 : 1;
      if (stage > view.muteStage) {
        view.muteStage = stage;
        agenda.reviewAll(view.entry);
      }
      boolean silent = now - Math.max(view.heardNanos, view.askedNanos) >= UNHEARD_NANOS;
      boolean due = now - view.vouchCheckedNanos >= VOUCH_NANOS;
      if (mayJudge && silent && due && checks++ < CHECKS_PER_SWEEP) {
        judge(view);
      }
    }
  }

  private void judge(NodeView view) {
    boolean vouched = isVouchedFor(view);
    if (vouched && view.health() == Health.UNHEARD) {
      fleet.judge(view, Health.UP, Event.Kind.NODE_BACK, "is heard by its peers");
    } else if (!vouched && view.health() != Health.UNHEARD) {
      agenda.reached("manager: nobody hears a node");
      fleet.judge(view, Health.UNHEARD, Event.Kind.NODE_SILENT, "is heard by nobody");
    }
  }

  private boolean isVouchedFor(NodeView view) {
    if (view.life().isLogKeeper()) {
      // Only a primary would miss it, and those that fail to take over are gone before they do.
      return false;
    }
    long now = agenda.now();
    if (now - view.vouchCheckedNanos >= SWEEP_NANOS) {
      view.vouchCheckedNanos = now;
      view.vouched =
          fleet.peersOf(view).stream()
              .map(fleet::view)
              .anyMatch(
                  peer ->
                      peer.health().isAlive()
                          && fleet.isInTouch(peer)
                          && now - peer.steadyNanos >= VOUCH_NANOS
                          && !peer.accusing.contains(view.node()));
    }
    return view.vouched;
  }
}
