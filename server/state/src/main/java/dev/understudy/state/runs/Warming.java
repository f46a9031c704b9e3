package dev.understudy.state.runs;

import dev.understudy.state.calls.Prefetch;
import dev.understudy.state.calls.StoreCalls.Backing;

/** Reads the way to each group's first item in its memtable, and to its place in each run, one link for all groups at a time. */
record Warming(RunWorker worker) implements Prefetch.GroupWarmer {
  private static final int MOST_RUNS = 5;
  private static final int LINE_BYTES = 64;

  @Override
  public int warm(Backing[] backings, byte[][] names, int count) {
    Memtable[] tables = new Memtable[count];
    byte[][] keys = new byte[count][];
    int[] links = new int[count];
    int sum = 0;
    for (int i = 0; i < count; i++) {
      keys[i] = GroupKeys.of(names[i]);
      links[i] = Memtable.hashOf(keys[i], worker.tableSeed);
    }
    for (int i = 0; i < count; i++) {
      Memtable table = ((Layers) backings[i]).active;
      tables[i] = table;
      sum += table == null ? 0 : table.pages.touchRoom();
    }
    for (int i = 0; i < count; i++) {
      links[i] = tables[i] == null ? Memtable.ABSENT : tables[i].guess(links[i]);
    }
    for (int i = 0; i < count; i++) {
      links[i] = links[i] < 0 ? links[i] : tables[i].slots.firstLeaf(links[i]);
    }
    for (int i = 0; i < count; i++) {
      links[i] = links[i] < 0 ? links[i] : tables[i].slots.firstItem(links[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += links[i] < 0 ? 0 : tables[i].pages.touch(links[i]);
    }
    return sum + warmRuns(backings, keys, count);
  }

  private int warmRuns(Backing[] backings, byte[][] keys, int groups) {
    Run[] runs = new Run[groups * MOST_RUNS];
    int[] groupOf = new int[runs.length];
    int count = 0;
    for (int i = 0; i < groups; i++) {
      Layers layers = (Layers) backings[i];
      for (int run = 0; layers.hadCalls && run < Math.min(MOST_RUNS, layers.runs.length); run++) {
        groupOf[count] = i;
        runs[count++] = layers.runs[run];
      }
    }
    Block[] roots = new Block[count];
    int sum = 0;
    for (int i = 0; i < count; i++) {
      roots[i] = runs[i].rootAtHand();
    }
    for (Block root : roots) {
      sum += root == null ? 0 : root.end();
    }
    for (Block root : roots) {
      for (int at = root == null ? -1 : root.end() - 1; at >= 0; at -= LINE_BYTES) {
        sum += root.bytes()[at];
      }
    }
    long[] blocks = new long[count];
    int wanted = 0;
    Item item = new Item();
    Cut key = new Cut();
    for (int i = 0; i < count; i++) {
      key.set(keys[groupOf[i]], 0, keys[groupOf[i]].length, false);
      if (roots[i] != null
          && Run.findIn(roots[i], key, item)
          && item.kind == Item.CHILD
          && KeyFilter.mayHold(item, key)) {
        blocks[wanted++] = BlockCache.hashOf(runs[i].file, item.childOffset);
      }
    }
    return sum + worker.readers.cache.touch(blocks, wanted);
  }
}
