package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.api.Cursor;
import dev.understudy.api.Events;
import dev.understudy.api.KeepFor;
import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Outbox;
import dev.understudy.api.Read;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.NamedService;
import dev.understudy.service.Services;
import dev.understudy.state.machine.ListFailed;
import dev.understudy.state.machine.ResolveFailed;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** What a write leaves for later keeps its order, its time and its fields. */
class StoredCallsAndEventsTest {
  interface Diary {
    @Write
    void plan(@Key String key, String entry);

    /** Fails in a diary that has not been opened. */
    @Write
    void enter(@Key String key, String entry);

    @Read
    List<String> entries(@Key String key);
  }

  static final class Planner implements Diary, KeyState<List<String>> {
    private final List<String> entries = new ArrayList<>();
    private final Timers<Diary> timers;
    private final Outbox<Diary> outbox;
    private final Clock clock;

    Planner(Timers<Diary> timers, Outbox<Diary> outbox, Clock clock) {
      this.timers = timers;
      this.outbox = outbox;
      this.clock = clock;
    }

    @Override
    public void plan(String key, String entry) {
      if (key.equals("bob")) {
        timers.set(entry, clock.instant(), diary -> diary.enter(key, entry));
      } else {
        outbox.send(diary -> diary.enter("bob", entry));
      }
    }

    @Override
    public void enter(String key, String entry) {
      if (entries.isEmpty() && !entry.equals("opened")) {
        throw new IllegalStateException("closed");
      }
      entries.add(entry);
    }

    @Override
    public List<String> entries(String key) {
      return entries;
    }

    @Override
    public List<String> save() {
      return entries;
    }

    @Override
    public void load(List<String> saved) {
      entries.addAll(saved);
    }
  }

  @Test
  void failedCallsRunAgainInTheOrderInWhichTheyFailed() {
    BoundService service = Services.bind(Planner.class);
    try (HeapRig rig = new HeapRig(service, service)) {
      List<String> planned = new ArrayList<>(List.of("opened"));
      for (String key : List.of("zed", "bob", "ann", "bob", "zed", "mia")) {
        String entry = (9 - planned.size()) + key;
        planned.add(entry);
        rig.call("plan", key, entry);
        rig.run(1);
      }
      rig.call("enter", "bob", "opened");
      List<ListFailed.Failed> failed =
          ListFailed.RESULT.fromBytes(rig.operate(0, new ListFailed(new byte[0]), false));
      rig.operate(0, new ResolveFailed(failed, true), true);
      rig.run(1);

      assertEquals(planned, rig.call("entries", "bob"));
    }
  }

  interface Room {
    @Write
    void post(@Key String key);
  }

  record Posted(String text) {}

  record Signed(String text, Optional<String> by) {}

  record Brief(Store store, @KeepFor(value = 5, unit = TimeUnit.SECONDS) Events<Posted> events)
      implements Room {
    @Override
    public void post(String key) {
      events.emit(new Posted("old"));
    }
  }

  record Lasting(Store store, Events<Signed> events) implements Room {
    @Override
    public void post(String key) {
      events.emit(new Signed("new", Optional.of("ann")));
    }
  }

  /** One node has had the new version, has emitted an event, and is now down. */
  private static HeapRig afterACanary() {
    BoundService old = Services.bind(Brief.class);
    return afterACanary(new HeapRig(old, new NamedService(old, 1)), new NamedService(old, 1));
  }

  private static HeapRig afterACanary(HeapRig rig, NamedService old) {
    int canary = (rig.primary() + 1) % 3;
    rig.restart(canary, new NamedService(Services.bind(Lasting.class), 2));
    List<Integer> others = List.of((canary + 1) % 3, (canary + 2) % 3);
    others.forEach(node -> rig.nodes.get(node).kill());
    rig.run(4);
    others.forEach(node -> rig.start(node, old));
    rig.run(4);
    rig.awaitWhole();
    assertEquals(canary, rig.primary());
    rig.call("post", "hall");
    rig.nodes.get(canary).kill();
    return rig;
  }

  private static List<?> eventsIn(HeapRig rig) {
    Follower follower =
        new Follower(rig.connect(rig.world.add("reader").start()), "hall", Cursor.OLDEST);
    rig.run(5);
    return follower.values;
  }

  @Test
  void anOldNodesEventDoesNotShortenTheLifeOfANewVersions() {
    try (HeapRig rig = afterACanary()) {
      rig.call("post", "hall");
      rig.run(20);

      assertEquals(2, eventsIn(rig).size());
    }
  }

  @Test
  void norDoesAHotfixThatCameWhileThatVersionWasWithdrawn() {
    BoundService old = Services.bind(Brief.class);
    NamedService hotfix = new NamedService(old, 3);
    try (HeapRig rig = new HeapRig(old, new NamedService(old, 1))) {
      rig.restart(0, new NamedService(Services.bind(Lasting.class), 2));
      rig.restartAll(hotfix);
      afterACanary(rig, hotfix).call("post", "hall");
      rig.run(20);

      assertEquals(2, eventsIn(rig).size());
    }
  }

  record Daily(Store store, Events<Posted> events) implements Room {
    @Override
    public void post(String key) {
      events.emit(new Posted("daily"));
    }
  }

  @Test
  void aNewVersionShortensItEvenAfterAStepBack() {
    BoundService daily = Services.bind(Daily.class);
    NamedService first = new NamedService(daily, 1);
    NamedService brief = new NamedService(Services.bind(Brief.class), 3);
    try (HeapRig rig = new HeapRig(daily, first)) {
      rig.call("post", "hall");
      rig.restart(0, new NamedService(daily, 2));
      rig.restart(0, first);
      rig.restart(0, brief);
      rig.restart(1, first);
      rig.restartAll(brief);
      rig.call("post", "hall");
      rig.run(20);

      assertEquals(List.of(), eventsIn(rig));
    }
  }

  @Test
  void anEventIsReadWholeThoughNoRunningNodeHasItsVersion() {
    try (HeapRig rig = afterACanary()) {
      assertEquals(List.of(Map.of("text", "new", "by", "ann")), eventsIn(rig));
    }
  }
}
