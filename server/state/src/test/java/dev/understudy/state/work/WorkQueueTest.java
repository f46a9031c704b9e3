package dev.understudy.state.work;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkQueueTest {
  private final World world = new World(1);
  private final List<Integer> ran = new ArrayList<>();
  private final List<Integer> batchEnds = new ArrayList<>();

  @Test
  void aShortTurnsTasksShareABatch() {
    addInOneTurn(40);
    assertEquals(List.of(40), batchEnds);
  }

  @Test
  void aLongTurnSendsAFewSmallBatchesAhead() {
    addInOneTurn(500);
    assertEquals(List.of(48, 96, 144, 500), batchEnds);
    assertEquals(IntStream.range(0, 500).boxed().toList(), ran);
  }

  private void addInOneTurn(int tasks) {
    world.takeRareBranches(false);
    Environment env = world.add("node").start();
    WorkQueue queue = new WorkQueue(env, ofSeconds(1).toNanos(), this::onBatchEnd);
    env.schedule(0, () -> IntStream.range(0, tasks).forEach(n -> queue.add(() -> ran.add(n))));
    world.runFor(ofSeconds(1));
  }

  private Runnable onBatchEnd() {
    batchEnds.add(ran.size());
    return () -> {};
  }
}
