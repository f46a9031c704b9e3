package dev.understudy.node.replica.protocol;

import java.util.Collection;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's replicas by partition. Most are also in an array that needs no probing, since a branch
 * that hangs on a cache miss keeps the lookups behind it from overlapping.
 */
public final class ReplicaTable {
  private final Int2ObjectHashMap<Replica> all = new Int2ObjectHashMap<>();
  private @Nullable Replica[] latest = new Replica[2];

  public @Nullable Replica get(int partition) {
    Replica guessed = guess(partition);
    if (guessed != null && guessed.partition == partition) {
      return guessed;
    }
    Replica found = all.get(partition);
    if (found != null) {
      latest[slotOf(partition)] = found;
    }
    return found;
  }

  /** Probably that partition's, but it may be any other or none. */
  @Nullable Replica guess(int partition) {
    return latest[slotOf(partition)];
  }

  public void put(int partition, Replica replica) {
    all.put(partition, replica);
    if (2 * all.size() > latest.length) {
      latest = new Replica[2 * latest.length];
    }
    latest[slotOf(partition)] = replica;
  }

  public @Nullable Replica remove(int partition) {
    latest[slotOf(partition)] = null;
    return all.remove(partition);
  }

  public Collection<Replica> values() {
    return all.values();
  }

  /** The golden ratio spreads numbers that follow one another with no collision at all. */
  private int slotOf(int partition) {
    return (partition * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(latest.length - 1);
  }
}
