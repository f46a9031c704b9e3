package dev.understudy.node.replica.protocol;

import dev.understudy.env.Address;
import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.state.ReplicatedState;
import dev.understudy.state.machine.Position;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Brings a replica's log and state onto the history that its term goes on from. What does not fit
 * is shelved or erased, and what is missing is copied.
 */
public final class LogAligner {
  private final Replica replica;
  private final ReplicaHost node;
  private final PartitionLog log;
  private final ReplicatedState state;
  private Copy copy = Copy.NONE;

  /** Whether the log is no longer fed, and stays until a copy has made it needless. */
  private boolean keepsLogForCopy;

  /** How far a full copy of the state has come. */
  private enum Copy {
    NONE,
    ON_ITS_WAY,
    /**
     * It is here, but ahead of the commit point, so the log cannot yet show whose history it is.
     */
    UNMATCHED
  }

  LogAligner(Replica replica) {
    this.replica = replica;
    node = replica.node;
    log = replica.log;
    state = replica.state;
  }

  /** Comes before a term begins here. */
  void prepareToLead() {
    if (!replica.isMember() && (state.appliedIndex() > log.lastIndex() || copyReplacesTail())) {
      // Its copy has outrun a log that was no longer fed. The members' logs may go on from it.
      state.recover();
    }
    if (state.exists() && state.appliedIndex() <= log.lastIndex()) {
      // A copy may have outrun the news of commits, which nobody is left to send.
      replica.restartAt(Math.max(replica.commitIndex(), state.appliedIndex()));
      matchCopy();
    }
    finishErasing();
  }

  /** Whether a copy ends in a later term than the log has there, which then never committed. */
  private boolean copyReplacesTail() {
    Position end = copy == Copy.UNMATCHED && !state.isInLog() ? state.recoverableEnd() : null;
    return end != null
        && end.index() > log.baseIndex()
        && end.index() <= log.lastIndex()
        && end.term() > log.termAt(end.index());
  }

  /**
   * Goes on from a committed position that the log does not reach. The writes that were saved here
   * stay until a copy has brought them anew (P1), unless an operator has given up their history.
   *
   * @return false if the log stays as it is, because it must be synced or have a state first
   */
  boolean resetTo(long index, long term) {
    boolean outranLog = state.appliedIndex() > log.lastIndex();
    if (log.lastIndex() == 0 || predatesRecovery()) {
      discardState();
      finishErasing();
      log.reset(index, term);
    } else if (!state.exists() && holdsSecondCopy()) {
      node.parts.env().reached("a stand-in keeps its log until it has the state");
      keepsLogForCopy = true;
      ensureState();
      return false;
    } else if (!state.exists() || (outranLog && state.appliedIndex() >= index)) {
      log.reset(index, term);
    } else if (log.durableIndex() == log.lastIndex()) {
      node.parts.env().reached("a replica shelves its state");
      state.shelve(index, term);
    } else {
      return false;
    }
    setCopy(Copy.NONE);
    replica.restartAt(index);
    return true;
  }

  /** Whether its entries may be on no other disk but the primary's (rule 7). */
  private boolean holdsSecondCopy() {
    return log.lastIndex() > log.baseIndex() && replica.config().countsOnLogOf(node.self.node());
  }

  /**
   * Goes on from a position that this log shares with the primary's. A copy that is ahead of it, or
   * on its way, may belong to a history that an operator has given up.
   */
  void continueAfter(long index) {
    if (predatesRecovery() && (!state.exists() || state.reachedIndex() > index)) {
      discardState();
    }
    finishErasing();
    keepsLogForCopy = false;
    replica.truncateAfter(index);
  }

  private boolean predatesRecovery() {
    return replica.config().forcedAt() > log.termAt(log.lastIndex());
  }

  private void discardState() {
    state.discard();
    setCopy(Copy.NONE);
  }

  /**
   * Comes before a log goes on into a recovered history. A crash could bring back a state of the
   * other one, however long ago it was erased, and the log would be reset to fit that.
   */
  private void finishErasing() {
    if (predatesRecovery() && node.heldHistories.mayHoldAnEarlierOne(replica.config())) {
      state.finishErasing(() -> {});
    }
  }

  /** Fetches the state from another replica, unless it is here or on its way. */
  public void ensureState() {
    if (!state.exists() && log.baseIndex() == 0 && !holdsMoreThanItsLog()) {
      // The log is the whole history, and the only other copy may be gone before it has been sent.
      boolean wasShelved = state.recoverableEnd() != null;
      state.startEmpty();
      if (wasShelved) {
        // If a crash brought that one back, this member would seem to have lost its state.
        state.finishErasing(() -> {});
      }
      setCopy(Copy.NONE);
      replica.applyCommitted();
    } else if (!state.exists() && copy != Copy.ON_ITS_WAY) {
      setCopy(Copy.ON_ITS_WAY);
      fetchCopy(log.baseIndex());
    }
  }

  /** A stream's shelved state may, although it needs its log from the start. A copy replaces it. */
  private boolean holdsMoreThanItsLog() {
    return replica.config().stream() != null && state.recoverableEnd() != null && !state.isInLog();
  }

  private void fetchCopy(long minIndex) {
    state.copy(minIndex, this::copySources, replica.config().lastingMembers() < 2);
  }

  /**
   * Comes with new entries. A primary may serve for good with a state that it cannot copy, and this
   * log would then fill the disk. If nothing rests on it, its older half may go once the node's log
   * is at its limit, and only a later copy will do. See journal/logs-without-a-state.md.
   */
  void limitLog() {
    if (copy == Copy.ON_ITS_WAY && state.isCopyRefused() && log.isOverlong() && isLogSpare()) {
      node.parts.env().reached("a log that waits for a copy in vain is trimmed");
      long index = (log.baseIndex() + Math.max(log.baseIndex(), replica.commitIndex())) / 2;
      fetchCopy(index);
      log.checkpointed(index);
    }
  }

  /** Whether only a copy of the state can keep the log from filling the disk. */
  boolean isLogFull() {
    return copy == Copy.ON_ITS_WAY && log.isOverlong() && !isLogSpare();
  }

  /**
   * A member's entries may be the last of their writes, and any older state can be joined to them
   * (P1). So can those that go on from a damaged state here.
   */
  private boolean isLogSpare() {
    Config config = replica.config();
    return !replica.isMember()
        && config.lastingMembers() >= 2
        && !config.savesOneCopy()
        && (!state.isInLog() || node.parts.log().shelved(replica.partition) != null);
  }

  /** A copy counts only once the committed log has its last entry, by index and term (rule 5). */
  void matchCopy() {
    if (copy == Copy.UNMATCHED && state.appliedIndex() <= replica.commitIndex()) {
      setCopy(Copy.NONE);
      if (state.exists() && !state.isInLog()) {
        node.alarm(replica.partition, "was sent a copy of another history, and fetches it again");
        discardState();
        ensureState();
      }
    }
  }

  /** The source that the managers chose, then the backups, the busy primary, and any formers. */
  private List<Address> copySources() {
    Config config = replica.config();
    Set<Integer> sources = new LinkedHashSet<>();
    for (Config.Learner learner : config.learners()) {
      if (learner.node() == node.self.node() && config.isComplete(learner.source())) {
        sources.add(learner.source());
      }
    }
    config.members().stream()
        .filter(
            member -> member.node() != config.primary().node() && config.isComplete(member.node()))
        .forEach(member -> sources.add(member.node()));
    // A primary that is no member may yet turn out to hold a history that was given up.
    if (config.isComplete(config.primary().node())) {
      sources.add(config.primary().node());
    }
    // Only a term that began on doubted logs can have left a former with another history.
    if (replica.isMember() && config.evidence().openings().doubted().isEmpty()) {
      config.formers().stream()
          .filter(former -> !former.isLost() && !config.filling().contains(former.node()))
          .forEach(former -> sources.add(former.node()));
    }
    sources.remove(node.self.node());
    // A failed member stays one until this copy has replaced it, and each try of it costs seconds.
    if (!sources.stream().allMatch(node.links::complainsOf)) {
      sources.removeIf(node.links::complainsOf);
    }
    return node.addressesOf(sources).stream().map(NodeAddress::address).toList();
  }

  void onStateReady() {
    if (state.exists() && copy == Copy.ON_ITS_WAY) {
      boolean replacesLog = keepsLogForCopy && state.appliedIndex() > log.lastIndex();
      setCopy(Copy.UNMATCHED);
      if (replacesLog) {
        // The primary will match the new base, which is the copy's last entry.
        replica.stopFollowing();
        state.recover();
        replica.restartAt(state.appliedIndex());
      }
      matchCopy();
    }
  }

  void forgetCopy() {
    setCopy(Copy.NONE);
  }

  private void setCopy(Copy stage) {
    copy = stage;
    keepsLogForCopy &= stage == Copy.ON_ITS_WAY;
    replica.isCopying = stage != Copy.NONE;
  }
}
