package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.Versions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The order in a saved list counts if the service keeps it, and not if it is a hash table's. */
public class HeapOrderTest {
  public interface Jobs {
    @Write
    void push(@Key String key, int job);

    @Read
    String all(@Key String key);
  }

  public record Saved(List<Integer> queue, List<Integer> seen) {}

  public static class Queue implements Jobs, HeapState<Saved> {
    final ArrayDeque<Integer> queue = new ArrayDeque<>();
    Set<Integer> seen = new HashSet<>();

    @Override
    public void push(String key, int job) {
      queue.addLast(job);
      seen.add(job * 7);
    }

    @Override
    public String all(String key) {
      return queue.toString();
    }

    @Override
    public Saved save() {
      return new Saved(new ArrayList<>(queue), new ArrayList<>(seen));
    }

    @Override
    public void load(Saved state) {
      queue.addAll(state.queue());
      seen.addAll(state.seen());
    }
  }

  /** Its hash table lists the same items in another order. */
  public static class Roomy extends Queue {
    public Roomy() {
      seen = new HashSet<>(1024);
    }
  }

  public static class Jumping extends Queue {
    @Override
    public void push(String key, int job) {
      queue.addFirst(job);
      seen.add(job * 7);
    }
  }

  public static class LoadingBackwards extends Queue {
    @Override
    public void load(Saved state) {
      state.queue().forEach(queue::addFirst);
      seen.addAll(state.seen());
    }
  }

  public static class Sorting extends Queue {
    @Override
    public void load(Saved state) {
      state.queue().stream().sorted().forEach(queue::add);
      seen.addAll(state.seen());
    }
  }

  public static class Forgetful extends Queue {
    @Override
    public void load(Saved state) {
      queue.addAll(state.queue());
    }
  }

  /** A right service that saves and loads just as a queue that loads backwards does. */
  public static class OneBucket implements Jobs, HeapState<List<Integer>> {
    private record Job(int number) {
      @Override
      public boolean equals(Object other) {
        return other instanceof Job job && job.number == number;
      }

      @Override
      public int hashCode() {
        return 0;
      }
    }

    private final Map<Job, Integer> jobs = new HashMap<>();

    @Override
    public void push(String key, int job) {
      jobs.computeIfAbsent(new Job(job), Job::number);
    }

    @Override
    public String all(String key) {
      return jobs.values().stream().sorted().toList().toString();
    }

    @Override
    public List<Integer> save() {
      return new ArrayList<>(jobs.values());
    }

    @Override
    public void load(List<Integer> state) {
      state.forEach(job -> push("", job));
    }
  }

  private static final BoundService QUEUE = Services.bind(Queue.class);

  private HeapRig rig;

  @AfterEach
  void close() {
    rig.close();
  }

  /** Returns what the queue then reads as. */
  private Object push(int jobs) {
    for (int job = 1; job <= jobs; job++) {
      rig.call("push", "k", job);
    }
    rig.run(3);
    return rig.call("all", "k");
  }

  private void assertAlarm(String text) {
    assertTrue(rig.alarms.toString().contains(text), rig.alarms.toString());
  }

  @Test
  void aHashTableInAnotherOrderRaisesNoAlarm() {
    BoundService roomy = Services.bind(Roomy.class);
    rig = new HeapRig(QUEUE, QUEUE);
    int primary = rig.primary();
    rig.restart((primary + 1) % 3, roomy);
    Object seen = push(9);

    rig.nodes.get((primary + 2) % 3).wipe();
    rig.start((primary + 2) % 3, roomy);
    rig.run(4);
    rig.awaitWhole();
    rig.nodes.get(primary).kill();

    assertEquals(seen, rig.call("all", "k"));
    rig.run(3);
    assertEquals(List.of(), rig.alarms);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 2", "1, 5", "2, 5"})
  void aBackupWhoseQueueIsInAnotherOrderNeverAnswersFromIt(int offset, int jobs) {
    rig = new HeapRig(QUEUE, QUEUE);
    int primary = rig.primary();
    int odd = (primary + offset) % 3;
    rig.restart(odd, Services.bind(Jumping.class));
    Object seen = push(jobs);

    rig.nodes.get(primary).kill();

    assertEquals(seen, rig.call("all", "k"));
    rig.run(3);
    assertAlarm("node:" + odd + " partition 0 has stopped");
    assertAlarm("another order");
  }

  @Test
  void aQueueInAnotherOrderRaisesAnAlarmThoughThePrimaryStays() {
    rig = new HeapRig(QUEUE, QUEUE);
    int odd = (rig.primary() + 1) % 3;
    rig.restart(odd, Services.bind(Jumping.class));

    push(5);

    assertAlarm("node:" + odd);
    assertAlarm("another order than on the primary");
  }

  /** Returns the primary. */
  private int copyToBackups(int count, BoundService service) {
    int primary = rig.primary();
    for (int offset = 1; offset <= count; offset++) {
      int node = (primary + offset) % 3;
      rig.nodes.get(node).wipe();
      rig.start(node, service);
      rig.run(5);
    }
    return primary;
  }

  @Test
  void aHashTableThatPassesForAQueueIsServedWithoutAnOperator() {
    BoundService table = Services.bind(OneBucket.class);
    rig = new HeapRig(QUEUE, table);
    Object seen = push(5);
    int primary = copyToBackups(2, table);
    assertFalse(rig.alarms.toString().contains("has stopped"), rig.alarms.toString());

    rig.nodes.get(primary).kill();
    assertEquals(seen, rig.call("all", "k"));

    rig.restartAll(table);
    assertEquals(seen, rig.call("all", "k"));
    assertEquals("[1, 2, 3, 4, 5, 6]", push(6));
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 2", "1, 5", "2, 5"})
  void copiesThatLoadAQueueBackwardsAnswerInTheOrderThatWasSaved(int copies, int jobs) {
    BoundService backwards = Services.bind(LoadingBackwards.class);
    rig = new HeapRig(QUEUE, backwards);
    Object seen = push(jobs);
    int primary = copyToBackups(copies, backwards);

    rig.nodes.get(primary).kill();
    assertEquals(seen, rig.call("all", "k"));

    rig.restartAll(backwards);
    assertEquals(seen, rig.call("all", "k"));
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void soDoesANewVersionThatLoadsItBackwards() {
    BoundService backwards = Services.bind(LoadingBackwards.class);
    rig = new HeapRig(QUEUE, new Versions(List.of(1L), 1, name -> QUEUE, () -> {}));
    Object seen = push(5);

    rig.restartAll(
        new Versions(List.of(1L, 2L), 2, name -> name == 1 ? QUEUE : backwards, () -> {}));

    assertEquals(seen, rig.call("all", "k"));
  }

  @Test
  void aHashTableThatPassesForAQueueRaisesNoAlarm() {
    BoundService table = Services.bind(OneBucket.class);
    rig = new HeapRig(QUEUE, table);
    push(5);

    copyToBackups(2, table);

    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void copiesWhoseLoadSortsAQueueDoNotAnswerFromIt() {
    BoundService sorting = Services.bind(Sorting.class);
    rig = new HeapRig(QUEUE, sorting);
    rig.call("push", "k", 2);
    rig.call("push", "k", 1);
    rig.run(3);

    rig.nodes.get(copyToBackups(2, sorting)).kill();

    assertEquals("[2, 1]", rig.call("all", "k"));
    rig.restartAll(sorting);
    assertEquals("[2, 1]", rig.call("all", "k"));
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  @ExpectedToFail(
      value = "A new version's load may sort on purpose",
      withExceptions = AssertionError.class)
  void norDoesANewVersionWhoseLoadSortsIt() {
    BoundService sorting = Services.bind(Sorting.class);
    rig = new HeapRig(QUEUE, new Versions(List.of(1L), 1, name -> sorting, () -> {}));
    rig.call("push", "k", 2);
    rig.call("push", "k", 1);

    rig.restartAll(new Versions(List.of(1L, 2L), 2, name -> sorting, () -> {}));

    assertNotEquals("[1, 2]", rig.call("all", "k"));
  }

  @Test
  void aLoadThatLosesSomethingRaisesAnAlarmThoughNoWriteFollows() {
    BoundService forgetful = Services.bind(Forgetful.class);
    rig = new HeapRig(QUEUE, forgetful);
    push(2);
    int backup = (rig.primary() + 1) % 3;

    rig.nodes.get(backup).wipe();
    rig.start(backup, forgetful);
    rig.run(5);

    assertAlarm("saves another state than it was loaded with");
  }
}
