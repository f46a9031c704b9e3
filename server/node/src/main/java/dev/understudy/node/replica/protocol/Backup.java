package dev.understudy.node.replica.protocol;

import dev.understudy.env.Environment;
import dev.understudy.log.PartitionLog;
import dev.understudy.node.link.Link;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.node.link.PeerMessage.Align;
import dev.understudy.node.link.PeerMessage.Fitness;
import dev.understudy.node.link.PeerMessage.Prepare;
import dev.understudy.node.replica.divergence.GivenUpGate;
import dev.understudy.node.replica.health.StoppedReplicas;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.Stop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's side of one attachment to a primary, in whatever role it is named. */
public final class Backup implements ReplicaRole {
  private static final int FETCH_BYTES = 512 << 10;
  private static final long SLOW_FETCH_NANOS = 250_000_000L;

  /** A replica further behind with applying would be slow to take over. */
  private static final long FIT_LAG_BYTES = 1 << 20;

  public final Link link;
  private final Replica replica;
  private final PartitionLog log;
  private final long ticket;
  private final boolean forEvidence;
  private Stage stage = Stage.STORING;

  /** Whether the configuration is on the disk, which every ack waits for (rule 3). */
  private boolean stored;

  /**
   * Whether it was a whole member when its last entries came, so that their sync need not fetch the
   * state into the processor's cache again. Damage ends the attachment, and a stop is told at once.
   */
  private boolean isRoutine;

  private CatchUps.@Nullable GapFill backfill;
  private PeerMessage.@Nullable KeepAfter wanted;
  private boolean fetching;
  private long wholeAtIndex;
  private long ackedIndex = -1;
  private Fitness ackedFitness = Fitness.DAMAGED;

  private enum Stage {
    /** The configuration is on its way to the disk, and a takeover is answered only after it. */
    STORING,
    FENCED,
    /** The log is a prefix of the primary's, and takes its entries. */
    ALIGNED
  }

  Backup(Replica replica, Link link, PeerMessage.Open open) {
    this.replica = replica;
    this.log = replica.log;
    this.link = link;
    this.ticket = open.ticket();
    this.forEvidence = open.forEvidence();
  }

  /** See {@link Replica#warmEnds}. */
  int warmEnd() {
    return ackedFitness.ordinal();
  }

  void onMessage(PeerMessage.ToReplica message) {
    if (lacksRoomFor(message)) {
      // The primary attaches it again, and goes on from where this log ends.
      replica.stopFollowing();
    } else if (message instanceof Prepare prepare) {
      onPrepare(prepare);
    } else if (message instanceof PeerMessage.Commit commit && stage == Stage.ALIGNED) {
      replica.commitNew(Math.min(commit.commitIndex(), log.lastIndex()));
      acknowledge();
    } else if (message instanceof Align align) {
      onAlign(align);
    } else if (message instanceof PeerMessage.KeepAfter earlier) {
      wanted = earlier;
    } else if (message instanceof PeerMessage.Fetch fetch) {
      onFetch(fetch.fromIndex());
    } else if (message instanceof PeerMessage.Missed missed && backfill != null) {
      backfill.onMissed(missed.runs());
    }
  }

  private boolean lacksRoomFor(PeerMessage.ToReplica message) {
    if (message instanceof Prepare prepare) {
      return replica.node.isLogFull()
          || replica.node.isOverItsBound
          || prepare.entries().isDropped();
    }
    return message instanceof PeerMessage.Missed missed
        && (replica.node.isLogFull() || missed.runs().stream().anyMatch(Entries::isDropped));
  }

  private void onPrepare(Prepare prepare) {
    if (stage != Stage.ALIGNED) {
      return;
    }
    Entries entries = prepare.entries();
    if (entries.firstIndex() != log.lastIndex() + 1) {
      replica.node.parts.env().log(Environment.Level.ALARM, "a gap before " + prepare);
      replica.stopFollowing();
      return;
    }
    log.append(entries);
    replica.commitNew(Math.min(prepare.commitIndex(), entries.lastIndex()));
    if (replica.isCopying) {
      replica.aligner.limitLog();
    }
    acknowledge();
  }

  private void onAlign(Align align) {
    if (align.how() == PeerMessage.Alignment.IF_SAME
        && (log.lastIndex() != align.index() || log.termAt(align.index()) != align.term())) {
      return;
    } else if (align.how() == PeerMessage.Alignment.IF_SAME && stage == Stage.STORING) {
      // It was dropped after the primary had spoken, which would wait for its answer for ever.
      replica.stopFollowing();
      return;
    } else if (align.how() == PeerMessage.Alignment.CONFLICT
        || replica.node.divergences.holdsForgottenHistory(replica.config())) {
      replica.node.divergences.onDiverged(replica.partition, true);
      return;
    }
    replica.node.divergences.onDiverged(replica.partition, false);
    boolean needsCopy = align.how() == PeerMessage.Alignment.RESET;
    if (needsCopy || align.how() == PeerMessage.Alignment.SKIP) {
      if (!mayDestroyAfter(GivenUpGate.UNKNOWN)
          || !replica.aligner.resetTo(align.index(), align.term())) {
        replica.stopFollowing();
        return;
      }
    } else if (align.index() < log.baseIndex() || align.index() > log.lastIndex()) {
      // The log has been trimmed since the primary saw its summary.
      replica.stopFollowing();
      return;
    } else if (!mayDestroyAfter(align.index())) {
      replica.stopFollowing();
      return;
    } else {
      replica.aligner.continueAfter(align.index());
    }
    stage = Stage.ALIGNED;
    wholeAtIndex = align.primaryLastIndex();
    boolean fetchesEarlierEntries = beginEarlierLog();
    if (needsCopy && !fetchesEarlierEntries) {
      replica.aligner.ensureState();
    } else if (!replica.state.exists()) {
      backfill = replica.node.catchUps.gapFill(replica, link, ticket);
      backfill.advance();
    }
    acknowledge();
  }

  /** A log keeper gathers them on the shelf, as a stand-in does what its shelved state lacks. */
  private boolean beginEarlierLog() {
    if (wanted == null || wanted.index() >= log.baseIndex() || !replica.node.self.isLogKeeper()) {
      return false;
    }
    PartitionLog shelf = replica.node.parts.log().shelved(replica.partition);
    if (shelf == null || shelf.lastIndex() < wanted.index()) {
      replica.node.parts.log().beginShelved(replica.partition, wanted.index(), wanted.term());
    }
    return true;
  }

  private boolean mayDestroyAfter(long sharedIndex) {
    return replica.node.givenUp.mayDestroyAfter(sharedIndex, replica.config());
  }

  private void onFetch(long fromIndex) {
    if (fromIndex <= log.baseIndex() || fromIndex > log.lastIndex()) {
      link.send(new PeerMessage.Fetched(replica.partition, ticket, List.of()));
      return;
    }
    fetching = true;
    log.read(
        fromIndex,
        FETCH_BYTES,
        entries -> {
          fetching = false;
          link.send(new PeerMessage.Fetched(replica.partition, ticket, entries));
        });
    probeWhileFetching();
  }

  /** A takeover waits for this read, and only a sync shows that the disk has hung (L5). */
  private void probeWhileFetching() {
    Environment env = replica.node.parts.env();
    env.schedule(
        SLOW_FETCH_NANOS,
        () -> {
          if (fetching && replica.backup() == this) {
            replica.node.disk.probe(env.nanos());
            probeWhileFetching();
          }
        });
  }

  @Override
  public void onDurable() {
    if (isRoutine) {
      send(log.durableIndex(), Fitness.WHOLE);
      return;
    }
    stored = stored || log.isNoteDurable();
    // Where the answer only says what to send, the configuration shares a sync with those entries.
    // A learner may be told to shelve its log, which must be durable for that.
    if (stage == Stage.STORING
        && (forEvidence || !replica.node.givenUp.isUnderWay(replica.partition))
        && (stored
            || (!forEvidence && (replica.isMember() || log.durableIndex() == log.lastIndex())))) {
      stage = Stage.FENCED;
      long graceNanos = Math.max(0, replica.graceEndNanos() - replica.node.parts.env().nanos());
      link.send(
          new PeerMessage.Opened(
              replica.partition,
              ticket,
              log.summary(),
              replica.standing(),
              replica.keptIndex(),
              graceNanos,
              replica.endBeforeDamage()));
      replica.announce(Activity.FOLLOWING);
    }
    if (backfill != null) {
      backfill.advance();
    }
    acknowledge();
  }

  /** Tells the primary what is durable, if that has changed. */
  void acknowledge() {
    isRoutine = false;
    long durableIndex = log.durableIndex();
    if (stage != Stage.ALIGNED || !stored || durableIndex < 0 || replica.state.isErasing()) {
      return;
    }
    if (log.isDamaged() && durableIndex >= wholeAtIndex) {
      log.setDamaged(false);
    }
    Fitness fitness = fitness();
    isRoutine = fitness == Fitness.WHOLE && replica.isComplete();
    send(durableIndex, fitness);
  }

  private void send(long durableIndex, Fitness fitness) {
    if (durableIndex > ackedIndex || fitness != ackedFitness) {
      ackedIndex = durableIndex;
      // The collector rescans an old object after any store of a reference, even the same one.
      if (fitness != ackedFitness) {
        ackedFitness = fitness;
      }
      link.send(new PeerMessage.Ack(replica.partition, ticket, durableIndex, fitness));
    }
  }

  private Fitness fitness() {
    // A report of damage that arrived after an admission would condemn the mended copy.
    if (log.isDamaged() || replica.isDamageUnheard()) {
      return Fitness.DAMAGED;
    }
    if (replica.aligner.isLogFull() && replica.node.parts.switchboard().level() >= Levels.SECOND) {
      return Fitness.LOG_FULL;
    }
    if (!replica.hasState()) {
      return Fitness.LOG_ONLY;
    }
    boolean isBehind = replica.appliesAtLeisure() && !hasCaughtUp();
    replica.owesReplay = isBehind && (replica.owesReplay || isNeededUnapplied());
    Stop stop = StoppedReplicas.of(replica);
    if (isBehind) {
      return replica.owesReplay && stop == null && canReplay()
          ? Fitness.UNAPPLIED
          : Fitness.LOG_ONLY;
    } else if (stop == null) {
      return Fitness.WHOLE;
    }
    return stop.sparesTheRest() && replica.node.parts.switchboard().level() >= Levels.FOURTH
        ? Fitness.PARTLY_WHOLE
        : Fitness.LOG_ONLY;
  }

  /** Writes wait for a second copy, and applying adds nothing to what this disk holds (rule 6). */
  private boolean isNeededUnapplied() {
    return replica.config().lastingMembers() < 2
        && replica.node.parts.switchboard().level() >= Levels.FOURTH;
  }

  private boolean canReplay() {
    return !replica.isCopying
        && log.unreadIndex() == 0
        && replica.state.appliedIndex() >= log.baseIndex();
  }

  private boolean hasCaughtUp() {
    long bytes = 0;
    for (long index = replica.state.appliedIndex(); index < replica.commitIndex(); ) {
      Entries run = log.cached(index + 1);
      if (run == null || bytes >= FIT_LAG_BYTES) {
        return false;
      }
      bytes += run.bytes().length;
      index = run.lastIndex();
    }
    return !replica.isReplaying();
  }

  void withdraw() {
    link.send(new PeerMessage.Withdraw(replica.partition, ticket));
  }
}
