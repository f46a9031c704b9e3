package dev.understudy.env;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SlotsTest {
  private final Slots<Object> slots = new Slots<>();

  @Test
  void queuesThatShareSlotsBehaveAsListsOfTheirOwn() {
    List<Slots<Object>.Queue> queues = List.of(slots.new Queue(), slots.new Queue());
    List<List<Object>> models = List.of(new ArrayList<>(), new ArrayList<>());
    Random random = new Random(1);
    for (int step = 0; step < 20_000; step++) {
      int which = random.nextInt(queues.size());
      Slots<Object>.Queue queue = queues.get(which);
      List<Object> model = models.get(which);
      if (model.isEmpty() || random.nextBoolean()) {
        model.add(new Object());
        queue.add(model.get(model.size() - 1));
      } else if (random.nextBoolean()) {
        assertSame(model.remove(0), queue.removeOldest());
      } else {
        queue.remove(model.remove(random.nextInt(model.size())));
      }
      assertEquals(model.isEmpty(), queue.isEmpty());
      if (!model.isEmpty()) {
        assertSame(model.get(0), queue.oldest());
        assertSame(model.get(model.size() - 1), queue.newest());
      }
    }
  }
}
