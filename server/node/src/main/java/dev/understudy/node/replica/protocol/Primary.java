package dev.understudy.node.replica.protocol;

import dev.understudy.env.Environment;
import dev.understudy.log.PartitionLog;
import dev.understudy.node.link.Link;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.node.replica.health.CommitWait;
import dev.understudy.node.replica.health.StoppedPrimaryHandover;
import dev.understudy.node.replica.health.StoppedReplicas;
import dev.understudy.node.replica.health.WorkMeter;
import dev.understudy.node.replica.membership.FailoverBacklog;
import dev.understudy.node.replica.membership.Proposer;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Invariant;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Proposal.Kind;
import dev.understudy.protocol.Standing;
import dev.understudy.protocol.report.ReportMessage.Fetching;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.Stop;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One term of a partition on this node: it takes over, then orders and commits entries. */
public final class Primary implements ReplicaRole {
  private enum Phase {
    /** Fencing the others and completing the log. */
    FENCING,
    /** Logging and replicating, but nothing of this term is committed yet. */
    LEADING,
    SERVING,
    /** Stopped for good, and waiting for the managers to start another term. */
    RELEASED,
    /** Stopped for good, and waiting for the managers to regroup its partitions. */
    ENDED,
    /** Unable to complete the log, and waiting likewise. */
    YIELDED,
    RESIGNED
  }

  public final Replica replica;
  public final long term;
  public final Followers followers;
  public final LaggingBackups lagging = new LaggingBackups(this);
  public final PrimaryPartitions partitions;
  public final CommitWait commitWait;
  public final CopyWait copyWait;
  public final StoppedPrimaryHandover stoppedPrimaryHandover;
  public final LeaseGrace grace;
  public final ReadRight readRight;
  public final WorkMeter.Sum work = new WorkMeter.Sum();
  public final SyncTimes syncs = new SyncTimes();
  private final Proposer proposer;
  private final NodeParts parts;
  private final long previousTerm;
  private @Nullable Takeover takeover;
  private @Nullable UnreadFetch unreadFetch;
  private Phase phase = Phase.FENCING;

  /** The subjects of the proposal that ends the term. */
  private List<Member> parting = List.of();

  // Kept from the configuration, as every ack would otherwise walk its lists.
  private boolean allowedToCommit;
  private List<Member> members = List.of();
  public int memberCount;

  /** Restored managers would trust a member that has left, unless this disk shows them wrong. */
  private boolean isDropUnsynced;

  private boolean hasItsMembers;
  private boolean nothingToPropose;

  /** Whether the last {@link #advance} left nothing to do until every follower acks more. */
  private boolean awaitsOnlyAcks;

  /** Whether it will advance at the end of this turn. */
  private boolean isCommitDue;

  /** Until then, a write need not fetch the state into the processor's cache to ask about it. */
  private boolean hasHeardOfAFullLog;

  private boolean hasToldOfAFullLog;

  private long firstIndex = Long.MAX_VALUE;

  /** Entries beyond it wait for their turn among the {@link FailoverBacklog}. */
  public long commitLimit = Long.MAX_VALUE;

  /** Whether this partition is in the node's list of those that need ticks. */
  boolean watched;

  /** False if all that it was listed for has ended since, which spares the tick a visit. */
  boolean needsTick;

  /** Requests since the node last reported its load. */
  public int recentRequests;

  /**
   * Starts fencing.
   *
   * @param previousTerm the term that this node last followed as a member, or 0. No term since can
   *     have served, as it would have needed this node's acks.
   */
  Primary(Replica replica, long previousTerm) {
    this.previousTerm = previousTerm;
    this.replica = replica;
    this.parts = replica.node.parts;
    this.term = replica.config().term();
    replica.node.primaries++;
    followers = new Followers(this);
    partitions = replica.node.owner.lead(this);
    commitWait = new CommitWait(this);
    copyWait = new CopyWait(this);
    stoppedPrimaryHandover = new StoppedPrimaryHandover(this);
    proposer = new Proposer(this);
    readRight = new ReadRight(this);
    grace = new LeaseGrace(parts.env(), this::advance);
    takeover = new Takeover(this);
    if (replica.config().released()) {
      grace.endBy(0);
    } else if (replica.isMember()) {
      grace.endBy(replica.graceEndNanos());
      grace.endWith(replica.settledPrimaryOf(previousTerm), replica.node.links);
    }
    replica.announce(Activity.FENCING);
    commitWait.onReconfigured();
  }

  void listParts(List<Object> found) {
    Collections.addAll(found, commitWait, stoppedPrimaryHandover, grace, readRight, proposer, work);
    partitions.listParts(found);
  }

  /** Whether the log is complete and new writes are logged. */
  public boolean isLeading() {
    return phase == Phase.LEADING || phase == Phase.SERVING;
  }

  /** Whether it has yet to learn from others where the log ends (rule 4). */
  boolean needsEvidence() {
    return phase == Phase.FENCING && replica.standing() != Standing.SURE;
  }

  /** Null unless its takeover has just been given entries. */
  @Nullable Fetching fetching() {
    return phase == Phase.FENCING && takeover != null ? takeover.fetching() : null;
  }

  public boolean isServing() {
    return phase == Phase.SERVING;
  }

  /** Whether a call or an entry waits for something, or the term has yet to commit. */
  public boolean isAwaited() {
    return !isServing()
        || partitions.hasWrites()
        || partitions.hasWaitingReads()
        || replica.commitIndex() < replica.log.lastIndex();
  }

  /** Whether nothing is known to keep a new write from committing. */
  public boolean canCommit() {
    return isServing() && allowedToCommit && followers.areRequiredWell();
  }

  public boolean isAllowedToCommit() {
    return allowedToCommit;
  }

  /** The index of the entry that opens this term. */
  public long firstIndex() {
    return firstIndex;
  }

  /** Whether the log is complete, and all in it beyond the commit point are terms' openings. */
  private boolean knowsEveryOutcome() {
    if (!isLeading()) {
      return false;
    }
    PartitionLog log = replica.log;
    for (long index = log.lastIndex(); index > replica.commitIndex(); index--) {
      if (index <= log.baseIndex() || log.termAt(index) == log.termAt(index - 1)) {
        return false;
      }
    }
    return true;
  }

  /** The same, and no recovery can be undone by another, as its history has a floor. */
  public boolean isHistorySettled() {
    Config config = replica.config();
    return knowsEveryOutcome() && config.evidence().floor().term() >= config.forcedAt();
  }

  /** The life that is proposed would become sure, though this one had acknowledged in its place. */
  boolean proposesAnotherThan(Member life) {
    Member proposed = proposer.proposedOn(life.node());
    return proposed != null && !proposed.equals(life);
  }

  /** Whether its log has unread entries that a follower may yet give. */
  public boolean awaitsUnreadEntries() {
    return replica.log.unreadIndex() != 0 && (unreadFetch == null || !unreadFetch.isInVain());
  }

  public boolean canTakeWrites() {
    return !replica.node.saturated
        && !followers.anySaturated()
        && !wouldFillALog()
        && !replica.log.hasNoRoomToKeepMore();
  }

  /** A damaged state may never give the copy that would let a follower trim its log. */
  private boolean wouldFillALog() {
    if (!hasHeardOfAFullLog) {
      return false;
    }
    Stop stop = StoppedReplicas.of(replica);
    boolean would = stop != null && stop.lasts() && followers.anyLogIsFull();
    if (would && !hasToldOfAFullLog) {
      parts
          .env()
          .log(
              Environment.Level.WARN,
              "partition %d takes no writes: its damaged state gives no copy, and a replica that"
                      .formatted(replica.partition)
                  + " waits for one has a full log. Start a node that held the partition");
    }
    hasToldOfAFullLog = would;
    return would;
  }

  /** Logs entries here and sends them to the followers, without waiting for earlier ones. */
  public void append(Entries entries) {
    replica.log.append(entries);
    followers.onAppended(entries);
  }

  void onConfigured() {
    Config config = replica.config();
    proposer.onConfigured();
    replica.state.awaitPeer();
    if (!allowedToCommit && config.allowsCommits()) {
      commitWait.onMoved();
    }
    allowedToCommit = config.allowsCommits();
    noteLeavers(config);
    members = config.members();
    memberCount = members.size();
    hasItsMembers =
        allowedToCommit
            && config.members().contains(replica.node.self)
            && config.filling().stream().allMatch(NodeIds::isLogKeeper)
            && config.dismissed().isEmpty();
    nothingToPropose = hasItsMembers && config.evidence().vouchers().isEmpty();
    followers.configure(config, needsEvidence());
    copyWait.onConfigured();
    if (isLeading()) {
      followers.forEach(Follower::align);
    }
    watch();
    advance();
  }

  private void noteLeavers(Config config) {
    int staying = 0;
    boolean failed = false;
    for (Member member : members) {
      if (config.member(member.node()) != null) {
        staying++;
      } else {
        failed |= replica.node.links.complainsOf(member.node());
        syncs.onLeft(member.node(), replica.log.lastIndex(), parts.clock().turnNanos());
      }
    }
    // A member joins only after the configuration that names it as a learner has been synced.
    isDropUnsynced |= staying < members.size() && staying == config.members().size();
    if (failed && replica.commitIndex() < replica.log.lastIndex()) {
      commitWait.onMoved();
      commitWait.onReconfigured();
      replica.node.failoverBacklog.addCommits(this);
    }
  }

  void onMessage(Link link, PeerMessage.ToPrimary message) {
    Follower follower = followers.on(link);
    if (follower == null || !follower.holds(message.ticket())) {
      return;
    }
    if (message instanceof PeerMessage.Ack ack) {
      boolean isRoutine = awaitsOnlyAcks && ack.fitness() == follower.fitness();
      follower.onAck(ack);
      if (follower.isRequired()) {
        onSynced(follower.member, ack.index());
      }
      if (isRoutine) {
        if (followers.ackedByAll() > replica.commitIndex() && !isCommitDue) {
          isCommitDue = true;
          replica.node.appends.addCommit(this);
        }
        return;
      } else if (ack.fitness() == PeerMessage.Fitness.WHOLE) {
        replica.state.awaitPeer();
      }
      hasHeardOfAFullLog |= ack.fitness() == PeerMessage.Fitness.LOG_FULL;
    } else if (message instanceof PeerMessage.Opened opened) {
      replica.state.awaitPeer();
      follower.onOpened(opened);
      tellOfEarlierEntries(follower);
      if (follower.role == Follower.Role.MEMBER && opened.standing() != Standing.LOST) {
        grace.endBy(parts.env().nanos() + opened.graceNanos());
      }
      if (isLeading()) {
        follower.align();
      }
    } else if (message instanceof PeerMessage.Lacks question) {
      follower.onLacks(question);
      return;
    } else if (message instanceof PeerMessage.Fetched fetched) {
      if (takeover != null && phase == Phase.FENCING) {
        takeover.onFetched(follower, fetched.entries());
      } else if (unreadFetch != null) {
        unreadFetch.onFetched(follower, fetched.entries());
      }
    } else {
      onDetached(follower);
    }
    advance();
  }

  /** The stand-ins before a new log keeper may lose their disks, or be removed (rule 7). */
  private void tellOfEarlierEntries(Follower follower) {
    if (!follower.member.isLogKeeper()
        || follower.role != Follower.Role.LEARNER
        || parts.switchboard().level() < Levels.FOURTH) {
      return;
    }
    Config config = replica.config();
    // The first entry only opens a term.
    long index = Math.max(1, replica.firstBaseOfStandIns());
    if ((!config.filling().isEmpty() || config.formers().stream().anyMatch(Member::isLogKeeper))
        && index >= replica.log.baseIndex()
        && index < replica.commitIndex()) {
      follower.link.send(
          new PeerMessage.KeepAfter(replica.partition, index, replica.log.termAt(index)));
    }
  }

  /** A follower is gone for now. A later tick, or a new connection, opens it again. */
  public void onDetached(Follower follower) {
    follower.detach();
    if (takeover != null) {
      takeover.onDetached(follower);
    }
    if (unreadFetch != null) {
      unreadFetch.onDetached(follower);
    }
    proposer.onDetached(follower);
    watch();
  }

  /** Takes every step that has become possible. */
  public void advance() {
    if (phase == Phase.FENCING) {
      takeOver();
    }
    if (isLeading()) {
      commit();
      if (phase == Phase.SERVING && replica.config().successor() != NodeIds.NONE) {
        release(replica.config().member(replica.config().successor()));
      } else if (!isSettled() && !mayRaiseFloorLater()) {
        proposer.considerMembers();
      }
      partitions.serveReads();
    }
    if (phase == Phase.RELEASED) {
      proposer.insist(Kind.RELEASE, parting);
    } else if (phase == Phase.ENDED) {
      proposer.insistOnTheEnd();
    } else if (phase == Phase.YIELDED && !replica.isDamageUnheard()) {
      // Otherwise the managers could appoint a successor that still counts on this log.
      proposer.insist(Kind.YIELD, parting);
    }
    awaitsOnlyAcks = isSettled() && followers.ackedByAll() <= replica.commitIndex();
  }

  void onCommitDue() {
    isCommitDue = false;
    advance();
  }

  /**
   * Whether only vouchers are left to see to, while other partitions have yet to change, or while
   * commits wait for the latest configuration to be synced, and so would for the next one too.
   */
  private boolean mayRaiseFloorLater() {
    return hasItsMembers
        && followers.areSettled()
        && (isDropUnsynced || !replica.node.pushedConfigs.isEmpty());
  }

  private boolean isSettled() {
    return phase == Phase.SERVING
        && nothingToPropose
        && followers.areSettled()
        && proposer.hasNothingToReport();
  }

  private void takeOver() {
    Takeover.Outcome outcome = Objects.requireNonNull(takeover).advance();
    if (outcome instanceof Takeover.Outcome.Stuck stuck) {
      parting = stuck.unheard();
      phase = Phase.YIELDED;
    } else if (outcome instanceof Takeover.Outcome.Complete complete) {
      openTerm(complete.evidence());
    }
  }

  /** Whether the later term may have begun without all that was committed in the earlier. */
  public boolean hasDoubtBetween(long earlierTerm, long laterTerm) {
    return (earlierTerm < laterTerm && earlierTerm < replica.config().forcedAt())
        || proposer.openings().mayLieBetween(earlierTerm, laterTerm);
  }

  private void openTerm(Standing evidence) {
    Config config = replica.config();
    Invariant.TERM_CONTAINS_FLOOR.require(config.isFloorMetBy(replica.log.summary()), config);
    replica.onLogCompleted();
    followers.releaseFormers();
    takeover = null;
    phase = Phase.LEADING;
    commitWait.onTermOpened();
    replica.announce(Activity.LEADING);
    followers.forEach(Follower::presumeSameLog);
    firstIndex = replica.log.lastIndex() + 1;
    append(
        Entries.of(
            Entry.opening(
                term, firstIndex, parts.clock().wallMillis(), parts.state().idWindowMillis())));
    // The record of a clean stop is a proof, but an image of everything carries it too.
    boolean restarted = replica.isMember() && !config.members().contains(replica.node.self);
    if (evidence == Standing.DOUBTED || restarted) {
      proposer.reportOpening(evidence);
    }
    followers.forEach(Follower::align);
    partitions.onLeading();
    if (partitions.hasWaitingReads()) {
      commitWait.noteCaller();
    }
  }

  /** Commits what this node and every required follower has synced (P1). */
  private void commit() {
    if (replica.config().solo() == Config.Solo.OFFERED) {
      // The first seal takes several syncs, which can pass while the managers decide.
      replica.log.sealedIndex();
    }
    // No other log would show that this one's last batch was damaged, and not torn.
    long ownIndex =
        replica.config().alone() ? replica.log.sealedIndex() : replica.log.durableIndex();
    long index = Math.min(Math.min(ownIndex, commitLimit), followers.ackedByAll());
    isDropUnsynced = isDropUnsynced && !replica.log.isNoteDurable();
    // An entry of an earlier term is safe only under one of this term.
    if (index < firstIndex
        || index <= replica.commitIndex()
        || !allowedToCommit
        || isDropUnsynced) {
      return;
    }
    Invariant.COMMIT_ON_TWO_MACHINES.require(
        followers.includeAnotherMachine() || replica.config().alone(), replica.config());
    if (!grace.isOver()) {
      // The grace only keeps results from being seen. No caller waits here for an earlier term's
      // entry, so every replica can apply those meanwhile: after a restart, that is its replay.
      replica.commit(firstIndex - 1);
      followers.onCommitted();
      return;
    }
    if (phase == Phase.LEADING) {
      phase = Phase.SERVING;
      replica.announce(Activity.SERVING);
    }
    parts.observer().onCommitted(replica.config(), index, term);
    commitWait.onCommit(index);
    replica.commitNew(index);
    followers.onCommitted();

    needsTick &= partitions.hasWrites() || replica.state.stop() != null || waitsForSomething();
  }

  /** A deposed primary that is still in touch spares its successor the wait. */
  public void onResigned(long resignedTerm) {
    if (resignedTerm == previousTerm && !grace.isOver()) {
      parts.env().reached("a resignation ends the grace early");
      grace.endBy(0);
      advance();
    }
  }

  /** A planned handover: stops first, so that the successor need not wait. */
  public void release(@Nullable Member successor) {
    parting = successor == null ? List.of() : List.of(successor);
    phase = Phase.RELEASED;
    replica.announce(Activity.RELEASED);
  }

  /** Stops for a regrouping, which may end the log at the commit point. */
  public void end() {
    phase = Phase.ENDED;
    replica.announce(Activity.RELEASED);
    watch();
    advance();
  }

  /** Has it visited at each tick, until nothing waits. */
  public void watch() {
    replica.node.waiting.add(this);
  }

  void serveReads() {
    partitions.serveReads();
  }

  /** Retries what is stuck. Returns whether anything still waits, so that more ticks are needed. */
  boolean onTick(long nowNanos) {
    if (phase == Phase.RESIGNED) {
      return false;
    }
    for (Follower follower : followers) {
      follower.open();
      follower.resumeCatchUp();
    }
    advance();
    if (isLeading()) {
      partitions.runWaiting();
      proposer.considerLag();
      proposer.considerDrops();
      proposer.considerALogKeeper(nowNanos);
      partitions.lookForStrandedCalls(nowNanos);
      if (copyWait.isNearlyOver()) {
        followers.hurryAStandIn();
      }
      if (replica.log.unreadIndex() != 0) {
        unreadFetch = unreadFetch == null ? new UnreadFetch(this) : unreadFetch;
        unreadFetch.onTick(nowNanos);
      } else {
        unreadFetch = null;
      }
    }
    partitions.onTick(nowNanos);
    commitWait.endIfOver();
    if (replica.state.appliedIndex() < replica.commitIndex()) {
      replica.node.disk.probe(nowNanos);
    }
    return stoppedPrimaryHandover.advance() || waitsForSomething();
  }

  private boolean waitsForSomething() {
    return replica.state.appliedIndex() < replica.commitIndex()
        || replica.config().successor() != NodeIds.NONE
        || !isSettled()
        || partitions.hasWaitingReads()
        || partitions.awaitsTheTime()
        || replica.commitIndex() < replica.log.lastIndex()
        || replica.log.unreadIndex() != 0;
  }

  @Override
  public void onDurable() {
    onSynced(replica.node.self, replica.log.durableIndex());
    if (!awaitsOnlyAcks) {
      advance();
    }
  }

  private void onSynced(Member by, long index) {
    syncs.onSynced(by.node(), index, replica.commitIndex(), parts.clock().turnNanos());
  }

  void resign() {
    commitWait.onResigning();
    phase = Phase.RESIGNED;
    replica.node.primaries--;
    replica.node.work.onResigned(this);
    // The successor hears first, so that it is ready for the clients that are sent to it.
    replica.onResigned(grace.isOver() ? term : 0);
    followers.forEach(Follower::detach);
    followers.releaseFormers();
    partitions.abandon();
  }
}
