package dev.understudy.simulation;

import static dev.understudy.simulation.NoteVersions.afterUpgrade;
import static java.util.Comparator.comparing;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.KeyState;
import dev.understudy.simulation.NoteVersions.Notes;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A version that changes a stored state takes no write to it, whatever its fields hold. */
class LossyLoadTest {
  private static final long START_MILLIS = 1_700_000_000_000L;
  private static final Comparator<Job> BY_NAME = comparing(Job::name);

  record Job(String name, int size, long dueMillis) {}

  record Jobs(List<Job> jobs, long notedMillis) {}

  static class Plain implements Notes, KeyState<Jobs> {
    Collection<Job> jobs = new ArrayList<>();
    final Set<String> names = new HashSet<>();

    @Override
    public void add(String key, String name) {
      put(new Job(name, name.length(), START_MILLIS + name.length()));
    }

    void put(Job job) {
      jobs.add(job);
    }

    Stream<Job> listed() {
      return jobs.stream();
    }

    Stream<Job> taken(List<Job> saved) {
      return saved.stream();
    }

    long notedMillis() {
      return START_MILLIS;
    }

    @Override
    public List<String> all(String key) {
      return listed().map(Job::name).sorted().toList();
    }

    @Override
    public Jobs save() {
      return new Jobs(listed().toList(), notedMillis());
    }

    @Override
    public void load(Jobs saved) {
      taken(saved.jobs).forEach(this::put);
      saved.jobs.forEach(job -> names.add(job.name));
    }
  }

  static class Sorting extends Plain {
    @Override
    Stream<Job> taken(List<Job> saved) {
      return saved.stream().sorted(BY_NAME);
    }
  }

  static final class SortingTuples extends Sorting {
    private final Collection<Object[]> tuples = new ArrayDeque<>();

    @Override
    void put(Job job) {
      tuples.add(new Object[] {job.name, job.size, job.dueMillis});
    }

    @Override
    Stream<Job> listed() {
      return tuples.stream().map(each -> new Job((String) each[0], (int) each[1], (long) each[2]));
    }
  }

  static final class SortingBesideALock extends Sorting {
    final ReentrantLock lock = new ReentrantLock();
  }

  static final class Task {
    final Job job;

    Task(Job job) {
      this.job = job;
    }
  }

  static final class SortingImmutably extends Sorting {
    record Frozen(Map<String, List<Task>> byOwner) {}

    private Frozen frozen = new Frozen(Map.of());

    @Override
    void put(Job job) {
      frozen =
          new Frozen(
              Map.of("ann", Stream.concat(listed(), Stream.of(job)).map(Task::new).toList()));
    }

    @Override
    Stream<Job> listed() {
      return frozen.byOwner.values().stream().flatMap(List::stream).map(task -> task.job);
    }
  }

  static final class SortingAnArray extends Sorting {
    private Job[] array = {};

    @Override
    void put(Job job) {
      array = Stream.concat(listed(), Stream.of(job)).toArray(Job[]::new);
    }

    @Override
    Stream<Job> listed() {
      return Stream.of(array);
    }
  }

  static class Lengths implements Notes, KeyState<List<Integer>> {
    int[] lengths = {};

    @Override
    public void add(String key, String note) {
      lengths = IntStream.concat(IntStream.of(lengths), IntStream.of(note.length())).toArray();
    }

    @Override
    public List<String> all(String key) {
      return save().stream().map(String::valueOf).toList();
    }

    @Override
    public List<Integer> save() {
      return IntStream.of(lengths).boxed().toList();
    }

    @Override
    public void load(List<Integer> saved) {
      lengths = saved.stream().mapToInt(each -> each).toArray();
    }
  }

  static final class SortedLengths extends Lengths {
    @Override
    public void load(List<Integer> saved) {
      super.load(saved.stream().sorted().toList());
    }
  }

  @Test
  void aSortedArrayWithARepeatedNumberSavesNothing() {
    String answers = afterUpgrade(Lengths.class, SortedLengths.class, "pear", "fig", "plum");

    assertTrue(answers.contains("load and save lose stored values"), answers);
  }

  static final class SortingAndAdding extends Sorting {
    @Override
    Stream<Job> taken(List<Job> saved) {
      return super.taken(
          Stream.concat(saved.stream(), Stream.of(new Job("a", 1, 0))).distinct().toList());
    }
  }

  static final class MixingUp extends Plain {
    @Override
    Stream<Job> taken(List<Job> saved) {
      var sizes = saved.stream().map(Job::size).sorted(Comparator.reverseOrder()).iterator();
      return saved.stream().map(job -> new Job(job.name, sizes.next(), job.dueMillis));
    }
  }

  static final class Rounding extends Plain {
    @Override
    void put(Job job) {
      jobs.add(new Job(job.name, job.size, job.dueMillis / 60_000 * 60_000));
    }
  }

  static final class ForgettingItsTime extends Plain {
    private final LocalDateTime created = LocalDateTime.of(2026, 3, 1, 12, 0);

    @Override
    long notedMillis() {
      return created.toInstant(ZoneOffset.UTC).toEpochMilli();
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        SortingTuples.class,
        SortingBesideALock.class,
        SortingImmutably.class,
        SortingAnArray.class,
        SortingAndAdding.class,
        CachingAndSorting.class,
        MixingUp.class,
        Rounding.class,
        ForgettingItsTime.class
      })
  void aWrongVersionSavesNothing(Class<?> version) {
    String answers = afterUpgrade(Plain.class, version, "pear", "fig", "peach");

    assertTrue(answers.contains("load and save lose stored values"), answers);
  }

  static class Heaping extends Plain {
    private final List<String> history = new ArrayList<>();

    Heaping() {
      jobs = new PriorityQueue<>(BY_NAME);
    }

    @Override
    void put(Job job) {
      super.put(job);
      history.add(job.name + history.size());
    }
  }

  /** Its list has the table's order, but is not what it saves. */
  static final class CachingItsTable extends Plain {
    private final Map<Character, List<Job>> byInitial = new HashMap<>(256);

    @Override
    void put(Job job) {
      byInitial.computeIfAbsent(job.name.charAt(0), none -> new ArrayList<>()).add(job);
      jobs = listed().toList();
    }

    @Override
    Stream<Job> listed() {
      return byInitial.values().stream().flatMap(List::stream);
    }
  }

  /** Its save lists the table once, and keeps that list until the next change. */
  static class Caching extends Plain {
    private List<Job> cached = List.of();

    Caching() {
      jobs = new PriorityQueue<>(BY_NAME);
    }

    @Override
    Stream<Job> listed() {
      cached = cached.size() == jobs.size() ? cached : List.copyOf(jobs);
      return cached.stream();
    }
  }

  static final class CachingAndSorting extends Caching {
    @Override
    Stream<Job> taken(List<Job> saved) {
      jobs = new ArrayList<>();
      return saved.stream().sorted(BY_NAME);
    }
  }

  static final class AddingAJob extends Plain {
    @Override
    Stream<Job> taken(List<Job> saved) {
      return Stream.concat(saved.stream(), Stream.of(new Job("z", 1, START_MILLIS + 1))).distinct();
    }

    @Override
    void put(Job job) {
      jobs.remove(job);
      super.put(job);
    }
  }

  static final class NeverNotingLess extends Plain {
    final Instant never = Instant.MIN;
    private Instant lastNoted = Instant.EPOCH;

    @Override
    public void load(Jobs saved) {
      super.load(saved);
      lastNoted = Instant.ofEpochMilli(saved.notedMillis);
    }

    @Override
    long notedMillis() {
      return Math.max(lastNoted.toEpochMilli(), START_MILLIS + 60_000);
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Heaping.class,
        CachingItsTable.class,
        AddingAJob.class,
        Caching.class,
        NeverNotingLess.class
      })
  void norDoesOneThatMeansNoHarmAndItsStateCanStillBeRead(Class<?> version) {
    String answers = afterUpgrade(Plain.class, version, "pear", "fig", "peach");

    String mark = version == NeverNotingLess.class ? "@Migrates(\"notedMillis\")" : "@Migrates";
    assertTrue(answers.contains("mark the class " + mark + "; it changed nothing"), answers);
    String ofItsLoad = version == AddingAJob.class ? ", z" : "";
    assertTrue(answers.endsWith(" [fig, peach, pear" + ofItsLoad + "]"), answers);
  }
}
