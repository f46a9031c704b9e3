package dev.understudy.manager;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.manager.index.NodeMap;
import dev.understudy.manager.index.PartitionList;
import dev.understudy.manager.index.PartitionQueue;
import dev.understudy.manager.index.PartitionSet;
import dev.understudy.protocol.NodeIds;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Compares each collection with the JDK's over random operations. */
class IndexTest {
  private static final int STEPS = 50_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aNodeMapKeepsItsOrderThroughRemovals() {
    NodeMap<String> map = new NodeMap<>();
    Map<Integer, String> model = new LinkedHashMap<>();
    for (int step = 0; step < STEPS; step++) {
      int node = NodeIds.of(random.nextInt(-1, 300), random.nextInt(3));
      assertEquals(model.get(node), map.get(node));
      if (model.remove(node) == null) {
        model.put(node, map.add(node, "at step " + step));
      } else {
        map.remove(node);
      }
    }
    assertEquals(List.copyOf(model.values()), map.values());
  }

  @Test
  void aSetAndAListGiveTheirPartitionsInOrderAndOnce() {
    PartitionSet set = new PartitionSet();
    Set<Integer> model = new TreeSet<>();
    PartitionList list = new PartitionList();
    Set<Integer> listed = new TreeSet<>();
    for (int step = 0; step < STEPS; step++) {
      int partition = random.nextInt(1 + step / 5);
      boolean present = random.nextBoolean();
      assertEquals(
          present ? model.add(partition) : model.remove(partition), set.set(partition, present));
      list.add(partition);
      listed.add(partition);
    }
    assertArrayEquals(model.stream().mapToInt(each -> each).toArray(), set.toArray());
    assertArrayEquals(listed.stream().mapToInt(each -> each).toArray(), list.toArray());
  }

  @Test
  void aQueueGivesTheOldestFirst() {
    PartitionQueue queue = new PartitionQueue();
    Set<Integer> model = new LinkedHashSet<>();
    for (int step = 0; step < STEPS; step++) {
      if (model.isEmpty() || random.nextInt(3) > 0) {
        int partition = random.nextInt(1000);
        queue.add(partition);
        model.add(partition);
      } else {
        int oldest = model.iterator().next();
        model.remove(oldest);
        assertEquals(oldest, queue.take());
      }
    }
  }

  @Test
  void aQueueGivesNothingThatWasRemoved() {
    PartitionQueue queue = new PartitionQueue();
    Set<Integer> model = new TreeSet<>();
    for (int step = 0; step < STEPS; step++) {
      int partition = random.nextInt(200);
      if (random.nextBoolean()) {
        queue.add(partition);
        model.add(partition);
      } else if (model.isEmpty() || random.nextBoolean()) {
        queue.remove(partition);
        model.remove(partition);
      } else {
        assertTrue(model.remove(queue.take()));
      }
      assertEquals(model.size(), queue.size());
    }
  }
}
