package dev.understudy.node.replica.protocol;

import dev.understudy.log.PartitionLog;
import dev.understudy.node.link.Link;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.node.link.PeerMessage.Alignment;
import dev.understudy.node.link.PeerMessage.Fitness;
import dev.understudy.node.link.PeerMessage.Opened;
import dev.understudy.node.replica.health.CongestionLimit;
import dev.understudy.node.replica.protocol.Alignments.Choice;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A primary's side of its attachment to one other replica: how far it is, and what to send it. */
public final class Follower {
  /** A learner that falls this far behind is fed in batches, so that it holds up nobody. */
  private static final long MAX_UNACKED_BYTES = 16 << 20;

  private static final long MAX_BACKLOG_BYTES = 8 << 20;

  /** How long a learner gets to fetch what it has missed, before it may have to do without. */
  private static final long CATCH_UP_NANOS = 3_000_000_000L;

  /** How long a third copy may go uncounted, so that writes need not wait for a busy node. */
  private static final long CROWDED_NANOS = 15_000_000_000L;

  /** What the configuration makes of the replica. */
  public enum Role {
    MEMBER,
    LEARNER,
    /** It is fenced for a takeover, and gets no entries. */
    FORMER
  }

  private enum Stage {
    DETACHED,
    OPENING,
    /** It is fenced and grants leases, but gets no entries. */
    OPENED,
    /** Its log cannot be made to follow this one, in its present role. */
    UNUSABLE,
    CATCHING_UP,
    LIVE
  }

  public final Link link;
  public Member member;
  public Role role;

  /** Whether a learner is being proposed, so that its acks and lease are needed (rule 6). */
  public boolean candidate;

  /** Whether it is a learner that has been fed without a break since it was a member. */
  public boolean isLeftOut;

  /**
   * Null unless it may be left out. A partition that has a log to itself leaves nobody out, as a
   * node may have too many to reconfigure.
   */
  final @Nullable AckTimer ackTimer;

  public final Primary primary;
  private final Replica replica;
  private final PartitionLog log;
  private final CongestionLimit congestion = new CongestionLimit();
  private Stage stage = Stage.DETACHED;
  private long ticket;
  private boolean openedForEvidence;
  private @Nullable Opened opened;
  private long nextIndex;

  /** Where its log is taken to end, while entries go ahead of its answer to the fence. */
  private @Nullable EntryId presumedEnd;

  private long ackedIndex = -1;

  /** An estimate, which takes the entries that were sent to be of one size. */
  private long unackedBytes;

  private Fitness fitness = Fitness.DAMAGED;
  private boolean behindCommits;
  private long liveAtIndex;
  private long sentCommitIndex;
  private boolean commitNoticeDue;
  private long alignedAt;

  /** Whether it is to go on from the commit point, and has yet to acknowledge that. */
  private boolean skipsBacklog;

  /** Set while it is catching up. */
  private CatchUps.@Nullable Feed catchUp;

  private CatchUps.@Nullable GapSource backfill;
  private long progressAt;
  private long progressNanos;

  Follower(Primary primary, Member member, Role role) {
    this.primary = primary;
    this.replica = primary.replica;
    this.log = replica.log;
    this.link = replica.node.links.to(member.node());
    this.member = member;
    this.role = role;
    ackTimer =
        replica.config().stream() == null || !replica.node.parts.timing().leavesOut()
            ? null
            : new AckTimer(link.lateness, replica.node.parts.clock());
    if (role == Role.FORMER) {
      link.retain();
    }
    noteProgress();
  }

  /** Ends it for good. */
  void close() {
    detach();
    if (role == Role.FORMER) {
      link.release();
    }
  }

  public boolean isOnAnotherMachine() {
    return NodeIds.machine(member.node()) != NodeIds.machine(replica.node.self.node());
  }

  /** Whether it is on another machine, and could come to hold the state. */
  public boolean isAnotherNode() {
    return isOnAnotherMachine() && !member.isLogKeeper();
  }

  /** Whether commits need its acks, and reads its lease. */
  public boolean isRequired() {
    return role == Role.MEMBER || candidate;
  }

  /** Whether commits wait for it, or for some learner to stand in. */
  public boolean isAwaited() {
    return isRequired() || primary.followers.isShortOfAMachine();
  }

  public boolean holdsCallsUp() {
    return isAwaited() && primary.isAwaited();
  }

  /** Whether the link's grants cover the partition (L3). */
  boolean isFenced() {
    return stage != Stage.DETACHED && stage != Stage.OPENING;
  }

  public boolean isUnusable() {
    return stage == Stage.UNUSABLE;
  }

  /** Whether its log was last seen to lack committed entries. */
  public boolean lacksCommits() {
    return isUnusable() || behindCommits;
  }

  public boolean isLive() {
    return stage == Stage.LIVE;
  }

  /** Whether it has caught up, and gets each new entry as it comes. */
  public boolean keepsUp() {
    return stage == Stage.LIVE && ackedIndex >= liveAtIndex;
  }

  /** Whether its node has other partitions to catch up on, or to join first. */
  public boolean isBusyElsewhere() {
    CatchUps catchUps = replica.node.catchUps;
    return (isPatient() && (catchUps.isCrowded(this) || link.isBackedUp()))
        || !catchUps.isTurnToJoin(this);
  }

  private boolean isPatient() {
    return replica.node.parts.clock().awakeNanos() - alignedAt < CROWDED_NANOS;
  }

  /** Whether it should leave a full link to the entries that callers wait for. */
  private boolean givesWay() {
    return !isAwaited() && link.isBackedUp() && isPatient();
  }

  /** Asks for its next batch, once it has all that it was sent. */
  void resumeCatchUp() {
    if (catchUp != null && ackedIndex == nextIndex - 1 && !givesWay()) {
      catchUp.queue();
    }
  }

  /** Whether it follows, or is about to, and no long backlog keeps it from standing in. */
  boolean isNearlyReady() {
    return skipsBacklog || (isFenced() && !isUnusable() && !isFarBehind());
  }

  /** Whether it has been catching up for a while, and committed entries are still to be sent. */
  boolean isFarBehind() {
    return stage == Stage.CATCHING_UP
        && nextIndex <= replica.commitIndex()
        && replica.node.parts.clock().awakeNanos() - alignedAt >= CATCH_UP_NANOS;
  }

  /** Has a learner shelve its state and log new writes at once, as if this log were trimmed. */
  void skipBacklog() {
    if (!Alignments.mayHoldSecondCopy(this)) {
      replica.node.parts.env().reached("a stand-in skips its backlog");
      skipsBacklog = true;
      primary.onDetached(this);
    }
  }

  /** Starts it anew, if writes have come to wait for it while it is far back. */
  void skipLongBacklog() {
    if (stage == Stage.CATCHING_UP && Alignments.shouldSkip(this, nextIndex)) {
      primary.onDetached(this);
    }
  }

  boolean skipsBacklog() {
    return skipsBacklog;
  }

  /** Moves its next batch ahead of other partitions', if writers have come to wait for it. */
  void hurryIfAwaited() {
    if (catchUp != null) {
      catchUp.hurryIfAwaited();
    }
  }

  /** The first entry that it has not been sent. */
  public long nextIndex() {
    return nextIndex;
  }

  public Fitness fitness() {
    return fitness;
  }

  /** How far it has synced this primary's log, or -1. */
  public long ackedIndex() {
    return ackedIndex;
  }

  long cacheAfterIndex() {
    return catchUp == null ? Long.MAX_VALUE : catchUp.cacheAfterIndex();
  }

  /** What it said when it was fenced. */
  Opened opened() {
    return Objects.requireNonNull(opened);
  }

  /** For how long it has owed an answer, on the awake clock, to what has had time to arrive. */
  public long overdueNanos() {
    boolean queued = catchUp != null && catchUp.isQueued();
    boolean owes = !isFenced() || (primary.isLeading() && ackedIndex < log.lastIndex() && !queued);
    long awake = replica.node.parts.clock().awakeNanos();
    if (!owes) {
      noteProgress();
    } else if (link.stillCarries(progressNanos)) {
      progressAt = awake;
      if (isRequired()) {
        congestion.check(this, awake);
      }
    }
    return awake - progressAt;
  }

  boolean holds(long answeredTicket) {
    return stage != Stage.DETACHED && ticket == answeredTicket;
  }

  /** Asks the replica to follow, if it is not attached and the right disk can be reached. */
  void open() {
    if (stage == Stage.DETACHED
        && link.isUp()
        && link.remote().sameDisk(member)
        && !primary.proposesAnotherThan(link.remote())
        && (role != Role.LEARNER
            || isAwaited()
            || !primary.isServing()
            || replica.node.catchUps.tryOpen(this))) {
      stage = Stage.OPENING;
      ticket = replica.node.nextTicket();
      openedForEvidence = primary.needsEvidence();
      link.send(new PeerMessage.Open(replica.news(), ticket, openedForEvidence));
    }
  }

  void detach() {
    if (ackedIndex >= log.lastIndex()) {
      noteProgress();
    }
    stage = Stage.DETACHED;
    presumedEnd = null;
    opened = null;
    ackedIndex = -1;
    unackedBytes = 0;
    congestion.onDetached();
    stopTiming();
    fitness = Fitness.DAMAGED;
    commitNoticeDue = false;
    replica.node.catchUps.onOpeningEnded(this);
    replica.node.catchUps.onReturnEnded(this);
    endCatchUp();
    if (backfill != null) {
      backfill.close();
      backfill = null;
    }
  }

  void onLacks(PeerMessage.Lacks question) {
    if (backfill == null) {
      backfill = replica.node.catchUps.gapSource(replica, link);
    }
    backfill.onLacks(question);
  }

  void onOpened(Opened answer) {
    if (stage == Stage.OPENING) {
      stage = Stage.OPENED;
      opened = answer;
      replica.node.catchUps.onOpeningEnded(this);
      noteProgress();
    }
  }

  /**
   * Lets entries follow the fence at once, which saves a takeover a round trip and a sync. A
   * member's log nearly always ends where this one does, since the same primary has fed both. If it
   * does not, the member ignores them, and its answer shows that.
   */
  void presumeSameLog() {
    Config config = replica.config();
    if (stage == Stage.OPENING
        && !openedForEvidence
        && role == Role.MEMBER
        && config.evidence().gaps().isEmpty()
        && !config.hasLostWritesOf(log.summary(), log.lastIndex())) {
      presumedEnd = new EntryId(log.termAt(log.lastIndex()), log.lastIndex());
      nextIndex = log.lastIndex() + 1;
      sendAlign(Alignment.IF_SAME, log.lastIndex());
    }
  }

  /** Tells a fenced replica where its log goes on from, once this log is known to be complete. */
  void align() {
    if (stage != Stage.OPENED) {
      return;
    }
    Opened theirs = opened();
    EntryId presumed = presumedEnd;
    presumedEnd = null;
    if (new EntryId(theirs.log().lastTerm(), theirs.log().lastIndex()).equals(presumed)) {
      opened = null;
      behindCommits = false;
      goLive();
      return;
    }
    Choice choice = Alignments.choose(this, theirs);
    if (choice instanceof Choice.Waits) {
      return;
    } else if (choice instanceof Choice.Follows follows) {
      adoptCommitPoint(theirs);
      startAfter(follows.how(), follows.index());
    } else {
      stage = Stage.UNUSABLE;
      if (choice instanceof Choice.Conflicts) {
        sendAlign(Alignment.CONFLICT, log.baseIndex());
      }
    }
    opened = null;
  }

  /**
   * A learner's log may begin at an earlier primary's commit point. It can use no older copy, and
   * nothing may commit here until it has one.
   */
  private void adoptCommitPoint(Opened theirs) {
    long index = Math.min(theirs.commitIndex(), log.summary().commonIndex(theirs.log()));
    if (index > replica.commitIndex() && index < primary.firstIndex()) {
      replica.commit(index);
      primary.followers.onCommitted();
    }
  }

  private void sendAlign(Alignment how, long index) {
    link.send(
        new PeerMessage.Align(replica.partition, how, index, log.termAt(index), log.lastIndex()));
  }

  private void startAfter(Alignment how, long index) {
    sendAlign(how, index);
    if (how == Alignment.CONTINUE) {
      behindCommits = index < replica.commitIndex();
      if (role == Role.LEARNER) {
        replica.node.catchUps.onReturning(this);
      }
    }
    stage = Stage.CATCHING_UP;
    alignedAt = replica.node.parts.clock().awakeNanos();
    nextIndex = index + 1;
    sentCommitIndex = -1;
    noteProgress();
    if (index < log.lastIndex() && givesWay()) {
      catchUp = replica.node.catchUps.feed(this);
    } else if (!sendCachedTail()) {
      catchUp = replica.node.catchUps.feed(this);
      catchUp.queue();
    }
  }

  /** Sends new entries to a follower that has all the earlier ones. */
  void onAppended(Entries entries) {
    if (stage != Stage.LIVE) {
      if (presumedEnd != null) {
        send(entries);
      } else {
        hurryIfAwaited();
      }
      return;
    }
    if (ackedIndex == nextIndex - 1) {
      noteProgress();
    } else if (!isRequired()
        && (unackedBytes > MAX_UNACKED_BYTES
            || link.backlogBytes() > MAX_BACKLOG_BYTES
            || givesWay())) {
      replica.node.parts.env().reached("learner falls behind");
      stopTiming();
      stage = Stage.CATCHING_UP;
      catchUp = replica.node.catchUps.feed(this);
      return;
    }
    send(entries);
    if (ackTimer != null) {
      ackTimer.onSent(entries.lastIndex());
    }
  }

  private void stopTiming() {
    isLeftOut = false;
    if (ackTimer != null) {
      ackTimer.cancel();
    }
  }

  void onAck(PeerMessage.Ack ack) {
    if (stage != Stage.LIVE && stage != Stage.CATCHING_UP) {
      return;
    }
    noteProgress();
    skipsBacklog = false;
    long unacked = nextIndex - 1 - ackedIndex;
    ackedIndex = Math.min(ack.index(), nextIndex - 1);
    long left = nextIndex - 1 - ackedIndex;
    unackedBytes = left < unacked ? unackedBytes / unacked * left : left == 0 ? 0 : unackedBytes;
    // The collector rescans an old object after any store of a reference, even the same one.
    if (fitness != ack.fitness()) {
      fitness = ack.fitness();
    }
    behindCommits = behindCommits && ackedIndex < replica.commitIndex();
    if (ackTimer != null) {
      primary.followers.compareAcks(this, ackTimer.onAck(ackedIndex));
    }
    resumeCatchUp();
  }

  private void endCatchUp() {
    if (catchUp != null) {
      catchUp.close();
      catchUp = null;
    }
  }

  /** Goes live if all that the follower lacks is in memory. */
  public boolean sendCachedTail() {
    List<Entries> tail = new ArrayList<>();
    long bytes = 0;
    for (long index = nextIndex; index <= log.lastIndex(); ) {
      Entries run = log.cached(index);
      if (run == null || bytes > MAX_BACKLOG_BYTES) {
        return false;
      }
      tail.add(run.from(index));
      bytes += run.weightBytes();
      index = run.lastIndex() + 1;
    }
    tail.forEach(this::send);
    endCatchUp();
    goLive();
    return true;
  }

  private void goLive() {
    stage = Stage.LIVE;
    liveAtIndex = log.lastIndex();
    onCommitted();
  }

  public void send(Entries entries) {
    sentCommitIndex = replica.commitIndex();
    nextIndex = entries.lastIndex() + 1;
    unackedBytes += entries.bytes().length;
    link.send(new PeerMessage.Prepare(replica.partition, sentCommitIndex, entries));
  }

  /** Lets other partitions' commit points share the frame that carries this one's new entries. */
  void fillFrame() {
    if (stage == Stage.LIVE) {
      link.sendRiders();
    }
  }

  /**
   * The commit point rides on the link's next frame of entries or, failing that, on its heartbeat.
   * Left to heartbeats alone, thousands would come at once, and all to cold partitions.
   */
  void onCommitted() {
    if (!commitNoticeDue && stage == Stage.LIVE) {
      commitNoticeDue = true;
      link.addRider(this::sendCommitNotice);
    }
  }

  private void sendCommitNotice() {
    commitNoticeDue = false;
    if (stage == Stage.LIVE && sentCommitIndex < replica.commitIndex()) {
      sentCommitIndex = replica.commitIndex();
      link.send(new PeerMessage.Commit(replica.partition, sentCommitIndex));
    }
  }

  public void noteProgress() {
    progressAt = replica.node.parts.clock().awakeNanos();
    progressNanos = replica.node.parts.clock().turnNanos();
  }
}
