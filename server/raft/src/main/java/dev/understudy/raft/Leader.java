package dev.understudy.raft;

import dev.understudy.env.Environment;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One term of leadership: appends, commits, and gives way when it cannot do either. */
final class Leader {
  private static final int QUORUM_TICKS = 12;

  private static final long STANDSTILL_TICKS = 3_000_000_000L / RaftReplica.TICK_NANOS;

  /** It ends too, since those that this leader never heard may hear each other. */
  private static final int IRREPLACEABLE_TICKS = 96;

  /** Less than the time after which nodes first complain of a cut. */
  private static final int HEARD_TICKS = 3;

  private static final int HANDOVER_TICKS = 15;

  /** With a stopped disk, how long it leads on although too few of the others work. */
  private static final int STOPPED_TICKS = 30;

  /** Disks that have all turned slow differ by less. */
  private static final int OUTDONE_TICKS = 10;

  private final RaftReplica replica;
  private final RaftLog log;
  private final Map<Integer, EntryStream> feeds = new TreeMap<>();
  private final long firstIndex;
  private final long quorumTicks;
  private final boolean electedByEveryone;
  private @Nullable EntryStream successor;
  private int handoverTicks;
  private int stoppedTicks;
  private long standstillTicks;
  private long standstillIndex;
  private int outrunTicks;
  private boolean successorInvited;
  private boolean pumpDue;
  private boolean closed;

  /**
   * Opens the term.
   *
   * @param electionNanos tells how slow the links are, and the first answers may be as slow
   * @param electors see {@link Ballot#electors}
   * @param doubt a command without which nothing of this term may commit, and so confirm anyone
   */
  Leader(
      RaftReplica replica,
      long electionNanos,
      List<Envelope.Sender> electors,
      byte @Nullable [] doubt) {
    this.electedByEveryone = !electors.isEmpty();
    this.replica = replica;
    this.log = replica.log;

    this.quorumTicks =
        QUORUM_TICKS + Math.min(electionNanos / RaftReplica.TICK_NANOS, QUORUM_TICKS);
    matchFeedsToSeats();
    // No limit applies to these entries, since a full backlog can commit only behind them.
    append(new LogEntry(replica.term(), LogEntry.Kind.TERM_START, new byte[0]));
    if (doubt != null) {
      LogEntry.cut(replica.term(), doubt, replica.limits.pieceBytes()).forEach(this::append);
    }
    if (!replica.counts()) {
      reincarnate(ownSeat());
    }
    for (Envelope.Sender elector : electors) {
      EntryStream feed = feeds.get(elector.id());
      if (feed != null && elector.holds(feed.seat())) {
        feed.setElector(elector);
        nameIfDoubted(feed);
      }
    }
    this.firstIndex = log.lastIndex();
  }

  long firstIndex() {
    return firstIndex;
  }

  Collection<EntryStream> feeds() {
    return feeds.values();
  }

  boolean isHandingOver() {
    return successor != null;
  }

  boolean hearsMajority() {
    long ticks = replica.flakyLinks.stretch(HEARD_TICKS);
    return log.membership()
        .isMajority(
            seat -> {
              EntryStream feed = feeds.get(seat.id());
              return feed == null || feed.wasHeardWithin(ticks);
            });
  }

  boolean isReachable(int id) {
    EntryStream feed = feeds.get(id);
    return feed == null ? id == replica.id() : feed.isResponsive();
  }

  boolean isWorking(Seat seat) {
    EntryStream feed = feeds.get(seat.id());
    return feed == null ? replica.storage.isHealthy() : feed.isWorking();
  }

  long propose(byte[] command) {
    long backlog = log.weightBetween(log.commitIndex(), log.lastIndex());
    if (isHandingOver() || backlog >= replica.limits.uncommittedBytes()) {
      return Raft.REFUSED;
    }
    LogEntry.cut(replica.term(), command, replica.limits.pieceBytes()).forEach(this::append);
    return log.lastIndex();
  }

  /** One change at a time, and none before this term has committed: only then do quorums meet. */
  boolean mayChangeMembership() {
    return !isHandingOver() && log.commitIndex() >= Math.max(firstIndex, log.membershipIndex());
  }

  void changeMembership(Membership next, String what) {
    replica.env.log(Environment.Level.INFO, what);
    append(next.toEntry(replica.term()));
    matchFeedsToSeats();
  }

  boolean handOver(int id) {
    EntryStream best = null;
    for (EntryStream feed : feeds.values()) {
      if ((id == Raft.ANY || id == feed.seat().id())
          && feed.seat().voter()
          && feed.isWorking()
          && (best == null || feed.matchIndex() > best.matchIndex())) {
        best = feed;
      }
    }
    if (best != null && successor == null) {
      successor = best;
      handoverTicks = 0;
      successorInvited = false;
      inviteSuccessor();
    }
    return best != null;
  }

  void onAppended(Envelope.Sender from, RaftMessage.Appended appended) {
    EntryStream feed = feeds.get(from.id());
    if (feed != null && feed.accepts(from)) {
      feed.onAppended(appended);
      if (!isHandingOver()) {
        nameIfDoubted(feed);
      }
      advanceCommit();
      inviteSuccessor();
    }
  }

  void onInstalled(Envelope.Sender from, RaftMessage.Installed installed) {
    EntryStream feed = feeds.get(from.id());
    if (feed != null && feed.accepts(from)) {
      feed.onInstalled(installed);
    }
  }

  void tick() {
    feeds.values().forEach(EntryStream::tick);
    boolean standsStill = log.commitIndex() == standstillIndex && standstillIndex < log.lastIndex();
    standstillTicks = standsStill ? standstillTicks + 1 : 0;
    standstillIndex = log.commitIndex();
    Membership membership = log.membership();
    boolean replaceable = membership.isMajority(this::couldElectAnother);
    if (!membership.isMajority(seat -> isInTouch(seat, replaceable))) {
      replica.flakyLinks.onSilenceGivenUpOn();
      replica.stepDown("a majority of the managers has stopped answering, or has been rebooted");
      return;
    }
    if (log.commitIndex() < firstIndex
        && electedByEveryone
        && !isEveryElector(feed -> feed.unwritableTicks() <= IRREPLACEABLE_TICKS)) {
      replica.stepDown("a manager that elected it has stopped before the term began");
      return;
    }
    stoppedTicks = replica.storage.isHealthy() ? 0 : stoppedTicks + 1;
    outrunTicks = log.commitIndex() > replica.storage.durableIndex() ? outrunTicks + 1 : 0;
    if (successor != null && ++handoverTicks > HANDOVER_TICKS) {
      successor = null;
      if (!replica.storage.isHealthy()) {
        replica.stepDown("its disk has stopped");
      }
    } else if (stoppedTicks > (isOutdone(membership) ? 0 : STOPPED_TICKS)) {
      // A successor may reach managers that this one does not.
      replica.env.reached("raft: leader's disk stopped");
      handOver(Raft.ANY);
    }
  }

  boolean isUnableToCommit() {
    return standstillTicks > STANDSTILL_TICKS && log.commitIndex() == standstillIndex;
  }

  /**
   * The leader's own disk is just one vote, so a slow one delays nothing. Whoever counts towards a
   * commit holds the membership that makes it a voter, so it knows to defend that commit.
   */
  void advanceCommit() {
    long best = log.commitIndex();
    // One that missed the opening could make a majority with a process whose copy it names.
    if (best < firstIndex
        && replica.storage.durableIndex() >= firstIndex
        && isEveryElector(feed -> feed.matchIndex() >= firstIndex)) {
      best = firstIndex;
    }
    for (Seat seat : log.membership().seats()) {
      long index = durableAt(seat);
      if (index > best
          && index >= Math.max(firstIndex, log.membershipIndex())
          && log.membership().isMajority(voter -> durableAt(voter) >= index)) {
        best = index;
      }
    }
    replica.commitThrough(best);
    feeds.values().forEach(EntryStream::confirmIfDue);
    if (Math.min(best, replica.storage.durableIndex()) >= firstIndex) {
      replica.trust.onConfirmed(ownSeat().incarnation());
    }
  }

  void close() {
    closed = true;
    feeds.values().forEach(EntryStream::close);
  }

  /** The others say that they work until their own first slow write has taken too long. */
  private boolean isOutdone(Membership membership) {
    return membership.isMajority(this::isWorking)
        && Math.max(outrunTicks, stoppedTicks) > OUTDONE_TICKS;
  }

  private boolean couldElectAnother(Seat seat) {
    EntryStream feed = feeds.get(seat.id());
    return feed != null && feed.wasHeardWithin(2 * replica.flakyLinks.stretch(quorumTicks));
  }

  /**
   * Where the others could elect nobody, stepping down for a silence only adds an election to it.
   */
  private boolean isInTouch(Seat seat, boolean replaceable) {
    EntryStream feed = feeds.get(seat.id());
    if (feed == null) {
      return replica.counts() || electedByEveryone;
    }
    boolean waits = !replaceable && !feed.isKnownNotToCount();
    return feed.uncountedTicks()
        <= (waits ? IRREPLACEABLE_TICKS : replica.flakyLinks.stretch(quorumTicks));
  }

  private long durableAt(Seat seat) {
    EntryStream feed = feeds.get(seat.id());
    if (feed != null) {
      return feed.countedIndex();
    }
    return replica.counts() ? replica.storage.durableIndex() : 0;
  }

  private boolean isEveryElector(Predicate<EntryStream> test) {
    return electedByEveryone
        && feeds.values().stream()
            .filter(EntryStream::hasVoted)
            .allMatch(feed -> feed.isElector() && test.test(feed));
  }

  private Seat ownSeat() {
    return Objects.requireNonNull(log.membership().seat(replica.id()));
  }

  private void nameIfDoubted(EntryStream feed) {
    if (feed.needsConfirmingEntry()) {
      reincarnate(feed.seat());
      feed.setConfirmingIndex(log.lastIndex());
    }
  }

  /**
   * Nobody counts for the seat until this has committed, so quorums only shrink, and it need not
   * wait for another change.
   */
  private void reincarnate(Seat seat) {
    append(
        log.membership()
            .with(seat.givenTo(RaftRecovery.newId(replica.env)))
            .toEntry(replica.term()));
    matchFeedsToSeats();
  }

  private void inviteSuccessor() {
    if (successor != null && !successorInvited && successor.matchIndex() == log.lastIndex()) {
      successorInvited = true;
      replica.links.send(successor.seat().address(), new RaftMessage.TakeOver(replica.term()));
    }
  }

  private void append(LogEntry entry) {
    replica.storage.append(entry);
    if (!pumpDue) {
      pumpDue = true;
      replica.env.atEndOfTurn(this::pump);
    }
  }

  private void pump() {
    pumpDue = false;
    if (!closed) {
      feeds.values().forEach(EntryStream::pump);
    }
  }

  /**
   * A removed manager is not sent its own removal. If it held that entry and the leader died, it
   * could refuse its vote to a voter that still needs it.
   */
  private void matchFeedsToSeats() {
    for (EntryStream feed : List.copyOf(feeds.values())) {
      Seat seat = log.membership().seat(feed.seat().id());
      if (seat != null && seat.disk() == feed.seat().disk()) {
        feed.setSeat(seat);
      } else {
        feed.close();
        feeds.remove(feed.seat().id());
      }
    }
    for (Seat seat : log.membership().seats()) {
      if (seat.id() != replica.id()) {
        feeds.computeIfAbsent(seat.id(), id -> new EntryStream(replica, seat, log.lastIndex()));
      }
    }
  }
}
