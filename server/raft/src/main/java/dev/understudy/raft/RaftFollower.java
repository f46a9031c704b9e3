package dev.understudy.raft;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes entries and snapshots from the leader of the current term. */
final class RaftFollower {
  private final RaftReplica replica;
  private final RaftLog log;
  private @Nullable Seat leader;
  private @Nullable Consumer<RaftMessage> toLeader;
  private int attempt;

  /** The last index known to match this term's leader. */
  private long matchedIndex;

  private long reportedIndex;
  private long leadersCommitIndex;

  RaftFollower(RaftReplica replica) {
    this.replica = replica;
    this.log = replica.log;
  }

  @Nullable Seat leader() {
    return leader;
  }

  boolean isCaughtUp(long appliedIndex) {
    return leader != null && appliedIndex >= leadersCommitIndex;
  }

  void forgetLeader() {
    if (leader != null) {
      leader = null;
      replica.notifySoon();
    }
  }

  /** The term or our disk id has changed, and what was agreed under the old one is void. */
  void reset() {
    forgetLeader();
    toLeader = null;
    matchedIndex = 0;
    replica.snapshots.stopReceiving();
  }

  void onAppend(Envelope.Sender from, RaftMessage.Append append, Consumer<RaftMessage> reply) {
    if (!follow(from, append.term(), append.attempt(), reply)) {
      return;
    }
    leadersCommitIndex = append.commitIndex();
    long index = append.previousIndex();
    if (index > log.baseIndex() && !log.contains(index, append.previousTerm())) {
      reply.accept(position(false, retryIndex(index)));
      return;
    }
    for (LogEntry entry : append.entries()) {
      index++;
      if (index > log.baseIndex() && !log.contains(index, entry.term())) {
        if (index <= log.commitIndex()) {
          replica.env.halt(
              "the leader lacks committed entry %d, so another manager's disk was rolled back unseen;"
                      .formatted(index)
                  + " keep this directory, and start this manager on an empty one");
          return;
        } else if (index <= log.lastIndex()) {
          replica.env.reached("raft: uncommitted entries replaced");
          replica.storage.truncateAfter(index - 1);
        }
        replica.join(from.cluster());
        replica.snapshots.stopReceiving();
        replica.storage.append(entry);
      }
    }
    matchedIndex = Math.max(matchedIndex, index);
    replica.commitThrough(Math.min(append.commitIndex(), matchedIndex));
    report();
  }

  void onInstall(Envelope.Sender from, RaftMessage.Install install, Consumer<RaftMessage> reply) {
    if (!follow(from, install.term(), install.attempt(), reply)) {
      return;
    }
    RaftSnapshot snapshot = install.block().snapshot();
    leadersCommitIndex = snapshot.index();
    if (snapshot.index() <= log.commitIndex() || log.contains(snapshot.index(), snapshot.term())) {
      replica.snapshots.stopReceiving();
      matchedIndex = Math.max(matchedIndex, snapshot.index());
      report();
      return;
    }
    long term = install.term();
    int sentIn = install.attempt();
    long expected = replica.snapshots.expectedPosition(snapshot);
    if (expected == install.position()) {
      replica.join(from.cluster());
      replica.snapshots.receive(
          install.block(), end -> reply.accept(new RaftMessage.Installed(term, sentIn, true, end)));
    } else if (expected != RaftSnapshots.BUSY) {
      reply.accept(new RaftMessage.Installed(term, sentIn, false, expected));
    }
  }

  void onSynced() {
    // What a snapshot covers is committed, so it matches every leader's log.
    matchedIndex = Math.max(matchedIndex, replica.snapshots.current().index());
    if (acknowledgedIndex() > reportedIndex) {
      report();
    }
  }

  private boolean follow(Envelope.Sender from, long term, int sentIn, Consumer<RaftMessage> reply) {
    if (term < replica.term()) {
      reply.accept(position(false, 0));
      return false;
    }
    replica.observeTerm(term);
    if (replica.leads()) {
      throw new IllegalStateException("manager " + from.id() + " also leads term " + term);
    }
    if (leader == null) {
      leader = new Seat(from.id(), from.address(), from.disk(), true);
      replica.notifySoon();
    }
    toLeader = reply;
    attempt = sentIn;
    replica.election.onHeardLeader(from.id());
    return true;
  }

  /** Skips a whole conflicting term at a time. */
  private long retryIndex(long refused) {
    if (refused > log.lastIndex()) {
      return log.lastIndex();
    }
    long index = refused - 1;
    while (index > log.commitIndex() && log.termAt(index) == log.termAt(refused)) {
      index--;
    }
    return index;
  }

  private long acknowledgedIndex() {
    return Math.min(matchedIndex, replica.storage.durableIndex());
  }

  private void report() {
    reportedIndex = acknowledgedIndex();
    if (toLeader != null) {
      toLeader.accept(position(true, reportedIndex));
    }
  }

  private RaftMessage position(boolean accepted, long index) {
    return new RaftMessage.Appended(
        replica.term(), attempt, accepted, index, replica.storage.isHealthy());
  }
}
