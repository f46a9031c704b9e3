package dev.understudy.raft;

import dev.understudy.env.Connection;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to stand, and how to vote. A candidate first holds a trial that changes nothing, so
 * one that merely lost touch cannot depose a leader that the others still hear.
 */
final class Election {
  /** Seven heartbeats. */
  private static final long SILENCE_NANOS = 350_000_000;

  /** The silence to wait out if not even the kernel of the leader's machine answers. */
  private static final long UNREACHABLE_NANOS = 200_000_000;

  /** After this silence the leader is sent something at every tick, for its kernel to answer. */
  private static final long QUIET_NANOS = RaftReplica.TICK_NANOS * 3 / 2;

  /** A voter that heard the leader this recently refuses to help replace it. */
  private static final long LOYALTY_NANOS = 250_000_000;

  /** Voters stand in order of id, this far apart, so that the vote is rarely split. */
  private static final long STAGGER_NANOS = 50_000_000;

  private static final long RETRY_NANOS = 100_000_000;
  private static final long PAUSED_NANOS = 100_000_000;
  private static final int MAX_BACKOFF_DOUBLINGS = 3;

  private final RaftReplica replica;
  private final Environment env;
  private Ballot ballot = Ballot.forTrial();

  /** The votes for this manager in the present term, until the term has a leader. */
  private @Nullable Ballot candidacy;

  private Phase phase = Phase.IDLE;
  private @Nullable Timer timer;
  private long timerNanos;
  private long deadlineNanos;
  private long heardLeaderNanos;
  private long heardLeaderTerm;
  private long goneLeaderTerm;
  private long loyalUntilNanos;
  private long stoodAtNanos;
  private int failures;
  private boolean excusedForPause;
  private @Nullable Runnable owedVote;

  private enum Phase {
    IDLE,
    TRIAL,
    STANDING
  }

  Election(RaftReplica replica) {
    this.replica = replica;
    this.env = replica.env;
  }

  /** Ends any candidacy and any vote not yet sent, since the term has changed. */
  void onNewTerm() {
    phase = Phase.IDLE;
    candidacy = null;
    owedVote = null;
  }

  void onHeardLeader(int leader) {
    phase = Phase.IDLE;
    candidacy = null;
    failures = 0;
    excusedForPause = false;
    if (heardLeaderTerm == replica.term()) {
      replica.flakyLinks.onHeardAfter(env.nanos() - heardLeaderNanos);
    } else if (heardLeaderTerm != goneLeaderTerm) {
      replica.flakyLinks.onLeaderReplacedAfter(env.nanos() - heardLeaderNanos);
    }
    heardLeaderTerm = replica.term();
    heardLeaderNanos = env.nanos();
    long busyNanos = replica.state.busyNanos();
    loyalUntilNanos = heardLeaderNanos + replica.flakyLinks.stretch(LOYALTY_NANOS) + busyNanos;
    standIn(replica.flakyLinks.stretch(SILENCE_NANOS) + busyNanos + stagger(leader));
  }

  /** Tells a leader whose machine is gone from one that has only paused. */
  void onTick() {
    Seat leader = replica.follower.leader();
    long silentNanos = env.nanos() - heardLeaderNanos;
    if (leader == null || silentNanos < QUIET_NANOS) {
      return;
    }
    if (loyalUntilNanos != 0 && isLeaderUnreachable()) {
      env.reached("raft: the leader's machine is unreachable");
      goneLeaderTerm = heardLeaderTerm;
      loyalUntilNanos = 0;
      standIn(Math.max(0, UNREACHABLE_NANOS - silentNanos) + stagger(leader.id()));
    }
    replica.links.send(leader.address(), new RaftMessage.Probe());
  }

  private boolean isLeaderUnreachable() {
    Seat leader = replica.follower.leader();
    return leader != null
        && !replica.flakyLinks.isNoisy()
        && env.nanos() - heardLeaderNanos >= UNREACHABLE_NANOS - RaftReplica.TICK_NANOS
        && replica.links.unacknowledgedNanos(leader.address())
            > RaftReplica.TICK_NANOS + Connection.ACKNOWLEDGEMENT_NANOS;
  }

  /** The leader's process is known to be dead, so there is no silence to wait out. */
  void onLeaderGone(int leader) {
    goneLeaderTerm = heardLeaderTerm;
    loyalUntilNanos = 0;
    standIn(STAGGER_NANOS / 5 + stagger(leader));
  }

  /** Gives others a whole time-out to make themselves heard. */
  void holdBack() {
    standIn(SILENCE_NANOS + env.random().nextLong(4 * STAGGER_NANOS));
  }

  void standIn(long delayNanos) {
    deadlineNanos = env.nanos() + delayNanos;
    if (timer == null || deadlineNanos < timerNanos) {
      arm();
    }
  }

  void onAskVote(Envelope.Sender from, RaftMessage.AskVote ask, Consumer<RaftMessage> reply) {
    boolean loyal =
        !ask.invited()
            && (replica.leads()
                || (ask.trial() && isDeciding())
                || (env.nanos() < loyalUntilNanos && !isLeaderUnreachable()));
    if (!ask.trial() && !loyal) {
      replica.observeTerm(ask.term());
    }
    replica.writeOff(ask.writtenOff());
    RaftLog log = replica.log;
    Promises promises = replica.storage.promises();
    boolean upToDate =
        ask.lastTerm() > log.lastTerm()
            || (ask.lastTerm() == log.lastTerm() && ask.lastIndex() >= log.lastIndex());
    // A candidate asks once. A second request from its disk comes from a copy of that.
    boolean free =
        ask.trial()
            ? ask.term() > promises.term()
            : ask.term() == promises.term() && promises.vote() == 0;
    // One that cannot stand must not refuse, or an election that needs everyone could never be won.
    if (loyal || !free || (!upToDate && isVoter())) {
      reply.accept(new RaftMessage.Vote(promises.term(), ask.trial(), false, false));
    } else if (ask.trial()) {
      reply.accept(new RaftMessage.Vote(ask.term(), true, true, !upToDate));
    } else {
      phase = Phase.IDLE;
      replica.storage.promise(promises.inTerm(ask.term(), from.disk()));
      owedVote = () -> reply.accept(new RaftMessage.Vote(ask.term(), false, true, !upToDate));
      holdBack();
      onSynced();
    }
  }

  void onVote(Envelope.Sender from, RaftMessage.Vote vote) {
    if (!vote.granted()) {
      // Even from a trial. Otherwise the longer log and the higher term refuse each other for ever.
      replica.observeTerm(vote.term());
    } else if (vote.trial() && phase == Phase.TRIAL && vote.term() == replica.term() + 1) {
      ballot.add(from, vote.waived());
      count();
    } else if (!vote.trial() && candidacy != null && vote.term() == replica.term()) {
      // Also during the next trial, or a vote from a slower disk than ours could always be late.
      phase = Phase.STANDING;
      ballot = candidacy;
      ballot.add(from, vote.waived());
      count();
    }
  }

  void onTakeOver() {
    if (mayStand()) {
      stand(true);
    }
  }

  void onSynced() {
    if (owedVote != null && replica.storage.arePromisesSynced()) {
      owedVote.run();
      owedVote = null;
      // The candidate may need a vote that is still behind another write, on as slow a disk.
      long syncNanos = replica.storage.syncNanos();
      loyalUntilNanos = Math.max(loyalUntilNanos, env.nanos() + syncNanos);
      holdBack();
      standIn(deadlineNanos - env.nanos() + syncNanos);
    }
    count();
  }

  private void arm() {
    if (timer != null) {
      timer.cancel();
    }
    timerNanos = deadlineNanos;
    timer = env.schedule(Math.max(0, deadlineNanos - env.nanos()), this::onTimer);
  }

  private void onTimer() {
    timer = null;
    long now = env.nanos();
    if (now < deadlineNanos) {
      arm();
    } else if (now - timerNanos > PAUSED_NANOS && !excusedForPause) {
      // The silence was our own, and the leader may be busy with the same long command.
      excusedForPause = true;
      holdBack();
    } else if (replica.leads()) {
      holdBack();
    } else if (phase == Phase.STANDING && now - stoodAtNanos < 2 * replica.storage.syncNanos()) {
      // The votes take a write or two, and ours shows how long that is.
      standIn(RETRY_NANOS);
    } else {
      replica.follower.forgetLeader();
      retryLater();
      if (mayStand()) {
        canvass(Phase.TRIAL, replica.term() + 1, false);
      }
    }
  }

  /** Whether it is storing a vote, so that an election is under way which may well succeed. */
  private boolean isDeciding() {
    return (owedVote != null || phase == Phase.STANDING) && !replica.storage.arePromisesSynced();
  }

  private boolean isVoter() {
    return replica.log.membership().isVoter(replica.id(), replica.disk());
  }

  private boolean mayStand() {
    return !replica.isStartingOver()
        && isVoter()
        && replica.storage.isHealthy()
        && replica.storage.arePromisesSynced();
  }

  private void stand(boolean invited) {
    long term = replica.term() + 1;
    replica.observeTerm(term);
    replica.storage.promise(replica.storage.promises().inTerm(term, replica.disk()));
    stoodAtNanos = env.nanos();
    failures++;
    retryLater();
    // The others sync their votes while we sync ours; we lead only once ours is durable.
    canvass(Phase.STANDING, term, invited);
  }

  private void canvass(Phase next, long term, boolean invited) {
    phase = next;
    Ballot trial = phase == Phase.TRIAL || invited ? Ballot.forTrial() : ballot;
    ballot = phase == Phase.TRIAL ? trial : trial.forElection();
    candidacy = phase == Phase.TRIAL ? candidacy : ballot;
    ballot.add(replica.self(), false);
    RaftLog log = replica.log;
    RaftMessage ask =
        new RaftMessage.AskVote(
            term,
            log.lastIndex(),
            log.lastTerm(),
            next == Phase.TRIAL,
            invited,
            replica.writtenOff());
    for (Seat seat : log.membership().seats()) {
      if (seat.id() != replica.id()) {
        replica.links.send(seat.address(), ask);
      }
    }
    count();
  }

  private void count() {
    Membership membership = replica.log.membership();
    if (phase == Phase.IDLE || !mayStand() || !ballot.isWon(membership, replica.writtenOff())) {
      return;
    }
    if (phase == Phase.TRIAL) {
      replica.writeOff(ballot.passedOver(membership));
      stand(false);
    } else {
      phase = Phase.IDLE;
      candidacy = null;
      failures = 0;
      replica.lead(
          env.nanos() - stoodAtNanos,
          ballot.electors(membership, replica.writtenOff()),
          ballot.isWonBySure(membership));
    }
  }

  /** Waits longer after each lost election, in case disks or links are slower than the wait. */
  private void retryLater() {
    long base = RETRY_NANOS << Math.min(failures, MAX_BACKOFF_DOUBLINGS);
    standIn(base + env.random().nextLong(base) + replica.storage.syncNanos());
  }

  private long stagger(int leader) {
    long ahead = 0;
    for (Seat seat : replica.log.membership().seats()) {
      ahead += seat.voter() && seat.id() != leader && seat.id() < replica.id() ? 1 : 0;
    }
    return ahead * STAGGER_NANOS;
  }
}
