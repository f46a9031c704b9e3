package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.Versions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No failure or upgrade changes the order that a heap service answers in. */
public class HeapOrderTest {
  public interface Jobs {
    @Write
    void push(@Key String key, int job);

    @Read
    String all(@Key String key);
  }

  public record Saved(List<Integer> queue, Set<Integer> seen) {}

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
      return new Saved(new ArrayList<>(queue), seen);
    }

    @Override
    public void load(Saved state) {
      queue.addAll(state.queue());
      seen.addAll(state.seen());
    }
  }

  /** Its hash table holds the same items in another order. */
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

  /** It lists a hash table, which comes back just as a queue that loads backwards does. */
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

  /** The same service, once it saves its list in one order. */
  public static class SortedBucket extends OneBucket {
    @Override
    public List<Integer> save() {
      return super.save().stream().sorted().toList();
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

    assertEquals("[1, 2, 3, 4, 5, 6, 7, 8, 9]", seen);
    assertEquals(seen, rig.call("all", "k"));
    rig.run(3);
    assertEquals(List.of(), rig.alarms);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 2", "1, 5", "2, 5"})
  void aBackupThatWouldHaveQueuedInAnotherOrderAnswersInThePrimarys(int offset, int jobs) {
    rig = new HeapRig(QUEUE, QUEUE);
    int primary = rig.primary();
    int odd = (primary + offset) % 3;
    rig.restart(odd, Services.bind(Jumping.class));
    Object seen = push(jobs);

    rig.nodes.get(primary).kill();

    assertEquals(seen, rig.call("all", "k"));
    assertEquals(List.of(), rig.alarms);
  }

  /** Returns the primary. */
  private int copyToBackups(int count, Service service) {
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
  void aHashTableThatIsSavedSortedIsServedWithoutAnOperator() {
    BoundService table = Services.bind(SortedBucket.class);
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
  @ValueSource(classes = {LoadingBackwards.class, OneBucket.class})
  void aListThatComesBackBackwardsShowsAtTheSecondWrite(Class<?> code) {
    assertAlwaysAnswers("[2]", Services.bind(code));
  }

  @Test
  void aNewVersionThatLoadsAQueueBackwardsIsNotUsed() {
    BoundService backwards = Services.bind(LoadingBackwards.class);
    rig = new HeapRig(QUEUE, new Versions(List.of(1L), 1, name -> QUEUE, () -> {}));
    Object seen = push(5);

    rig.restartAll(
        new Versions(List.of(1L, 2L), 2, name -> name == 1 ? QUEUE : backwards, () -> {}));

    assertEquals(seen, rig.call("all", "k"));
  }

  @Test
  void aHashTableThatIsSavedSortedRaisesNoAlarm() {
    BoundService table = Services.bind(SortedBucket.class);
    rig = new HeapRig(QUEUE, table);
    push(5);

    copyToBackups(2, table);

    assertEquals(List.of(), rig.alarms);
  }

  /** Keeps the map that it is loaded with. */
  public static class Linked implements Jobs, HeapState<Map<Integer, Boolean>> {
    private Map<Integer, Boolean> jobs = new LinkedHashMap<>();

    @Override
    public void push(String key, int job) {
      jobs.put(job, true);
    }

    @Override
    public String all(String key) {
      return jobs.keySet().toString();
    }

    @Override
    public Map<Integer, Boolean> save() {
      return jobs;
    }

    @Override
    public void load(Map<Integer, Boolean> state) {
      jobs = state;
    }
  }

  @Test
  void aLinkedMapKeepsItsOrder() {
    assertAlwaysAnswers("[2, 1]", Services.bind(Linked.class));
  }

  @Test
  void aLoadThatSortsAQueueShowsAtTheFirstWriteThatItWouldMove() {
    assertAlwaysAnswers("[2]", Services.bind(Sorting.class));
  }

  private void assertAlwaysAnswers(String order, BoundService code) {
    Versions first = new Versions(List.of(1L), 1, name -> code, () -> {});
    rig = new HeapRig(QUEUE, first);
    rig.call("push", "k", 2);
    rig.call("push", "k", 1);
    assertEquals(order, rig.call("all", "k"));

    rig.nodes.get(copyToBackups(2, first)).kill();
    assertEquals(order, rig.call("all", "k"));
    rig.restartAll(first);
    assertEquals(order, rig.call("all", "k"));
    rig.restartAll(new Versions(List.of(1L, 2L), 2, name -> code, () -> {}));
    assertEquals(order, rig.call("all", "k"));
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void aWriteThatLoadWouldLoseAPartOfIsDropped() {
    rig = new HeapRig(QUEUE, Services.bind(Forgetful.class));
    String answer = String.valueOf(rig.call("push", "k", 1));

    assertTrue(answer.contains("load does not take all that save gives"), answer);
    assertEquals("[]", rig.call("all", "k"));
  }
}
