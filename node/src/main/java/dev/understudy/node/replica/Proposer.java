package dev.understudy.node.replica;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.Proposal.Kind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides what a primary asks of the managers, one proposal for each version at a time. */
final class Proposer {
  /** Keeps a proposal that the managers turn down from being repeated in a tight loop. */
  private static final long PAUSE_NANOS = 100_000_000L;

  /** The last resort for a stall that no complaint about a whole node has settled. */
  private static final int PATIENCE_SUSPICIONS = 4;

  private final Primary primary;
  private final Replica replica;
  private @Nullable Kind outstanding;
  private @Nullable Proposal latest;
  private @Nullable Kind paused;
  private long pausedUntilNanos;

  Proposer(Primary primary) {
    this.primary = primary;
    this.replica = primary.replica;
  }

  void onConfigured() {
    outstanding = null;
    // As a copy would that had been held up on its way to another manager.
    if (latest != null && replica.node.parts.env().rarely("an outdated proposal arrives again")) {
      replica.node.parts.managers().propose(latest);
    }
  }

  /** Asks for something that this version cannot do without. */
  void insist(Kind kind, List<Member> subjects) {
    if (outstanding != kind) {
      outstanding = kind;
      Config config = replica.config();
      latest = new Proposal(config.partition(), config.version(), kind, subjects);
      if (kind == Kind.ADMIT && config.standIn() == null && !primary.isVerified()) {
        replica.node.parts.managers().proposeAtLeisure(latest);
      } else {
        replica.node.parts.managers().propose(latest);
      }
    }
  }

  /** Proposes to add or verify whoever has caught up. */
  void considerAdmissions() {
    if (outstanding != null || !primary.hasOutwaitedGrace()) {
      return;
    }
    List<Member> admitted = new ArrayList<>();
    if (primary.isServing() && !primary.isVerified()) {
      admitted.add(replica.node.self);
    }
    Member readyStandIn = null;
    for (Follower follower : primary.followers) {
      Member life = follower.link.remote();
      boolean verified = follower.member.boot() == life.boot();
      if (primary.isServing() && follower.couldBeMember() && isWorthWaitingFor(follower)) {
        // Commits wait for it from now on, so it cannot fall behind again before the outcome.
        follower.candidate = true;
        if (hasEveryCommit(follower) && (follower.role != Follower.Role.MEMBER || !verified)) {
          admitted.add(life);
        }
      }
      if (follower.role == Follower.Role.STAND_IN
          && hasEveryCommit(follower)
          && (!verified || primary.awaitsStandIn())) {
        readyStandIn = life;
      }
    }
    // Writes wait for the stand-in, so no other admission may hold it up.
    if (readyStandIn != null && !admitted.contains(readyStandIn)) {
      suggest(Kind.STAND_IN_READY, List.of(readyStandIn));
    } else if (!admitted.isEmpty()) {
      suggest(Kind.ADMIT, admitted);
    }
  }

  /** While two members remain, no commit is made to wait for a peer that may fall silent again. */
  private boolean isWorthWaitingFor(Follower follower) {
    return follower.isRequired()
        || replica.config().members().size() < 2
        || follower.link.isSteady();
  }

  private boolean hasEveryCommit(Follower follower) {
    return follower.ackedIndex() >= Math.max(replica.commitIndex(), primary.firstIndex());
  }

  /** Proposes to drop whoever holds the partition up. */
  void considerDrops() {
    long patienceNanos = PATIENCE_SUSPICIONS * replica.node.links.patienceNanos();
    List<Member> dropped = new ArrayList<>();
    for (Follower follower : primary.followers) {
      if (follower.isRequired()
          && (follower.overdueNanos() > patienceNanos || follower.isUnusable())) {
        Member life = follower.member;
        dropped.add(
            follower.lacksCommits() ? new Member(life.node(), life.disk(), Member.LOST) : life);
      }
    }
    // A log that may be incomplete cannot do without the others.
    boolean complete = primary.isLeading() || primary.isVerified();
    if (!dropped.isEmpty() && complete && outstanding == null) {
      replica.node.parts.env().reached("primary asks for a drop");
      suggest(Kind.DROP, dropped);
    }
  }

  /** A learner that has not been proposed yet is let go when it is lost. */
  void onDetached(Follower follower) {
    if (outstanding == null) {
      follower.candidate = false;
    }
  }

  private void suggest(Kind kind, List<Member> subjects) {
    long now = replica.node.parts.env().nanos();
    if (now >= pausedUntilNanos || kind != paused) {
      paused = kind;
      pausedUntilNanos = now + PAUSE_NANOS;
      insist(kind, subjects);
    }
  }
}
