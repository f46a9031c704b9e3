package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Read;
import dev.understudy.api.Rows;
import dev.understudy.api.Setting;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.api.Write;
import dev.understudy.simulation.explore.Explorer;
import dev.understudy.simulation.junit.Trial;
import dev.understudy.simulation.junit.UnderFaults;
import dev.understudy.workload.history.Request;
import dev.understudy.workload.load.Call;
import dev.understudy.workload.load.Draw;
import dev.understudy.workload.load.Workload;
import dev.understudy.workload.scenario.Scenario;
import java.time.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service that is not the inbox, as a user would test it. */
public class OwnServiceTest {
  public interface Counters {
    @Write
    long add(@Key String name, int amount);

    @Read
    long get(@Key String name);
  }

  public static class HeapCounters implements Counters, HeapState<Map<String, Long>> {
    Map<String, Long> counts = new HashMap<>();

    @Override
    public long add(String name, int amount) {
      return counts.merge(name, (long) amount, Long::sum);
    }

    @Override
    public long get(String name) {
      return counts.getOrDefault(name, 0L);
    }

    @Override
    public Map<String, Long> save() {
      return counts;
    }

    @Override
    public void load(Map<String, Long> state) {
      counts = state;
    }
  }

  /** What it keeps goes by the real clock and by the order of a hash table. No answer shows it. */
  public static class Moody extends HeapCounters {
    @Override
    public long add(String name, int amount) {
      Map<Object, Long> byAddress = new HashMap<>();
      counts.values().stream().limit(8).forEach(count -> byAddress.put(new Object(), count));
      counts.put("some count", byAddress.values().stream().findFirst().orElse(0L));
      counts.put("changed at", System.nanoTime());
      return super.add(name, amount);
    }
  }

  /** The same with an instance for each key. */
  public static class MoodyCounter implements Counters, KeyState<List<Long>> {
    private long count;
    private long changedNanos;

    @Override
    public long add(String name, int amount) {
      changedNanos = System.nanoTime();
      count += amount;
      return count;
    }

    @Override
    public long get(String name) {
      return count;
    }

    @Override
    public List<Long> save() {
      return List.of(count, changedNanos);
    }

    @Override
    public void load(List<Long> state) {
      count = state.get(0);
      changedNanos = state.get(1);
    }
  }

  /** Forgets its state whenever it is loaded. */
  public static class Forgetful extends HeapCounters {
    @Override
    public void load(Map<String, Long> state) {}
  }

  /** Every answer depends on the time and randomness of the writes before it. */
  public static class Stamping extends HeapCounters {
    private final Clock clock;
    private final RandomGenerator random;

    public Stamping(Clock clock, RandomGenerator random) {
      this.clock = clock;
      this.random = random;
    }

    @Override
    public long add(String name, int amount) {
      return counts.merge(name, clock.millis() + random.nextInt(), Long::sum);
    }
  }

  public static class StoredStamps implements Counters {
    private final Store store;
    final Clock clock;

    public StoredStamps(Store store, Clock clock) {
      this.store = store;
      this.clock = clock;
    }

    @Override
    public long add(String name, int amount) {
      long before = stamp(name);
      store.rows(name).put(Rows.key(0), Rows.key(clock.millis()));
      return before;
    }

    @Override
    public long get(String name) {
      return stamp(name);
    }

    private long stamp(String name) {
      byte[] held = store.rows(name).get(Rows.key(0));
      return held == null ? 0 : Rows.number(held);
    }
  }

  public static class AsksTheTimeInReads extends StoredStamps {
    public AsksTheTimeInReads(Store store, Clock clock) {
      super(store, clock);
    }

    @Override
    public long get(String name) {
      return clock.millis() - super.get(name);
    }
  }

  /** Its reads ask the clock, and show what another key's write has left. */
  public static class AgesInAField extends StampsInAField {
    public AgesInAField(Store store, Clock clock) {
      super(store, clock);
    }

    @Override
    public long get(String name) {
      return clock.millis() - super.get(name);
    }
  }

  /** Its timers change the count and throw: all, or those that follow another key's write. */
  public static class FailsLater extends StoredStamps {
    private final Timers<Counters> timers;
    private final boolean always;

    public FailsLater(
        Store store,
        Clock clock,
        Timers<Counters> timers,
        @Setting(name = "always", orElse = "true") boolean always) {
      super(store, clock);
      this.timers = timers;
      this.always = always;
    }

    @Override
    public long add(String name, int amount) {
      long before = super.add(name, amount);
      if (amount != Integer.MIN_VALUE) {
        timers.set(
            "at " + before, clock.instant().plusMillis(100), it -> it.add(name, Integer.MIN_VALUE));
      } else if (always || get(name.equals("u0") ? "u1" : "u0") != 0) {
        throw new IllegalStateException("too late");
      }
      return before;
    }
  }

  public static class TossesInReads extends StoredStamps {
    private final RandomGenerator random;

    public TossesInReads(Store store, Clock clock, RandomGenerator random) {
      super(store, clock);
      this.random = random;
    }

    @Override
    public long get(String name) {
      return random.nextLong();
    }
  }

  /** Its fields are a cache of its rows, or, if it does not write them, all that it has. */
  public static class Caching implements Counters {
    private final Store store;
    private final boolean writesRows;
    private final Map<String, Long> cache = new HashMap<>();

    public Caching(Store store, @Setting(name = "rows", orElse = "true") boolean writesRows) {
      this.store = store;
      this.writesRows = writesRows;
    }

    @Override
    public long add(String name, int amount) {
      long sum = get(name) + amount;
      cache.put(name, sum);
      if (writesRows) {
        store.rows(name).put(Rows.key(0), Rows.key(sum));
      }
      return sum;
    }

    @Override
    public long get(String name) {
      return cache.computeIfAbsent(name, this::stored);
    }

    private long stored(String name) {
      byte[] held = store.rows(name).get(Rows.key(0));
      return held == null ? 0 : Rows.number(held);
    }
  }

  /** Keeps its time in a field, outside the store and shared by all keys. */
  public static class StampsInAField extends StoredStamps {
    private long last;

    public StampsInAField(Store store, Clock clock) {
      super(store, clock);
    }

    @Override
    public long add(String name, int amount) {
      last = clock.millis();
      return 0;
    }

    @Override
    public long get(String name) {
      return last;
    }
  }

  public static class StaysSmall implements Workload {
    @Override
    public Map<String, Double> mix() {
      return Map.of("add", 1.0);
    }

    @Override
    public String filler() {
      return "add";
    }

    @Override
    public Call call(String operation, Draw draw) {
      return draw.call("add", draw.key(), 1);
    }

    @Override
    public List<Call> readBack(Draw draw) {
      return List.of(draw.call("get", draw.key()));
    }

    @Override
    public List<String> violations(String key, List<Request> requests) {
      return requests.stream()
              .anyMatch(request -> request.result() instanceof Long count && count > 5)
          ? List.of(key + " passed 5")
          : List.of();
    }
  }

  /** A checker with a bug of its own. */
  public static class Throws extends StaysSmall {
    @Override
    public List<String> violations(String key, List<Request> requests) {
      throw new IllegalArgumentException("a checker's bug");
    }
  }

  private static Result run(Subject subject) {
    return new Simulation(
            Scenario.parse("[workload]\nusers = 3\nrate = 20\nduration = '1s'"), subject, 1)
        .run();
  }

  @UnderFaults(service = HeapCounters.class, seeds = 4)
  void keepsEveryPromise(Trial trial) {
    assertNotEquals(0, trial.run().number("acked_writes"));
  }

  @UnderFaults(service = Stamping.class, seeds = 2)
  void aHeapServiceMayKeepTheLoggedTimeAndRandomness(Trial trial) {
    assertEquals(0, trial.run().number("undecided_keys"));
  }

  @UnderFaults(service = StoredStamps.class, seeds = 2)
  void aStoreServiceMayKeepTheLoggedTime(Trial trial) {
    assertEquals(0, trial.run().number("undecided_keys"));
  }

  @Test
  void aServiceThatUsesTheLoggedTimeIsStillChecked() {
    Scenario shared =
        Scenario.parse(
            "[fleet]\npartitions = 1\n[workload]\nusers = 3\nrate = 20\nduration = '1s'");

    Result result =
        new Simulation(shared, Subject.of(StampsInAField.class, Map.of(), null), 1).run();

    assertTrue(result.firstViolation().contains("not linearizable"), result.firstViolation());
  }

  @Test
  void aCachePassesAFailoverAndAStateThatIsOnlyInAFieldDoesNot() {
    Scenario failover =
        Scenario.parse(
            """
            [workload]
            users = 30
            rate = 100
            duration = '3s'
            [[fault]]
            at = '1s'
            do = 'kill'
            target = 'node:0'
            """);

    Result cached = new Simulation(failover, Subject.of(Caching.class, Map.of(), null), 1).run();
    Result lost =
        new Simulation(failover, Subject.of(Caching.class, Map.of("rows", "false"), null), 1).run();

    assertEquals("", cached.firstViolation());
    assertTrue(lost.firstViolation().contains("not linearizable"), lost.firstViolation());
  }

  @Test
  void aReadThatAsksTheTimeIsNotBlamed() {
    assertEquals("", run(Subject.of(AsksTheTimeInReads.class, Map.of(), null)).firstViolation());
  }

  @Test
  void aReadThatAsksTheTimeIsStillChecked() {
    String found = runInOnePartition(AgesInAField.class, Map.of(), 20);
    assertTrue(found.contains("not linearizable"), found);
  }

  /** A busy key is checked in another way. */
  @ParameterizedTest
  @ValueSource(ints = {20, 600})
  void aTimerMayThrowOnlyWhereTheModelDoes(int rate) {
    String agreed = runInOnePartition(FailsLater.class, Map.of(), rate);
    // An objection to the history would come before this one.
    assertTrue(agreed.startsWith("a timer's or a message's call of add"), agreed);
    String found = runInOnePartition(FailsLater.class, Map.of("always", "false"), rate);
    assertTrue(found.contains("not linearizable") && found.contains("too late"), found);
  }

  private static String runInOnePartition(
      Class<?> service, Map<String, String> settings, int rate) {
    Scenario shared =
        Scenario.parse(
            "[fleet]\npartitions = 1\n[workload]\nusers = 3\nduration = '1s'\nrate = " + rate);
    return new Simulation(shared, Subject.of(service, settings, null), 1).run().firstViolation();
  }

  @Test
  void aCallThatBreaksTheFrameworksRulesFailsTheRun() {
    Result result = run(Subject.of(TossesInReads.class, Map.of(), null));

    assertTrue(result.firstViolation().contains("only a @Write method"), result.firstViolation());
  }

  @UnderFaults(service = Moody.class, seeds = 3)
  void aHeapServiceNeedNotBeDeterministic(Trial trial) {
    assertEquals(0, trial.run().number("undecided_keys"));
  }

  @UnderFaults(service = MoodyCounter.class, seeds = 3)
  void norNeedOneWithAStateForEachKey(Trial trial) {
    assertEquals(0, trial.run().number("undecided_keys"));
  }

  @Test
  void aLoadThatForgetsFailsTheRun() {
    Result result = run(Subject.of(Forgetful.class, Map.of(), null));

    assertTrue(result.firstViolation().contains("load does not take all"), result.firstViolation());
  }

  @Test
  void anInvariantOfTheUsersIsChecked() {
    Result result = run(Subject.of(HeapCounters.class, Map.of(), StaysSmall.class));
    assertTrue(result.firstViolation().contains("passed 5"), result.firstViolation());
  }

  @Test
  void aSeedThatThrowsInACheckerFailsAndExplorationGoesOn() {
    Explorer.Findings findings =
        new Explorer(Subject.of(HeapCounters.class, Map.of(), Throws.class), null)
            .threads(2)
            .shrink(0)
            .explore(1, 3);
    assertEquals(3, findings.failures().size());
    for (Explorer.Failure failure : findings.failures()) {
      assertEquals("exception", failure.rule());
      assertTrue(failure.violation().contains("a checker's bug"), failure.violation());
    }
  }

  @Test
  void aFailureIsShrunkToAFewFaultsAndReplays() {
    Subject subject = Subject.of(Forgetful.class, Map.of(), null);
    Explorer.Failure failure =
        new Explorer(subject, null)
            .threads(2)
            .stopAfter(1)
            .shrink(1)
            .explore(1, 100)
            .failures()
            .get(0);
    assertTrue(failure.scenario().faults().size() <= 2, failure.scenario().toToml());
    Result replay =
        new Simulation(Scenario.parse(failure.scenario().toToml()), subject, failure.replaySeed())
            .run();
    assertEquals(failure.violation(), replay.firstViolation());
  }
}
