package dev.understudy.simulation;

import static dev.understudy.emulator.Clock.EPOCH_MILLIS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Cursor;
import dev.understudy.api.Events;
import dev.understudy.api.KeepFor;
import dev.understudy.api.Store;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Address;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.events.EventPage;
import dev.understudy.state.archive.LogLinks;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.archive.LogTail;
import dev.understudy.state.archive.PollTime;
import dev.understudy.state.archive.ReaderClock;
import dev.understudy.state.machine.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster's time moves only on evidence. */
class OneTimeTest {
  private static final BoundService BELL = Services.bind(Bell.InAStore.class);
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private static int rings(HeapRig rig) {
    return ((List<?>) rig.call("rings", "ann")).size();
  }

  /** By how much a write's time is ahead of the true one. */
  private static double errorMillis(HeapRig rig) {
    long written = (Long) rig.call("cancel", "ann", "none");
    return (double) (written - trueMillis(rig));
  }

  private static void jumpAll(HeapRig rig, int days) {
    rig.nodes.forEach(node -> node.clock().jump(Duration.ofDays(days)));
    rig.run(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void aNodeThatLosesItsPeersDoesNotFallBackOnItsClock(int days) {
    try (HeapRig rig = new HeapRig(BELL, BELL)) {
      rig.call("set", "ann", "tomorrow", DAY_MILLIS);
      rig.nodes.get(0).clock().jump(Duration.ofDays(days));
      rig.restart(0, BELL);
      rig.nodes.get(1).kill();
      rig.nodes.get(2).kill();
      rig.call("cancel", "ann", "none");
      rig.run(3);

      assertEquals(0, errorMillis(rig), 100);
      assertEquals(0, rings(rig));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void onlyAnOperatorConsentsToAJumpOfAllClocks(int days) {
    try (HeapRig rig = new HeapRig(BELL, BELL)) {
      rig.call("set", "ann", "tomorrow", DAY_MILLIS);
      jumpAll(rig, days);
      for (int node = 0; node < 3; node++) {
        rig.restart(node, BELL);
      }
      rig.call("set", "ann", "soon", 1000L);
      rig.run(2);
      assertEquals(0, errorMillis(rig), 100);
      assertEquals(1, rings(rig));
      assertTrue(rig.alarms.toString().contains("Most clocks have jumped"), rig.alarms.toString());

      rig.ask(new OperatorMessage.AcceptClocks(), OperatorMessage.Progress.class);
      rig.run(10);
      assertEquals((double) (days * DAY_MILLIS), errorMillis(rig), 100);
      assertEquals(days > 0 ? 2 : 1, rings(rig));
    }
  }

  @Test
  void aTimerFromAnExcursionOfAllClocksIsNotEarlyAfterIt() {
    try (HeapRig rig = new HeapRig(BELL, BELL)) {
      rig.run(1);
      jumpAll(rig, -2);
      rig.call("set", "ann", "tomorrow", DAY_MILLIS);
      jumpAll(rig, 2);

      assertEquals(0, rings(rig));
    }
  }

  @Test
  void aClusterThatWasOffForAWeekGoesOn() {
    try (HeapRig rig = new HeapRig(BELL, BELL)) {
      rig.call("set", "ann", "tomorrow", DAY_MILLIS);
      rig.nodes.forEach(Machine::kill);
      jumpAll(rig, 7);
      rig.restartAll(BELL);

      assertEquals(1, rings(rig));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void twoNodesThatStartAndDisagreeFireNothingEarly(int days) {
    for (int wrong = 0; wrong < 2; wrong++) {
      try (HeapRig rig = new HeapRig(BELL, BELL)) {
        rig.call("set", "ann", "before", DAY_MILLIS);
        rig.nodes.forEach(Machine::kill);
        rig.nodes.get(wrong).clock().jump(Duration.ofDays(days));
        rig.start(0, BELL);
        rig.start(1, BELL);
        rig.call("set", "ann", "meanwhile", DAY_MILLIS);
        rig.run(3);
        rig.restart(2, BELL);

        assertEquals(0, rings(rig));
        assertEquals(0, errorMillis(rig), 100);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void theLastNodeDoesNotTrustTheClockThatItRestartsWith(int days) {
    try (HeapRig rig = new HeapRig(BELL, BELL)) {
      rig.call("cancel", "ann", "none");
      rig.nodes.get(1).kill();
      rig.nodes.get(2).kill();
      rig.call("set", "ann", "before", DAY_MILLIS);
      rig.nodes.get(0).kill();
      rig.nodes.get(0).clock().jump(Duration.ofDays(days));
      rig.start(0, BELL);
      rig.run(5);
      rig.call("set", "ann", "meanwhile", DAY_MILLIS);

      rig.nodes.get(0).clock().jump(Duration.ofDays(-days));
      rig.run(5);
      rig.call("set", "ann", "soon", 1000L);
      rig.run(2);
      assertEquals(1, rings(rig));
      assertEquals(0, errorMillis(rig), 100);
      assertTrue(rig.alarms.toString().contains("The clocks disagree"), rig.alarms.toString());
    }
  }

  @ParameterizedTest
  @CsvSource({"true, -2", "true, 2", "false, -2", "false, 2"})
  void aLoneNodeSidesWithTheClockThatShowsTheTimeWhichItLastAgreedOn(boolean isManagers, int days) {
    try (HeapRig rig = new HeapRig(BELL, BELL)) {
      rig.call("set", "ann", "before", DAY_MILLIS);
      rig.run(1);
      rig.nodes.get(0).clock().runOn();
      rig.nodes.forEach(Machine::kill);
      (isManagers ? rig.manager : rig.nodes.get(0)).clock().jump(Duration.ofDays(days));
      rig.start(0, BELL);
      rig.call("set", "ann", "meanwhile", DAY_MILLIS);
      rig.call("set", "ann", "soon", 1000L);
      rig.run(2);

      assertEquals(0, errorMillis(rig), 100);
      assertEquals(1, rings(rig));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatStartsDatesNoWriteBeforeItHasHeardItsPeers(boolean isSlow) {
    try (HeapRig rig = new HeapRig(BELL, BELL, 6, 3)) {
      IntStream.range(0, 30).forEach(key -> rig.call("cancel", "user" + key, "none"));
      rig.run(5);
      long before = trueMillis(rig);
      rig.nodes.forEach(Machine::kill);
      rig.nodes.get(0).clock().jump(Duration.ofDays(isSlow ? -2 : 2));
      Runnable mend = rig.world.cut(rig.nodes.subList(0, 1), rig.nodes.subList(1, 3));
      IntStream.range(0, 3).forEach(node -> rig.start(node, BELL));
      rig.await(() -> rig.isRegistered(0));
      rig.world.after(Duration.ofMillis(200), mend);
      var times =
          IntStream.range(0, 30).mapToObj(key -> rig.send("cancel", "user" + key, "none")).toList();

      times.forEach(time -> assertEquals(0, (double) ((Long) rig.await(time) - before), 15_000));
    }
  }

  @Test
  void twoManagersOutvoteAFastLeaderForANodeThatRebootsAlone() {
    for (int fast = 0; fast < 3; fast++) {
      try (Story story = new Story(1, "fleet.managers", 3)) {
        story.nodes().forEach(Machine::kill);
        story.jumpClocks(List.of(story.managers().get(fast)), Duration.ofDays(1));
        story.start(0);
        story.run(Duration.ofSeconds(5));
        var env = story.world.add("reader").start();
        var links = new LogLinks(env, new Switchboard(env, 0, Member.NOBODY));
        CompletableFuture<LogMessage> told = new CompletableFuture<>();
        links.ask(
            story.node(0).address(), LogMessage.Poll::new, LogLinks.PATIENCE_NANOS, told::complete);
        story.await(told::isDone);

        assertTrue(((LogMessage.Polled) told.join()).wallMillis() < EPOCH_MILLIS + DAY_MILLIS);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void anArchivesMachineYieldsToTheAgreedTime(int days) {
    try (HeapRig rig = new HeapRig(BELL, BELL)) {
      Machine archive = rig.world.add("archive");
      archive.clock().jump(Duration.ofDays(days));
      var env = archive.start();
      ReaderClock clock = new ReaderClock.OfMachine(env);
      List<PollTime> times = new ArrayList<>();
      Address primary = rig.nodes.get(rig.primary()).address();
      LogTail.start(
          env,
          new LogLinks(env, new Switchboard(env, 0, Member.NOBODY), clock),
          List.of(Position.EMPTY),
          new LogTail.Listener() {
            @Override
            public void locate(int partition, Consumer<List<Address>> then) {
              then.accept(List.of(primary));
            }

            @Override
            public void onEntries(int partition, Entries run, byte[] schema) {}

            @Override
            public void onBroken(int partition, LogTail.Break cause) {}

            @Override
            public void onCaughtUp(int partition, PollTime time) {
              times.add(time);
            }
          });
      rig.await(() -> !times.isEmpty());

      assertEquals(0, (double) (times.get(0).ownMillis() - trueMillis(rig)), 1000);
    }
  }

  @Test
  void aHeartbeatJustAfterAJumpDoesNotVouchForIt() {
    try (HeapRig rig = new HeapRig(BELL, BELL, 6, 3)) {
      rig.call("set", "ann", "tomorrow", DAY_MILLIS);
      List<CompletableFuture<Object>> times = new ArrayList<>();
      rig.nodes.get(2).kill();
      rig.run(5);
      for (int write = 0; write < 4000; write++) {
        times.add(rig.send("cancel", "user" + write % 20, "none"));
        if (write % 31 == 0) {
          int jumps = write / 31;
          rig.nodes.get(jumps % 2).clock().jump(Duration.ofDays(jumps % 4 < 2 ? 2 : -2));
        }
        rig.world.runFor(Duration.ofMillis(11));
      }

      LongSummaryStatistics seen =
          times.stream().mapToLong(time -> (Long) rig.await(time)).summaryStatistics();
      assertEquals(44_000, (double) (seen.getMax() - seen.getMin()), 500);
      assertEquals(0, rings(rig));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNodeThatReturnsDoesNotSideWithADriftingClock(int drifting) {
    try (HeapRig rig = new HeapRig(BELL, BELL, 6, 3)) {
      rig.run(2);
      rig.nodes.get(2).kill();
      rig.run(2);
      for (int steps = 0; steps < 20; steps++) {
        rig.nodes.get(drifting).clock().jump(Duration.ofMillis(500));
        rig.run(1);
      }
      rig.restart(2, BELL);

      assertEquals(0, errorMillis(rig), 100);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void settingTheWrongOneOfTwoClocksRightEndsTheirDispute(int days) {
    try (HeapRig rig = new HeapRig(BELL, BELL)) {
      startTwoThatDisagree(rig, BELL, Duration.ofDays(days));
      rig.nodes.get(0).clock().jump(Duration.ofDays(-days));
      rig.run(1);
      rig.call("set", "ann", "soon", 1000L);
      rig.run(2);

      assertEquals(1, rings(rig));
    }
  }

  private static void startTwoThatDisagree(HeapRig rig, BoundService service, Duration error) {
    rig.nodes.forEach(Machine::kill);
    rig.nodes.get(0).clock().jump(error);
    rig.start(0, service);
    rig.start(1, service);
    rig.run(8);
  }

  record Minute(Store store, @KeepFor(value = 60, unit = TimeUnit.SECONDS) Events<String> events)
      implements StoredCallsAndEventsTest.Room {
    @Override
    public void post(String key) {
      events.emit("hi");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-172_800, -100, 100, 172_800})
  void anEventOfSplitClocksNeitherWaitsNorIsDatedAheadNorSkippedNorRemovedEarly(int seconds) {
    BoundService room = Services.bind(Minute.class);
    try (HeapRig rig = new HeapRig(room, room)) {
      rig.call("post", "other");
      startTwoThatDisagree(rig, room, Duration.ofSeconds(seconds));
      Cursor before = new Cursor(trueMillis(rig) - 2000, 0);
      Follower waiting = follow(rig, before);
      var posted = rig.send("post", "hall");
      rig.run(3);
      assertTrue(posted.isDone());
      assertEquals(1, waiting.cursors.size());
      assertTrue(waiting.cursors.get(0).millis() < trueMillis(rig));

      rig.restart(2, room);
      rig.run(40);
      assertEquals(waiting.cursors, follow(rig, before).cursors);
      assertEquals(List.of(), follow(rig, new Cursor(trueMillis(rig), 0)).cursors);
      rig.run(60);
      assertEquals(EventPage.Verdict.TOO_OLD, follow(rig, before).verdict);
    }
  }

  @Test
  void aReaderThatAsksTheTimeOfSplitClocksSkipsNothingOnceTheyAgree() {
    BoundService room = Services.bind(Minute.class);
    try (HeapRig rig = new HeapRig(room, room)) {
      startTwoThatDisagree(rig, room, Duration.ofDays(1));
      var env = rig.world.add("asker").start();
      var asker = rig.connect(env);
      rig.run(2);
      CompletableFuture<Long> told = new CompletableFuture<>();
      env.schedule(0, () -> asker.askTime(at -> told.complete(at.applyAsLong(env.nanos()))));
      rig.run(1);
      assertTrue(told.isDone());

      rig.restart(2, room);
      rig.call("post", "hall");
      assertEquals(1, follow(rig, new Cursor(told.join(), 0)).cursors.size());
    }
  }

  private static Follower follow(HeapRig rig, Cursor after) {
    String name = "reader" + rig.world.nanos();
    Follower reader = new Follower(rig.connect(rig.world.add(name).start()), "hall", after);
    rig.run(1);
    return reader;
  }

  private static long trueMillis(HeapRig rig) {
    return EPOCH_MILLIS + rig.world.nanos() / 1_000_000;
  }
}
