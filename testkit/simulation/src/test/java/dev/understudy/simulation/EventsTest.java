package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Cursor;
import dev.understudy.api.Events;
import dev.understudy.api.Store;
import dev.understudy.client.Client;
import dev.understudy.emulator.Machine;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.events.EventPage.Verdict;
import dev.understudy.service.events.EventRows;
import dev.understudy.service.schema.Schemas;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What a service's events are, and how long they stay. */
class EventsTest {
  static List<Class<?>> kinds() {
    return List.of(Herald.InAStore.class, Herald.ByKey.class, Herald.OnTheHeap.class);
  }

  private static HeapRig rigOf(Class<?> kind) {
    BoundService service = Services.bind(kind);
    return new HeapRig(service, service);
  }

  private static Client newClient(HeapRig rig) {
    return rig.connect(rig.world.add("reader" + rig.world.machines().size()).start());
  }

  private static Follower follow(HeapRig rig, String key, @Nullable Cursor after) {
    Follower follower = new Follower(newClient(rig), key, after);
    rig.world.runFor(Duration.ofMillis(100));
    return follower;
  }

  private static void assertSays(String expected, @Nullable Object text) {
    assertTrue(String.valueOf(text).contains(expected), String.valueOf(text));
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void theyCommitAsTheRowsOfTheirWriteDo(Class<?> kind) {
    try (HeapRig rig = rigOf(kind)) {
      Follower live = follow(rig, "ann", Cursor.OLDEST);
      var id = rig.newId();
      rig.await(rig.send(id, "tell", "ann", "twice", 2));
      rig.await(rig.send(id, "tell", "ann", "twice", 2));
      var throwing = rig.send("tell", "ann", "throw", 1);
      var crashing = rig.send("tell", "ann", "crash", 1);
      rig.call("tell", "bob", "not hers", 1);
      assertEquals("thrown", rig.await(throwing));
      assertSays("it changed nothing", rig.await(crashing));
      assertSays("only a @Write method may use events", rig.call("tellInARead", "ann"));
      assertSays("may take 262144 bytes", rig.call("tell", "ann", "x".repeat(300_000), 1));
      rig.restartAll(Services.bind(kind));
      rig.call("tell", "ann", "last", 1);

      Follower late = follow(rig, "ann", Cursor.OLDEST);
      assertEquals(List.of("twice", "twice", "throw", "last"), late.values);
      assertEquals(late.cursors, live.cursors);
      assertEquals(List.of("last"), follow(rig, "ann", late.cursors.get(2)).values);
    }
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void aCursorIsTooOldOnlyIfAnEventBehindItHasExpired(Class<?> kind) {
    try (HeapRig rig = rigOf(kind)) {
      Follower live = follow(rig, "ann", null);
      rig.call("tell", "ann", "old", 2000);
      rig.nodes.get(rig.primary()).kill();
      rig.run(58);
      assertEquals(2000, follow(rig, "ann", EventRows.START).values.size());
      rig.run(14);

      Cursor last = live.cursors.get(1999);
      assertEquals(Verdict.TOO_OLD, follow(rig, "ann", EventRows.START).verdict);
      assertEquals(Verdict.TOO_OLD, follow(rig, "ann", live.cursors.get(1998)).verdict);
      Follower resumed = follow(rig, "ann", last);
      rig.call("tell", "ann", "new", 1);
      assertEquals(Verdict.TOO_OLD, follow(rig, "ann", live.cursors.get(1998)).verdict);
      assertEquals(List.of("new"), follow(rig, "ann", Cursor.OLDEST).values);
      assertEquals(List.of("new"), resumed.values);
    }
  }

  @Test
  void aTimeServesAsACursorButAnotherKeysCursorDoesNot() {
    try (HeapRig rig = rigOf(Herald.InAStore.class)) {
      rig.call("tell", "ann", "early", 1);
      rig.call("tell", "bob", "his", 1);
      Cursor his = follow(rig, "bob", Cursor.OLDEST).cursors.get(0);
      Follower fromLater = follow(rig, "ann", new Cursor(his.millis() + 3000, 0));
      rig.call("tell", "ann", "soon", 1);
      rig.run(4);
      rig.call("tell", "ann", "late", 1);

      assertEquals(
          List.of("soon", "late"), follow(rig, "ann", new Cursor(his.millis() + 1, 0)).values);
      assertEquals(List.of("late"), fromLater.values);
      assertEquals(Verdict.LOST, follow(rig, "ann", his).verdict);
    }
  }

  @Test
  void cursorsRiseAndNothingExpiresEarlyWhenTheClocksJump() {
    try (HeapRig rig = rigOf(Herald.InAStore.class)) {
      Follower live = follow(rig, "ann", null);
      for (int hours : List.of(1, -2, 1)) {
        rig.call("tell", "ann", "now", 1);
        rig.nodes.forEach(node -> node.clock().jump(Duration.ofHours(hours)));
        rig.run(5);
      }
      assertEquals(3, follow(rig, "ann", EventRows.START).values.size());
      assertEquals(live.cursors.stream().sorted().distinct().toList(), live.cursors);
    }
  }

  @Test
  void aShorterTimeHoldsFromThePartitionsNextEvent() {
    try (HeapRig rig = rigOf(Herald.InAStore.class)) {
      rig.call("tell", "ann", "old", 1);
      rig.restartAll(Services.bind(Herald.Forgetful.class));
      assertEquals(List.of("old"), follow(rig, "ann", Cursor.OLDEST).values);
      rig.call("tell", "bob", "new", 1);
      rig.run(1);
      assertEquals(List.of(), follow(rig, "ann", Cursor.OLDEST).values);
    }
  }

  @Test
  void aFrozenWatcherIsCutOffAndThenReadsWhatItMissed() {
    try (HeapRig rig = rigOf(Herald.InAStore.class)) {
      Machine machine = rig.world.add("frozen");
      Follower frozen = new Follower(rig.connect(machine.start()), "ann", Cursor.OLDEST);
      Follower quick = follow(rig, "ann", Cursor.OLDEST);
      machine.pause();
      String text = "x".repeat(10_000);
      for (int i = 0; i < 1500; i++) {
        rig.call("tell", "ann", text, 1);
      }
      rig.call("tell", "ann", "y".repeat(200_000), 1);
      rig.world.runFor(Duration.ofMillis(20));
      assertEquals(1501, quick.values.size());
      assertEquals(1, rig.world.coverage().counts().get("a slow watcher is cut off"));

      machine.resume();
      rig.await(() -> frozen.values.size() == 1501);
      assertEquals(quick.cursors, frozen.cursors);
      assertEquals(Collections.nCopies(1500, text), frozen.values.subList(0, 1500));
    }
  }

  static final class Silent extends Herald.Plain {
    Silent(Store unused) {
      super(event -> {});
    }
  }

  static final class OfNumbers extends Herald.Plain {
    OfNumbers(Store unused, Events<Long> events) {
      super(text -> events.emit(0L));
    }
  }

  static final class Twice extends Herald.Plain {
    Twice(Store unused, Events<String> events, Events<Long> unusedToo) {
      super(events);
    }
  }

  @Test
  void aNewVersionMayAddThemButNeitherDropNorChangeThem() {
    byte[] with = Services.bind(Herald.InAStore.class).schema();
    byte[] without = Services.bind(Silent.class).schema();
    assertNull(Schemas.objection(with, without));
    assertSays("must keep Events", Schemas.objection(without, with));
    assertSays(
        "must keep Events", Schemas.objection(Services.bind(OfNumbers.class).schema(), with));
    assertSays(
        "only once",
        assertThrows(IllegalArgumentException.class, () -> Services.bind(Twice.class)));
  }
}
