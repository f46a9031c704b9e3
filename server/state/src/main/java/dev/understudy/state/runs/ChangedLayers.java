package dev.understudy.state.runs;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The partitions of one worker that have an active memtable, by shard, since those of a shard are
 * frozen together to make one run. It belongs to the worker.
 */
final class ChangedLayers {
  /** The one whose first change is oldest comes first. */
  private final Set<OfShard> shards = new LinkedHashSet<>();

  static final class OfShard {
    private final List<Layers> members = new ArrayList<>(0);
    private long sinceNanos;
  }

  boolean isEmpty() {
    return shards.isEmpty();
  }

  void add(Layers layers, long nowNanos) {
    OfShard shard = layers.state.shard.changed;
    if (shard.members.isEmpty()) {
      shard.sinceNanos = nowNanos;
      shards.add(shard);
    }
    layers.placeAmongChanged = shard.members.size();
    shard.members.add(layers);
  }

  void remove(Layers layers) {
    int place = layers.placeAmongChanged;
    if (place < 0) {
      return;
    }
    OfShard shard = layers.state.shard.changed;
    Layers last = shard.members.get(shard.members.size() - 1);
    shard.members.set(place, last);
    last.placeAmongChanged = place;
    shard.members.remove(shard.members.size() - 1);
    layers.placeAmongChanged = -1;
    if (shard.members.isEmpty()) {
      shards.remove(shard);
    }
  }

  /** Such members of the oldest shards that had changed by then, until they have so many bytes. */
  List<Layers> oldest(long wantedBytes, long changedByNanos, Predicate<Layers> such) {
    List<Layers> chosen = new ArrayList<>();
    long bytes = 0;
    for (OfShard shard : shards) {
      if (bytes >= wantedBytes || shard.sinceNanos > changedByNanos) {
        break;
      }
      for (Layers layers : shard.members) {
        if (such.test(layers)) {
          chosen.add(layers);
          bytes += layers.chargedBytes;
        }
      }
    }
    return chosen;
  }
}
