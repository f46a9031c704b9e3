package dev.understudy.state.runs.memtable;

import dev.understudy.state.calls.Prefetch;
import dev.understudy.state.calls.StoreCalls.Backing;
import dev.understudy.state.runs.Layers;
import dev.understudy.state.runs.RunWorker;
import dev.understudy.state.runs.block.GroupKeys;

/** Reads the way to each group's first item in its memtable, one link for all groups at a time. */
public record MemtablePrefetch(RunWorker worker) implements Prefetch.GroupWarmer {
  @Override
  public int warm(Backing[] backings, byte[][] names, boolean[] areCalls, int count) {
    Memtable[] tables = new Memtable[count];
    int[] links = new int[count];
    int sum = 0;
    for (int i = 0; i < count; i++) {
      links[i] = Memtable.hashOf(GroupKeys.of(names[i]), worker.tableSeed);
    }
    long[] owners = new long[count];
    for (int i = 0; i < count; i++) {
      owners[i] = ((Layers) backings[i]).cacheOwner;
    }
    sum += worker.readers.rows.warm(owners, links, count);
    for (int i = 0; i < count; i++) {
      // A call that finds its group in the cache seldom looks further.
      Memtable table = areCalls[i] && owners[i] >= 0 ? null : ((Layers) backings[i]).active;
      tables[i] = table;
      sum += table == null || areCalls[i] ? 0 : table.arena.touchRoom();
    }
    for (int i = 0; i < count; i++) {
      links[i] = tables[i] == null ? Memtable.ABSENT : tables[i].guess(links[i]);
    }
    for (int i = 0; i < count; i++) {
      links[i] = links[i] < 0 ? links[i] : tables[i].order.firstLeaf(links[i]);
    }
    for (int i = 0; i < count; i++) {
      links[i] = links[i] < 0 ? links[i] : tables[i].order.firstItem(links[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += links[i] < 0 ? 0 : tables[i].arena.touch(links[i]);
    }
    return sum;
  }
}
