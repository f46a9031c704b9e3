package dev.understudy.simulation.check;

import dev.understudy.protocol.Entry;
import org.jspecify.annotations.Nullable;

/**
 * The one exception to P1: a write above the floor may vanish if every disk that acknowledged it
 * was then restored from an image or damaged, which may not show. After that, no promise holds for
 * its partition.
 */
final class ExcusedLosses {
  private final Acknowledgements acknowledgements;
  private final @Nullable Stake[] stakes;
  private final long[] committedTerm;
  private final long[] committedIndex;
  private final boolean[] lost;
  private volatile boolean anyLost;

  /** The entries that a term which has just begun may lack, up to the last commit before it. */
  private record Stake(long firstIndex, long lastIndex, long lastTerm) {}

  ExcusedLosses(int partitions, Acknowledgements acknowledgements) {
    this.acknowledgements = acknowledgements;
    stakes = new Stake[partitions];
    committedTerm = new long[partitions];
    committedIndex = new long[partitions];
    lost = new boolean[partitions];
  }

  /** To be told of a commit or a floor before the acknowledgements are. */
  void onSettled(int partition, long index, long term) {
    if (term > committedTerm[partition]) {
      stakes[partition] = stake(partition);
      committedTerm[partition] = term;
      committedIndex[partition] = index;
    } else if (term == committedTerm[partition]) {
      committedIndex[partition] = Math.max(committedIndex[partition], index);
    }
  }

  /** Whether the history may go another way from this entry on. */
  boolean excusesFrom(int partition, long index) {
    Stake stake = stake(partition);
    return stake != null && index >= stake.firstIndex;
  }

  /**
   * A commit may cover many entries, so only applying shows where the new history leaves the old.
   *
   * @param differs whether a replica has applied another entry at that index
   */
  void onApplied(int partition, Entry entry, boolean differs) {
    Stake stake = differs ? stake(partition) : stakes[partition];
    if (stake != null && (differs || entry.term() > stake.lastTerm)) {
      stakes[partition] = null;
      if (entry.index() >= stake.firstIndex && entry.index() <= stake.lastIndex) {
        lost[partition] = true;
        anyLost = true;
      }
    }
  }

  /** An operator has accepted a loss, which needs no excuse. */
  void onRecovered(int partition) {
    stakes[partition] = null;
  }

  /** Its partitions have come from a log that had lost writes, or from an image of before one. */
  void excuse(int partition) {
    lost[partition] = true;
    anyLost = true;
  }

  boolean hasLost(int partition) {
    return lost[partition];
  }

  boolean hasLostAny() {
    return anyLost;
  }

  private @Nullable Stake stake(int partition) {
    if (stakes[partition] != null) {
      return stakes[partition];
    }
    long first = acknowledgements.firstForsaken(partition);
    return first > committedIndex[partition]
        ? null
        : new Stake(first, committedIndex[partition], committedTerm[partition]);
  }
}
