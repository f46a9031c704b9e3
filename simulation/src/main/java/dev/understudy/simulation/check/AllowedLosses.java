package dev.understudy.simulation.check;

import dev.understudy.protocol.Entry;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The exception to P1 that R6 makes. It excuses one thing only: the next term to commit may begin
 * below what had been committed. If that takes no write, the run is judged on.
 */
final class AllowedLosses {
  private final OnePrimary primaries;
  private final EqualReplicas replicas;
  private final boolean[] allowed;
  private final long[] lastApplied;
  private final long[] lastAppliedTerm;
  private final long[] lastWrite;
  private final @Nullable Position[] atStake;
  private final Set<Integer> robbed = ConcurrentHashMap.newKeySet();

  record Position(long term, long index) {}

  AllowedLosses(int partitions, OnePrimary primaries, EqualReplicas replicas) {
    this.primaries = primaries;
    this.replicas = replicas;
    allowed = new boolean[partitions];
    lastApplied = new long[partitions];
    lastAppliedTerm = new long[partitions];
    lastWrite = new long[partitions];
    atStake = new Position[partitions];
  }

  /**
   * A new primary commits its predecessors' entries during its grace, which only applying shows.
   */
  Position furthestCommit(int partition) {
    return lastApplied[partition] > primaries.committedIndex(partition)
        ? new Position(lastAppliedTerm[partition], lastApplied[partition])
        : new Position(primaries.newestTerm(partition), primaries.committedIndex(partition));
  }

  void allow(int partition) {
    allowed[partition] = true;
  }

  void disallow(int partition) {
    allowed[partition] = false;
  }

  /** An operator has given up the entries from this index on. */
  void forgetFrom(int partition, long index) {
    lastApplied[partition] = Math.min(lastApplied[partition], index - 1);
    lastWrite[partition] = Math.min(lastWrite[partition], index - 1);
  }

  boolean isUnderWay(int partition) {
    return allowed[partition] || atStake[partition] != null || tookWritesOf(partition);
  }

  boolean tookWrites() {
    return !robbed.isEmpty();
  }

  boolean tookWritesOf(int partition) {
    return robbed.contains(partition);
  }

  void beforeCommit(int partition, long index, long entryTerm) {
    if (allowed[partition] && primaries.opensTerm(partition, entryTerm)) {
      allowed[partition] = false;
      if (atStake[partition] == null) {
        atStake[partition] = furthestCommit(partition);
      }
      primaries.forgetFrom(partition, index);
    }
  }

  /**
   * A commit may cover many entries, so only applying shows where the new history leaves the old.
   */
  void onApplied(int partition, Entry entry, int entryDigest) {
    Position committed = atStake[partition];
    if (committed != null
        && (entry.term() > committed.term()
            || replicas.knowsAnother(partition, entry.index(), entryDigest))) {
      atStake[partition] = null;
      if (entry.index() <= committed.index()) {
        // An entry that nobody has applied yet may be a write that is about to be acknowledged.
        if (lastWrite[partition] >= entry.index() || lastApplied[partition] < committed.index()) {
          robbed.add(partition);
        }
        replicas.forgetFrom(partition, entry.index());
        lastApplied[partition] = entry.index() - 1;
      }
    }
    if (entry.index() > lastApplied[partition]) {
      lastApplied[partition] = entry.index();
      lastAppliedTerm[partition] = entry.term();
    }
    if (entry.write() != null) {
      lastWrite[partition] = Math.max(lastWrite[partition], entry.index());
    }
  }
}
