package dev.understudy.log;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SectionIndexTest {
  private record Slot(long first, long last, long address, int length) {}

  @Test
  void indexesThatShareTheirPagesEachMatchAList() {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      SparePages spares = new SparePages(4096);
      List<Pair> pairs = List.of(new Pair(spares), new Pair(spares), new Pair(spares));
      for (int step = 0; step < 500; step++) {
        pairs.get(random.nextInt(pairs.size())).change(random, 2 + 4 * seed);
        pairs.forEach(Pair::compare);
      }
    }
  }

  private static final class Pair {
    private final List<Slot> list = new ArrayList<>();
    private SectionIndex index;
    private long base;
    private long last;
    private long address;

    Pair(SparePages spares) {
      index = new SectionIndex(spares);
    }

    void change(Random random, int mostAdded) {
      long cut = random.nextLong(base, last + 1);
      switch (random.nextInt(4)) {
        case 0 -> {
          index.truncateAfter(cut);
          last = cut;
        }
        case 1 -> {
          index = index.after(cut);
          base = cut;
        }
        default -> {
          for (int left = random.nextInt(mostAdded); left > 0; left--) {
            Slot slot = new Slot(last + 1, last + 1 + random.nextInt(3), ++address, 1 + left);
            index.add(slot.first, slot.last, slot.address, slot.length);
            list.add(slot);
            last = slot.last;
          }
        }
      }
      list.replaceAll(
          old ->
              new Slot(
                  Math.max(old.first, base + 1),
                  Math.min(old.last, last),
                  old.address,
                  old.length));
      list.removeIf(slot -> slot.first > slot.last);
    }

    void compare() {
      List<Slot> found = new ArrayList<>();
      for (int i = 0; i < index.size(); i++) {
        found.add(
            new Slot(index.firstIndex(i), index.lastIndex(i), index.address(i), index.length(i)));
      }
      assertEquals(list, found);
      assertEquals(list.stream().mapToLong(Slot::length).sum(), index.bytes());
    }
  }
}
