package dev.understudy.node.replica;

import dev.understudy.node.link.Link;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Proposal.Kind;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One term of a partition on this node: it takes over, then numbers and commits writes. */
final class Primary {
  private enum Phase {
    /** Fencing the others and completing the log. */
    FENCING,
    /** Logging and replicating, but nothing of this term is committed yet. */
    LEADING,
    SERVING,
    /** Stopped for good, and waiting for the managers to start another term. */
    RELEASED,
    /** Unable to complete the log, and waiting likewise. */
    YIELDED,
    RESIGNED
  }

  final Replica replica;
  final long term;
  final Admission.Share share;
  final Followers followers;
  final Writes writes;
  private final Reads reads;
  private final Proposer proposer;
  private final NodeParts parts;
  private final long previousTerm;
  private @Nullable Takeover takeover;
  private Phase phase = Phase.FENCING;
  private List<Member> suggestedSuccessor = List.of();

  /** Kept from the configuration, as every ack would otherwise walk its list of members. */
  private boolean verified;

  private boolean outwaitedGrace;
  private boolean graceTimerSet;
  private long firstIndex = Long.MAX_VALUE;

  /** Whether this partition is in the node's list of those that need ticks. */
  boolean watched;

  /** Requests since the node last reported its load. */
  int recentRequests;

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
    share = replica.node.admission.new Share();
    followers = new Followers(this);
    writes = new Writes(this);
    reads = new Reads(this);
    proposer = new Proposer(this);
    takeover = new Takeover(this);
    replica.announce("fencing");
    if (!replica.isIntact()) {
      phase = Phase.YIELDED;
    }
  }

  /** See {@link Warmer}. */
  long warm() {
    long sum = (long) replica.config().successor() + replica.config().members().size();
    return sum
        + share.bytes()
        + writes.oldestNanos()
        + followers.warm()
        + (reads.isEmpty() ? 0 : 1);
  }

  /** Whether the log is complete and new writes are logged. */
  boolean isLeading() {
    return phase == Phase.LEADING || phase == Phase.SERVING;
  }

  boolean isServing() {
    return phase == Phase.SERVING;
  }

  /** Whether this is a former member that has yet to be admitted in place of the last one (R7). */
  boolean isHeir() {
    return replica.config().member(replica.node.self.node()) == null;
  }

  /** Whether the managers know that this boot's log holds every committed write. */
  boolean isVerified() {
    return verified;
  }

  /** The index of the entry that opens this term. */
  long firstIndex() {
    return firstIndex;
  }

  boolean awaitsStandIn() {
    return replica.config().awaitsStandIn();
  }

  boolean canTakeWrites() {
    return hasSecondCopy() && !replica.node.saturated && !followers.anySaturated();
  }

  private boolean hasSecondCopy() {
    Config config = replica.config();
    return config.members().size() > 1 || config.standIn() != null || config.alone();
  }

  void onRequest(Caller caller, CallMessage.Request request) {
    if (request instanceof CallMessage.WriteRequest write) {
      writes.take(caller, write);
      replica.node.watch(this);
    } else {
      reads.take(caller, (CallMessage.ReadRequest) request);
      if (!reads.isEmpty()) {
        replica.node.watch(this);
      }
    }
  }

  /** Logs entries here and sends them to the followers, without waiting for earlier ones. */
  void append(Entries entries) {
    replica.log.append(entries);
    followers.onAppended(entries);
  }

  void onConfigured() {
    verified = replica.config().members().contains(replica.node.self);
    proposer.onConfigured();
    followers.configure(replica.config());
    if (isLeading()) {
      followers.forEach(Follower::align);
    }
    replica.node.watch(this);
    advance();
  }

  void onMessage(Link link, PeerMessage.ToPrimary message) {
    Follower follower = followers.on(link);
    if (follower == null || !follower.holds(message.ticket())) {
      return;
    }
    if (message instanceof PeerMessage.Ack ack) {
      follower.onAck(ack);
    } else if (message instanceof PeerMessage.Opened opened) {
      follower.onOpened(opened);
      if (isLeading()) {
        follower.align();
      }
    } else if (message instanceof PeerMessage.Fetched fetched) {
      if (takeover != null && phase == Phase.FENCING) {
        takeover.onFetched(follower, fetched.entries());
      }
    } else {
      onDetached(follower);
    }
    advance();
  }

  /** A follower is gone for now. A later tick, or a new connection, opens it again. */
  void onDetached(Follower follower) {
    follower.detach();
    if (takeover != null) {
      takeover.recheckSource();
    }
    proposer.onDetached(follower);
    replica.node.watch(this);
  }

  /** Takes every step that has become possible. */
  void advance() {
    if (phase == Phase.FENCING) {
      takeOver();
    }
    if (isLeading()) {
      commit();
      if (phase == Phase.SERVING && replica.config().successor() != NodeIds.NONE) {
        release();
      } else if (!isSettled()) {
        proposer.considerAdmissions();
      }
      reads.serve();
    }
    if (phase == Phase.RELEASED) {
      proposer.insist(Kind.RELEASE, suggestedSuccessor);
    } else if (phase == Phase.YIELDED) {
      proposer.insist(Kind.YIELD, suggestedSuccessor);
    }
  }

  private boolean isSettled() {
    return phase == Phase.SERVING && followers.areSettled() && isVerified();
  }

  private void takeOver() {
    Takeover steps = Objects.requireNonNull(takeover);
    steps.recheckSource();
    if (!steps.advance()) {
      return;
    }
    if (isHeir()) {
      if (replica.log.durableIndex() >= replica.log.lastIndex()) {
        parts.env().reached("heir takes over from a stand-in");
        proposer.insist(Kind.ADMIT, List.of(replica.node.self));
      }
      return;
    }
    takeover = null;
    phase = Phase.LEADING;
    replica.announce("leading");
    firstIndex = replica.log.lastIndex() + 1;
    append(
        Entries.of(
            Entry.opening(
                term, firstIndex, parts.clock().wallMillis(), parts.state().idWindowMillis())));
    for (Follower follower : followers) {
      follower.align();
    }
    writes.onLeading();
  }

  /** Commits what this node and every required follower has synced (P1). */
  private void commit() {
    long index = Math.min(replica.log.durableIndex(), followers.ackedByAll());
    // An entry of an earlier term is safe only under one of this term.
    if (index < firstIndex || index <= replica.commitIndex() || awaitsStandIn()) {
      return;
    }
    if (!hasOutwaitedGrace()) {
      // The grace only keeps results from being seen. No caller waits here for an earlier term's
      // entry, so every replica can apply those meanwhile: after a restart, that is its replay.
      replica.commit(firstIndex - 1);
      followers.onCommitted();
      return;
    }
    if (phase == Phase.LEADING) {
      phase = Phase.SERVING;
      replica.announce("serving");
    }
    parts.observer().onCommitted(replica.config(), index, term);
    long oldestNanos = writes.oldestNanos();
    if (oldestNanos != 0) {
      parts.state().observeWriteLatency(parts.clock().turnNanos() - oldestNanos);
    }
    replica.commit(index);
    writes.onCommitted();
    followers.onCommitted();
  }

  /** Whether no earlier primary can still be reading (L4). If one can, asks to be woken. */
  boolean hasOutwaitedGrace() {
    if (!outwaitedGrace) {
      long leftNanos = replica.graceEndNanos() - parts.env().nanos();
      outwaitedGrace = leftNanos <= 0 || replica.config().released();
      if (!outwaitedGrace && !graceTimerSet) {
        graceTimerSet = true;
        parts
            .env()
            .schedule(
                leftNanos,
                () -> {
                  graceTimerSet = false;
                  advance();
                });
      }
    }
    return outwaitedGrace;
  }

  /** A deposed primary that is still in touch spares its successor the wait. */
  void onResigned(long resignedTerm) {
    if (resignedTerm == previousTerm && !outwaitedGrace) {
      parts.env().reached("a resignation ends the grace early");
      outwaitedGrace = true;
      advance();
    }
  }

  /** A planned handover (R8): stops first, so that the successor need not wait. */
  private void release() {
    Member successor = replica.config().member(replica.config().successor());
    suggestedSuccessor = successor == null ? List.of() : List.of(successor);
    phase = Phase.RELEASED;
    replica.announce("released");
  }

  /** Gives up a term whose log cannot be completed here. */
  void giveUp(@Nullable Follower better) {
    boolean couldLead = better != null && better.role == Follower.Role.MEMBER;
    suggestedSuccessor = better != null && couldLead ? List.of(better.member) : List.of();
    phase = Phase.YIELDED;
  }

  void serveReads() {
    reads.serve();
  }

  /** Retries what is stuck. Returns whether anything still waits, so that more ticks are needed. */
  boolean onTick(long nowNanos) {
    if (phase == Phase.RESIGNED) {
      return false;
    }
    for (Follower follower : followers) {
      follower.open();
    }
    advance();
    if (phase == Phase.FENCING || isLeading()) {
      proposer.considerDrops();
    }
    reads.expire(nowNanos);
    boolean unapplied = replica.state.appliedIndex() < replica.commitIndex();
    if (unapplied) {
      replica.node.probeDisk(nowNanos);
    }
    return unapplied
        || !isSettled()
        || !reads.isEmpty()
        || replica.commitIndex() < replica.log.lastIndex();
  }

  void resign() {
    phase = Phase.RESIGNED;
    // The successor hears first, so that it is ready for the clients that are sent to it.
    replica.onResigned(outwaitedGrace ? term : 0);
    for (Follower follower : followers) {
      follower.detach();
    }
    writes.abandon();
    reads.abandon();
  }
}
