package dev.understudy.state.runs;

import dev.understudy.state.calls.Prefetch;
import dev.understudy.state.calls.StoreCalls.Backing;

/** Reads the way to each group's first item in its memtable, one link for all groups at a time. */
record Warming(RunWorker worker) implements Prefetch.GroupWarmer {
  @Override
  public int warm(Backing[] backings, byte[][] names, int count, int calls) {
    Memtable[] tables = new Memtable[count];
    int[] links = new int[count];
    int sum = 0;
    for (int i = 0; i < count; i++) {
      links[i] = Memtable.hashOf(GroupKeys.of(names[i]), worker.tableSeed);
    }
    if (dev.understudy.env.AB.on(3)) sum += warmStored(backings, links, calls);
    for (int i = 0; i < count; i++) {
      Memtable table = ((Layers) backings[i]).active;
      tables[i] = table;
      sum += table == null ? 0 : table.warm();
    }
    for (int i = 0; i < count; i++) {
      sum += tables[i] == null ? 0 : tables[i].arena.touchRoom();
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

  /** Reads each group's note in the cache, and the runs that it is compared with. */
  private int warmStored(Backing[] backings, int[] hashes, int count) {
    long[] notes = new long[count];
    int noted = 0;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      Layers layers = (Layers) backings[i];
      sum += layers.runs.length;
      notes[noted] = layers.noteName(hashes[i]);
      noted += layers.hasNotes ? 1 : 0;
    }
    for (int i = 0; i < count; i++) {
      for (Run run : ((Layers) backings[i]).runs) {
        sum += run.start;
      }
    }
    for (int i = 0; dev.understudy.env.AB.on(4) && i < count; i++) {
      for (Run run : ((Layers) backings[i]).runs) {
        sum += run.warmRoot();
      }
    }
    return (int) sum + worker.readers.cache.warmNotes(notes, noted);
  }
}
