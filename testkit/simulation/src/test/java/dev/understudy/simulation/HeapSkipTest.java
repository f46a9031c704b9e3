package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.Versions;
import dev.understudy.service.WrappedService;
import dev.understudy.simulation.HeapReplicasTest.Plain;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A backup runs nothing that its primary may yet skip, since a checkpoint would keep it. */
public class HeapSkipTest {
  private static final BoundService PLAIN = Services.bind(Plain.class);

  /** As a read is that takes about as long as it may. */
  public static class DroppedOnceLogged extends Plain {
    private int reads;

    @Override
    public long balance(String key) {
      if (key.equals("slow") && ++reads == 2) {
        throw new StackOverflowError();
      }
      return super.balance(key);
    }
  }

  public static class ShortOfRoomToSave extends Plain {
    static final AtomicBoolean FAILS = new AtomicBoolean();

    @Override
    public List<Integer> save() {
      if (FAILS.getAndSet(false)) {
        throw new OutOfMemoryError("for now");
      }
      return super.save();
    }
  }

  private HeapRig rig;

  @AfterEach
  void close() {
    rig.close();
  }

  private static Service upgradedTo(Service next) {
    return new Versions(List.of(1L, 2L), 2, name -> name == 1 ? PLAIN : next, () -> {});
  }

  private void assertOnlyOneReplicaWentBack() {
    assertEquals(1, rig.world.coverage().counts().get("a heap state goes back to its checkpoint"));
  }

  @Test
  void aChangeOfVersionThatFailsOnlyOnThePrimaryStopsNoBackup() {
    rig = new HeapRig(PLAIN, new Versions(List.of(1L), 1, name -> PLAIN, () -> {}));
    rig.call("give", "k", 100);
    Service failing = upgradedTo(Services.bind(HeapReplicasTest.Unloadable.class));
    Service working = upgradedTo(Services.bind(HeapReplicasTest.WithFee.class));
    rig.restart(0, failing);
    rig.restart(1, failing);
    rig.restart(2, working);
    rig.run(5);

    assertTrue(rig.alarms.toString().contains("a bad migration"), rig.alarms.toString());
    assertFalse(rig.alarms.toString().contains("has stopped"), rig.alarms.toString());
    assertEquals(200L, rig.call("deposit", "k", 100));
  }

  @Test
  void onlyThePrimaryRunsALoggedReadThatFails() {
    rig = new HeapRig(PLAIN, Services.bind(DroppedOnceLogged.class));
    rig.call("give", "k", 100);

    rig.call("balance", "slow");
    rig.run(5);

    assertOnlyOneReplicaWentBack();
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void orASampleThatFails() {
    rig = new HeapRig(PLAIN, Services.bind(ShortOfRoomToSave.class));
    rig.call("give", "k", 100);
    rig.world.runFor(Duration.ofMillis(100));

    ShortOfRoomToSave.FAILS.set(true);
    rig.run(5);

    assertOnlyOneReplicaWentBack();
    assertEquals(List.of(), rig.alarms);
  }

  /** On real threads, those that began together would all be set aside, each with its copies. */
  @Test
  void aLoopChangesTheVersionOfOnePartitionAtATime() {
    rig = HeapRig.inPairs(PLAIN, 24);
    List<Long> begunNanos = new ArrayList<>();
    Service noted =
        new WrappedService(
            PLAIN,
            store -> {
              begunNanos.add(rig.nodes.get(0).trueNanos());
              return PLAIN.open(store);
            });
    for (long last : List.of(1L, 2L)) {
      begunNanos.clear();
      for (int node = 0; node < 3; node++) {
        Service next = node == 0 ? noted : PLAIN;
        rig.restart(
            node,
            new Versions(
                List.of(1L, 2L).subList(0, (int) last),
                last,
                name -> name == 1 ? PLAIN : next,
                () -> {}));
      }
    }

    assertTrue(begunNanos.size() > 8, begunNanos.toString());
    assertEquals(begunNanos.stream().distinct().toList(), begunNanos);
  }
}
