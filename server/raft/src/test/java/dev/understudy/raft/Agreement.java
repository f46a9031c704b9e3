package dev.understudy.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.Map;

/** Sees every manager, and fails the run if two disagree or a committed command is lost. */
final class Agreement {
  private final Map<Long, Long> digestAtIndex = new HashMap<>();
  private final Map<Long, Long> digestAtCount = new HashMap<>(Map.of(0L, 0L));
  private final Map<Long, Integer> leaderOfTerm = new HashMap<>();
  private long cluster;
  private long committed;
  private long highestTerm;

  void onCluster(long id) {
    cluster = cluster == 0 ? id : cluster;
    assertEquals(cluster, id, "a second cluster was created");
  }

  void onApplied(long term, long index, long count, long digest) {
    assertEquals(digestAtIndex.computeIfAbsent(index, any -> digest), digest, "index " + index);
    assertEquals(digestAtCount.computeIfAbsent(count, any -> digest), digest, "command " + count);
    committed = Math.max(committed, count);
    highestTerm = Math.max(highestTerm, term);
  }

  void onRestored(long count, long digest) {
    assertEquals(digestAtCount.get(count), digest, "a snapshot after command " + count);
  }

  void onLeading(int id, long term, long count) {
    assertNull(leaderOfTerm.put(term, id), "two leaders in term " + term);
    assertTrue(term < highestTerm || count == committed, "a leader lacks committed commands");
  }

  /** An operator has accepted the loss of the later commands. */
  void forgetAfter(long count) {
    digestAtIndex.clear();
    digestAtCount.keySet().removeIf(later -> later > count);
    committed = count;
  }

  /** Every manager that knew of the latest terms has been replaced or restored. */
  void forgetTerms() {
    leaderOfTerm.clear();
  }

  /** How many commands any manager has applied. */
  long committed() {
    return committed;
  }

  int elections() {
    return leaderOfTerm.size();
  }
}
