package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.World;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.service.BoundService;
import dev.understudy.state.DiskStore;
import dev.understudy.state.StateSettings;
import dev.understudy.state.disk.DiskEngine;
import dev.understudy.state.disk.EmulatedStore;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.workload.scenario.Scenario;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cold store is told beforehand what the inbox's calls will read. */
class LookAheadTest implements dev.understudy.state.engine.Host.Events {
  /** Their reads fit in the share of the worker that one partition gets, and so in one batch. */
  private static final int USERS = 60;

  private final World world = new World(1);
  private final BoundService inbox = Subject.inbox().service(Scenario.parse(""));
  private final EmulatedStore twin = new EmulatedStore();
  private final List<String> announced = new ArrayList<>();
  private final List<String> unannounced = new ArrayList<>();
  private int scansAnnounced;

  @Test
  void afterTheFirstCallsOfAMethodEveryReadIsAnnounced() {
    DiskStore store =
        (DiskStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {DiskStore.class},
                (proxy, method, arguments) -> watch(method, arguments));
    // With so little room, nothing stays on the heap.
    StateSettings settings = StateSettings.DEFAULTS.withWriteBackBytes(1);
    DiskEngine engine =
        new DiskEngine(
            new dev.understudy.state.engine.Host(
                world.add("node").start(), inbox, settings, Observer.NONE, this),
            store);
    engine.open(found -> {});
    settle();
    LiveState state = engine.attach(0, Position.EMPTY);
    for (int round = 0; round < 3; round++) {
      unannounced.clear();
      announced.clear();
      scansAnnounced = 0;
      IntStream.range(0, USERS).forEach(user -> append(state, "u" + user));
      settle();
      for (int user = 0; user < USERS; user++) {
        state.read(inbox.contract().method("list").encode("u" + user, 5), (status, body) -> {});
        state.read(inbox.contract().method("unread").encode("u" + user), (status, body) -> {});
      }
      settle();
    }
    // A batch's first call has nothing to wait behind.
    assertTrue(unannounced.size() <= 2);
    assertTrue(announced.size() >= 2 * USERS);
    assertEquals(USERS - 1, scansAnnounced);
  }

  private Object watch(Method method, Object[] arguments) throws ReflectiveOperationException {
    if (method.getName().equals("isCold")) {
      return true;
    } else if (method.getName().equals("readAhead") && arguments.length > 1) {
      scansAnnounced++;
    } else if (method.getName().matches("readAhead|get")) {
      String key = HexFormat.of().formatHex((byte[]) arguments[0]);
      if (method.getName().equals("readAhead")) {
        announced.add(key);
      } else if (!announced.contains(key)) {
        unannounced.add(key);
      }
    }
    return method.invoke(twin, arguments);
  }

  private void append(LiveState state, String user) {
    long index = state.appliedIndex() + 1;
    byte[] command = inbox.contract().method("append").encode(user, "hi");
    state.apply(new Entry(1, index, 0, 0, new Write(7, index, 0, index - 1, command)), null);
  }

  private void settle() {
    world.runFor(Duration.ofSeconds(1));
  }

  @Override
  public void onReady(int partition) {}

  @Override
  public void onDurable(int partition, Position position, long costBytes) {}

  @Override
  public void onDamaged(int partition, String reason) {
    throw new AssertionError(reason);
  }
}
