package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.KeyState;
import dev.understudy.api.Timers;
import dev.understudy.node.replica.due.DueQueue;
import dev.understudy.protocol.LaterCalls;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.BoundService;
import dev.understudy.service.ForwardingMachine;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.WrappedService;
import dev.understudy.service.encoding.Names;
import dev.understudy.service.rows.DueIndex;
import dev.understudy.service.rows.OverdueCounts;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.TimerRow;
import dev.understudy.service.schema.Schemas;
import dev.understudy.simulation.Bell.Ring;
import dev.understudy.simulation.inboxes.OwnInbox;
import dev.understudy.simulation.inboxes.TimedInbox;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.ResumeTimers;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimersTest {
  private static final BoundService STORED = Services.bind(Bell.InAStore.class);

  static List<Class<?>> kinds() {
    return List.of(Bell.InAStore.class, Bell.ByKey.class, Bell.OnTheHeap.class);
  }

  private static HeapRig rigOf(Class<?> kind) {
    BoundService service = Services.bind(kind);
    return new HeapRig(service, service);
  }

  private static List<Ring> rings(HeapRig rig) {
    return ((List<?>) rig.call("rings", "ann")).stream().map(Ring.class::cast).toList();
  }

  private static List<String> rung(HeapRig rig) {
    return rings(rig).stream().map(Ring::name).toList();
  }

  private static void assertSays(String expected, @Nullable Object text) {
    assertTrue(String.valueOf(text).contains(expected), String.valueOf(text));
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void eachFiresOnceAtItsTimeThroughAFailoverAndARestart(Class<?> kind) {
    try (HeapRig rig = rigOf(kind)) {
      rig.call("set", "ann", "moved", 1000L);
      long moved = (Long) rig.call("set", "ann", "moved", 20_000L) + 20_000;
      long first = (Long) rig.call("set", "ann", "first", 5000L) + 5000;
      rig.call("set", "ann", "cancelled", 1000L);
      rig.call("cancel", "ann", "cancelled");
      rig.call("cancel", "bob", "first");
      rig.nodes.get(rig.primary()).kill();
      rig.run(7);
      rig.restartAll(Services.bind(kind));
      rig.run(10);

      assertEquals(List.of("first", "moved"), rung(rig));
      assertEquals(first + 10.0, (double) rings(rig).get(0).millis(), 10);
      assertEquals(moved + 10.0, (double) rings(rig).get(1).millis(), 10);
    }
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void anExceptionKeepsItsTimerAndAnErrorDoesNot(Class<?> kind) {
    try (HeapRig rig = rigOf(kind)) {
      assertEquals("thrown", rig.call("set", "ann", "throw", 100L));
      assertSays("it changed nothing", rig.call("set", "ann", "crash", 100L));
      rig.run(1);

      assertEquals(List.of("throw"), rung(rig));
    }
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void aTimerThatIsCancelledAfterItWasFoundDueDoesNotFire(Class<?> kind) {
    try (HeapRig rig = rigOf(kind)) {
      var first = rig.send("set", "ann", "first", 100L);
      assertEquals(rig.call("set", "ann", "victim", 100L), rig.await(first));
      rig.run(1);

      assertEquals(List.of("first"), rung(rig));
    }
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void aDroppedFiringRaisesAnAlarmAndIsNotRepeated(Class<?> kind) {
    try (HeapRig rig = rigOf(kind)) {
      Stream.of("before", "poison", "thereafter")
          .map(name -> rig.send("set", "ann", name, 100L))
          .toList()
          .forEach(rig::await);
      rig.run(1);
      rig.restartAll(Services.bind(kind));

      assertEquals(List.of("before", "thereafter"), rung(rig));
      assertEquals(1, rig.alarms.size(), rig.alarms.toString());
      assertSays(DueQueue.DROP_ALARM, rig.alarms);
    }
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void aReadHasTheClustersTime(Class<?> kind) {
    try (HeapRig rig = rigOf(kind)) {
      long written = (Long) rig.call("cancel", "ann", "none");
      rig.nodes.get(rig.primary()).clock().jump(Duration.ofHours(1));
      rig.run(5);
      assertEquals(written + 5010.0, (double) (Long) rig.call("now", "ann"), 20);
    }
  }

  @Test
  void aCallThatCouldNotRunIsRefusedAtOnce() {
    try (HeapRig rig = rigOf(Bell.InAStore.class)) {
      assertSays("must have the key", rig.call("set", "ann", "foreign", 0L));
      assertSays("rings is none", rig.call("set", "ann", "read", 0L));
      assertSays("surrogate", rig.call("set", "ann", "half", 0L));
      assertSays("exactly one", rig.call("set", "ann", "nothing", 0L));
      assertSays("may take 65535 bytes", rig.call("set", "ann", "n".repeat(65_530), 0L));
      assertSays("may take 262144 bytes", rig.call("set", "ann", "n".repeat(300_000), 0L));
      assertInstanceOf(Long.class, rig.call("setMany", "ann", 1, Instant.MAX));
      rig.run(1);

      assertEquals(List.of(), rung(rig));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void clocksThatJumpAheadFireNothingEarly(int jumping) {
    try (HeapRig rig = rigOf(Bell.InAStore.class)) {
      rig.call("set", "ann", "later", 20_000L);
      int primary = rig.primary();
      for (int i = 0; i < jumping; i++) {
        rig.nodes.get((primary + i) % 3).clock().jump(Duration.ofHours(1));
      }
      rig.run(19);
      assertEquals(List.of(), rung(rig));
      rig.run(2);

      assertEquals(List.of("later"), rung(rig));
      assertEquals(jumping > 1, rig.alarms.toString().contains("have jumped ahead"));
    }
  }

  @Test
  void aPrimaryThatStartsWithAWrongClockFiresNothingEarly() {
    try (HeapRig rig = rigOf(Bell.InAStore.class)) {
      rig.call("set", "ann", "later", 40_000L);
      for (var wrong : rig.nodes) {
        wrong.kill();
        wrong.clock().jump(Duration.ofHours(1));
        rig.restartAll(STORED);
        wrong.clock().jump(Duration.ofHours(-1));
      }
      assertEquals(List.of(), rung(rig));
      rig.run(20);

      assertEquals(List.of("later"), rung(rig));
    }
  }

  @Test
  void oneThatFindsNoSpaceSaysSoAndFiresOnceThereIsSome() {
    try (HeapRig rig = rigOf(Bell.InAStore.class)) {
      rig.call("set", "ann", "grow", 5000L);
      for (var node : rig.nodes) {
        node.drive().holdBallast(85_000_000);
        node.drive().resize(100_000_000);
      }
      rig.run(7);
      assertEquals(List.of(), rung(rig));
      assertSays(DueQueue.NO_SPACE_ALARM, rig.alarms);
      assertFalse(rig.alarms.toString().contains(DueQueue.PUT_OFF_ALARM));
      rig.nodes.forEach(node -> node.drive().holdBallast(0));
      rig.run(7);
      assertTrue(rung(rig).contains("grow"));
    }
  }

  @Test
  void thoseOfAThousandPartitionsFireTogetherBesideOnesBacklog() {
    try (HeapRig rig = new HeapRig(STORED, STORED, 3000, 1)) {
      rig.run(10);
      long at = (Long) rig.call("now", "ann") + 10_000;
      IntStream.range(0, 6000)
          .mapToObj(key -> rig.send("setMany", "k" + key, 1, Instant.ofEpochMilli(at)))
          .toList()
          .forEach(rig::await);
      long now = (Long) rig.call("setMany", "ann", 500, Instant.ofEpochMilli(at));
      rig.call("set", "ann", "last", at - now + 1);
      rig.run(12);
      long late = rings(rig).get(0).millis() - at;
      assertTrue(late < 100, late + " ms");
    }
  }

  @Test
  void aBacklogDoesNotHoldUpACaller() {
    try (HeapRig rig = rigOf(Bell.InAStore.class)) {
      long start = (Long) rig.call("setMany", "bob", 10_000, Instant.MIN);
      long called = (Long) rig.call("set", "ann", "last", 0L);
      long calledAgain = (Long) rig.call("cancel", "ann", "none");
      rig.run(5);

      long drained = rings(rig).get(0).millis();
      assertTrue(20 * (calledAgain - called) < drained - start, calledAgain - called + " ms");
    }
  }

  @Test
  void aTimerWaitsLikeAWriteBeforeItsPartitionGoesOnWithOneCopy() {
    try (HeapRig rig = HeapRig.atLevel(Services.bind(Bell.InAStore.class), Levels.SECOND)) {
      int primary = rig.primary();
      long start = (Long) rig.call("set", "ann", "soon", 20_000L);
      rig.run(1);
      rig.nodes.get((primary + 1) % 3).powerLoss();
      rig.nodes.get((primary + 2) % 3).powerLoss();
      rig.run(27);
      assertEquals(0, rig.status().alone());
      rig.run(3);
      assertEquals(1, rig.status().alone());

      assertEquals(start + 20_010.0, (double) rings(rig).get(0).millis(), 10);
    }
  }

  /** With a log keeper, a write's wait counts from the failure (rule 1). */
  @Test
  void aTimerBringsALogKeeperOnceItIsDueAndNoSooner() {
    try (HeapRig rig = rigOf(Bell.InAStore.class)) {
      int primary = rig.primary();
      long start = (Long) rig.call("set", "ann", "soon", 20_000L);
      rig.run(1);
      rig.nodes.get((primary + 1) % 3).powerLoss();
      rig.nodes.get((primary + 2) % 3).powerLoss();
      rig.run(18);
      assertEquals(0, rig.status().alone());
      rig.run(3);
      assertEquals(1, rig.status().alone());

      assertEquals(start + 20_010.0, (double) rings(rig).get(0).millis(), 10);
    }
  }

  @Test
  void nothingFiresDuringARestore() {
    byte[] group = SystemGroups.ofKey(Names.encode("ann"), SystemGroups.Space.TIMERS);
    byte[] name = Names.encode("old");
    byte[] call = STORED.contract().method("ring").encode("ann", "old");
    List<RestoreStep.Run> rows =
        List.of(
            runOf(DueIndex.group(), new DueIndex.Item(1, group, name).key(), new byte[0]),
            runOf(group, name, new TimerRow(1, call).encode()));
    try (HeapRig rig = rigOf(Bell.InAStore.class)) {
      restore(rig, new RestoreStep(1, 0, false, new RequestIds(1000).encode(), rows.subList(0, 1)));
      rig.run(1);
      restore(rig, new RestoreStep(1, 1, false, new byte[0], rows.subList(1, 2)));
      rig.nodes.get(rig.primary()).kill();
      rig.run(5);
      restore(rig, RestoreStep.bare(1, 2, true));
      long opened = (Long) rig.call("cancel", "ann", "none");
      rig.run(1);

      assertEquals(List.of("old"), rung(rig));
      assertEquals((double) opened, (double) rings(rig).get(0).millis(), 150);
    }
  }

  @Test
  void aRestoreThatPausesTimersHoldsThemUntilAnOperatorResumes() {
    List<RestoreStep.Run> pause =
        List.of(runOf(OverdueCounts.group(), OverdueCounts.pauseKey(), new byte[0]));
    try (HeapRig rig = rigOf(Bell.InAStore.class)) {
      restore(rig, new RestoreStep(1, 0, false, new RequestIds(1000).encode(), pause));
      restore(rig, RestoreStep.bare(1, 1, true));
      rig.call("set", "ann", "held", 0L);
      rig.restartAll(STORED);
      assertEquals(List.of(), rung(rig));
      assertSays("resume-timers", rig.status().warnings());
      rig.operate(0, new ResumeTimers(), true);
      rig.run(3);
      assertEquals(List.of("held"), rung(rig));
      assertEquals(LaterCalls.NONE, rig.status().laterCalls());
    }
  }

  private static RestoreStep.Run runOf(byte[] group, byte[] key, byte[] value) {
    return new RestoreStep.Run(group, List.of(new RestoreStep.Row(key, value, false)));
  }

  private static void restore(HeapRig rig, RestoreStep step) {
    rig.operate(0, step, true);
  }

  /** The next version of a service, whose timers call a method that the first lacks. */
  static final class Next {
    interface Bell extends dev.understudy.simulation.Bell {
      @dev.understudy.api.Write
      default long chime(@dev.understudy.api.Key String key) {
        return ring(key, "chime");
      }
    }

    static final class Chiming extends dev.understudy.simulation.Bell.InFields
        implements Next.Bell, KeyState<Map<String, List<Ring>>> {
      private final Timers<Next.Bell> timers;

      @SuppressWarnings("unchecked") // Whatever calls the first version can call this one.
      Chiming(Timers<Next.Bell> timers, Clock clock) {
        super((Timers<dev.understudy.simulation.Bell>) (Timers<?>) timers, clock);
        this.timers = timers;
      }

      @Override
      public long setMany(String key, int count, Instant at) {
        for (int i = 0; i < count; i++) {
          timers.set("chime " + i, at, later -> later.chime(key));
        }
        return 0;
      }
    }

    private Next() {}
  }

  @Test
  void aTimerThatOnlyTheNextVersionCanRunWaitsForIt() {
    BoundService next = Services.bind(Next.Chiming.class);
    try (HeapRig rig = rigOf(Bell.ByKey.class)) {
      passToNext(rig, next);
      long now = (Long) rig.call("set", "ann", "behind it", 2000L);
      rig.call("setMany", "ann", 1, Instant.ofEpochMilli(now + 1000));
      rig.call("setMany", "bob", 1100, Instant.ofEpochMilli(now + 1000));
      rig.restartAll(Services.bind(Bell.ByKey.class));
      assertEquals(List.of("behind it"), rung(rig));
      rig.restartAll(next);

      assertEquals(List.of("behind it", "chime"), rung(rig));
    }
  }

  /** Stands for a version that cannot read what another has stored. */
  static Service unableToRead(BoundService service, String table) {
    return new WrappedService(
        service,
        store ->
            new ForwardingMachine(service.open(store)) {
              @Override
              public void loadState(byte[] saved) {
                throw new IllegalArgumentException("no such constant");
              }

              @Override
              public byte[] write(byte[] command, long wallMillis, long seed) {
                store.own(table).put(new byte[0], new byte[] {99});
                return super.write(command, wallMillis, seed);
              }
            });
  }

  @ParameterizedTest
  @ValueSource(classes = {Bell.ByKey.class, Bell.OnTheHeap.class})
  void aTimerWaitsForAVersionThatCanReadItsState(Class<?> kind) {
    try (HeapRig rig = rigOf(kind)) {
      rig.call("set", "ann", "first", 2000L);
      rig.call("set", "ann", "second", 2000L);
      rig.restartAll(unableToRead(Services.bind(kind), "rings"));
      rig.restartAll(Services.bind(kind));

      assertEquals(List.of("first", "second"), rung(rig).stream().sorted().toList());
      assertSays("put off a timer", rig.alarms);
    }
  }

  record Saved(List<Ring> rings) {}

  record Noted(List<Ring> rings, Optional<String> note) {}

  abstract static class OfOneKey extends Bell.Base {
    List<Ring> kept = List.of();

    OfOneKey(Timers<Bell> timers, Clock clock) {
      super(timers, clock);
    }

    @Override
    void keep(String key, List<Ring> rings) {
      kept = rings;
    }

    @Override
    public List<Ring> rings(String key) {
      return kept;
    }
  }

  static final class Plain extends OfOneKey implements KeyState<Saved> {
    Plain(Timers<Bell> timers, Clock clock) {
      super(timers, clock);
    }

    @Override
    public Saved save() {
      return new Saved(kept);
    }

    @Override
    public void load(Saved state) {
      kept = state.rings;
    }
  }

  static final class WithNote extends OfOneKey implements KeyState<Noted> {
    WithNote(Timers<Bell> timers, Clock clock) {
      super(timers, clock);
    }

    @Override
    public Noted save() {
      return new Noted(kept, Optional.of("note"));
    }

    @Override
    public void load(Noted state) {
      kept = state.rings;
    }
  }

  @Test
  void anOldPrimaryDoesNotLoseTheTimerOfAKeyWithALaterField() {
    BoundService next = Services.bind(WithNote.class);
    try (HeapRig rig = rigOf(Plain.class)) {
      passToNext(rig, next);
      rig.call("set", "ann", "kept", 2000L);
      rig.restartAll(Services.bind(Plain.class));
      assertEquals(List.of(), rung(rig));
      rig.restartAll(next);

      assertEquals(List.of("kept"), rung(rig));
    }
  }

  /** Has that version lead, although one node has never had it. */
  private static void passToNext(HeapRig rig, BoundService next) {
    int old = rig.primary();
    rig.restart((old + 1) % 3, next);
    rig.restart((old + 2) % 3, next);
    rig.nodes.get(old).kill();
  }

  @Test
  void aVersionMayAddTimersButNotRemoveThem() {
    byte[] plain = Services.bind(OwnInbox.class).schema();
    byte[] timed = Services.bind(TimedInbox.InTables.class).schema();

    assertNull(Schemas.objection(timed, plain));
    assertSays("Keep Timers", Schemas.objection(plain, timed));
  }

  @ParameterizedTest
  @ValueSource(strings = {"own", "key", "heap"})
  void theCheckersFollowFiringsThroughAFailover(String state) throws IOException {
    Scenario scenario =
        Scenario.parse(
            """
            fleet = { nodes = 3, partitions = 2 }
            workload = { users = 5, rate = 100, duration = "5s", keep = 5, body_bytes = [20, 30] }
            settings = { inbox_timers = true, inbox_state = "%s" }
            fault = [{ at = "2s", do = "kill", target = "primary:u0", for = "1s" }]
            """
                .formatted(state));

    Result result = new Simulation(scenario, Subject.inbox(), 1).run();

    assertEquals(List.of(), result.report().violations());
    assertEquals(0.0, result.report().number("undecided_keys"));
    assertTrue(result.coverage().counts().getOrDefault("due work is logged", 0L) > 10);
  }
}
