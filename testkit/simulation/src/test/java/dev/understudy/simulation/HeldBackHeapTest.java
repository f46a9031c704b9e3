package dev.understudy.simulation;

import static dev.understudy.simulation.NoteVersions.lastOf;
import static dev.understudy.simulation.NoteVersions.withOneNote;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.emulator.Machine;
import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.Versions;
import dev.understudy.simulation.NoteVersions.Keeping;
import dev.understudy.simulation.NoteVersions.KeepingHeap;
import dev.understudy.simulation.NoteVersions.Page;
import dev.understudy.simulation.NoteVersions.UnstarringHeap;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A heap partition that cannot pass to a new version goes on serving with its old one. */
class HeldBackHeapTest {
  @Test
  void aHeapStaysOnItsVersionIfTheNextLosesValues() {
    try (HeapRig rig = withOneNote(KeepingHeap.class)) {
      rig.restartAll(lastOf(KeepingHeap.class, UnstarringHeap.class));
      assertEquals(List.of("abc3"), rig.call("all", "ann"));
      assertTrue(rig.alarms.toString().contains("notes.stars"), rig.alarms.toString());

      rig.restartAll(lastOf(KeepingHeap.class, UnstarringHeap.class, KeepingHeap.class));
      assertEquals(List.of("abc3"), rig.call("all", "ann"));
    }
  }

  @Test
  void aNodeThatLacksTheVersionOfAHeapLeavesItToTheOthers() {
    try (HeapRig rig = withOneNote(KeepingHeap.class)) {
      Service both = lastOf(KeepingHeap.class, ThrowingHeap.class);
      rig.restartAll(both);
      BoundService only = Services.bind(ThrowingHeap.class);
      rig.nodes.get(0).wipe();
      rig.start(0, new Versions(List.of(2L), 2, version -> only, () -> {}));
      rig.run(10);
      rig.awaitWhole();
      rig.nodes.get(1).kill();
      rig.nodes.get(2).kill();
      rig.run(4);
      assertEquals(0, rig.primary());
      rig.start(1, both);
      rig.start(2, both);
      rig.run(10);

      assertEquals(List.of("abc3"), rig.call("all", "ann"));
      assertTrue(rig.status().warnings().toString().contains("[0], stay on an earlier version"));
    }
  }

  @Test
  void soItDoesWithTheStreamOfThatHeap() {
    try (HeapRig rig = HeapRig.inStreams(Services.bind(KeepingHeap.class), 12)) {
      rig.restartAll(lastOf(KeepingHeap.class));
      List<String> keys = LongStream.range(0, 40).mapToObj(each -> "k" + each).toList();
      keys.forEach(key -> rig.call("add", key, "abc"));
      List<Object> before = keys.stream().map(key -> rig.call("all", key)).toList();
      Service both = lastOf(KeepingHeap.class, ThrowingHeap.class);
      rig.restartAll(both);
      BoundService only = Services.bind(ThrowingHeap.class);
      rig.nodes.get(0).wipe();
      rig.start(0, new Versions(List.of(2L), 2, version -> only, () -> {}));
      rig.run(10);
      rig.awaitWhole();
      rig.nodes.get(1).kill();
      rig.nodes.get(2).kill();
      rig.run(4);
      rig.start(1, both);
      rig.start(2, both);
      rig.run(10);

      assertEquals(before, keys.stream().map(key -> rig.call("all", key)).toList());
    }
  }

  static final class ThrowingHeap extends Keeping implements HeapState<Page> {
    @Override
    public void load(Page saved) {
      throw new IllegalStateException("a slip");
    }
  }

  static final class GreedyHeap extends Keeping implements HeapState<Page> {
    @Override
    public void load(Page saved) {
      throw new OutOfMemoryError("Java heap space");
    }
  }

  @Test
  void aLoadThatHasFilledANodesHeapIsNotTriedThereAgain() {
    try (HeapRig rig = withOneNote(KeepingHeap.class)) {
      rig.restartAll(lastOf(KeepingHeap.class, GreedyHeap.class));
      for (int terms = 0; terms < 6; terms++) {
        Machine primary = rig.nodes.get(rig.primary());
        rig.world.cut(
            List.of(primary),
            rig.world.machines().stream().filter(each -> !each.equals(primary)).toList());
        rig.run(3);
        rig.world.heal();
        rig.run(5);
        rig.awaitWhole();
        assertEquals(List.of("abc3"), rig.call("all", "ann"));
      }

      long tries = rig.alarms.stream().filter(alarm -> alarm.contains("stays on")).count();
      assertTrue(tries >= 1 && tries <= 3, tries + " tries");
    }
  }

  @Test
  void aNodeWhoseHeapWasFilledServesBeforeItTriesAnotherPartition() {
    Service first = lastOf(KeepingHeap.class);
    try (HeapRig rig = new HeapRig(Services.bind(KeepingHeap.class), first, 24, 3)) {
      List<String> keys = LongStream.range(0, 100).mapToObj(each -> "k" + each).toList();
      keys.forEach(key -> rig.call("add", key, "abc"));
      rig.restartAll(lastOf(KeepingHeap.class, GreedyHeap.class));
      keys.forEach(key -> assertNull(rig.call("add", key, "d")));
      int tries = rig.alarms.size();
      assertTrue(tries <= 6, tries + " tries, though each node runs two at a time");

      rig.run(30);
      keys.forEach(key -> assertNull(rig.call("add", key, "e")));
      assertTrue(rig.alarms.size() > tries);
    }
  }
}
