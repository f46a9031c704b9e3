package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.RequestId;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes of a heap service that wait together. */
public class SharedSavesTest {
  private static final int SPOILING = -1;
  private static final int WARY = 7;

  public static class Spoilable extends OwnServiceTest.HeapCounters {
    @Override
    public long add(String name, int amount) {
      if (amount == SPOILING) {
        counts.put("spoiled", null);
      } else if (amount == WARY && counts.containsKey("spoiled")) {
        throw new AssertionError("it is spoiled");
      }
      return super.add(name, amount);
    }
  }

  private static final BoundService COUNTERS = Services.bind(Spoilable.class);
  private final HeapRig rig = new HeapRig(COUNTERS, COUNTERS);

  @AfterEach
  void close() {
    rig.close();
  }

  private long reached(String point) {
    Number count = rig.world.coverage().counts().get(point);
    return count == null ? 0 : count.longValue();
  }

  private void assertCountOnceEach(int writes, List<CompletableFuture<Object>> answers) {
    assertEquals(
        LongStream.rangeClosed(1, writes).boxed().toList(),
        answers.stream().map(rig::await).filter(Long.class::isInstance).sorted().toList());
    assertEquals((long) writes, rig.call("get", "k"));
  }

  @Test
  void theOneThatSpoilsTheirSaveIsFoundWithFewMoreSaves() {
    var answers =
        IntStream.range(0, 200)
            .mapToObj(i -> rig.send("add", "k", i == 150 ? SPOILING : 1))
            .toList();

    assertCountOnceEach(199, answers);
    assertTrue(rig.await(answers.get(150)).toString().contains("cannot be saved"));
    long undone = reached("a group of writes is undone");
    assertTrue(undone > 1 && undone < 20, undone + " groups were undone");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 400, 1000, 2000})
  void eachTakesEffectOnceThoughThePrimaryLosesPowerWhileItLogsThem(int micros) {
    int primary = rig.primary();
    var answers = IntStream.range(0, 200).mapToObj(i -> rig.send("add", "k", 1)).toList();
    rig.await(() -> reached("writes share a save") > 0);
    rig.world.runFor(Duration.ofNanos(1000L * micros));
    rig.nodes.get(primary).powerLoss();

    assertCountOnceEach(200, answers);
  }

  @Test
  void aRepeatGetsItsFirstResultFromTheNextPrimary() {
    List<RequestId> ids = IntStream.range(0, 5).mapToObj(i -> rig.newId()).toList();
    var first = ids.stream().map(id -> rig.send(id, "add", "k", 1)).toList();
    assertCountOnceEach(5, first);
    assertTrue(reached("writes share a save") > 0);
    rig.nodes.get(rig.primary()).kill();

    for (int i = 0; i < ids.size(); i++) {
      assertEquals(first.get(i).join(), rig.await(rig.send(ids.get(i), "add", "k", 1)));
    }
    assertEquals(5L, rig.call("get", "k"));
  }

  @Test
  void noneFailsForWhatADroppedWriteDidBeforeIt() {
    var answers =
        IntStream.range(0, 20)
            .mapToObj(i -> rig.send("add", "k", i % 2 == 0 ? SPOILING : WARY))
            .toList();
    answers.forEach(rig::await);

    assertEquals(10L * WARY, rig.call("get", "k"));
  }
}
