package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.World;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.StateRig.Kind;
import dev.understudy.state.disk.EmulatedStore;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class WriteBackOfIdsTest {
  private long storedBytes;

  @Test
  void whatIsStoredGrowsWithTheWritesAndNotWithTheIdsThatAreHeld() {
    World world = new World(1);
    StateRig rig = new StateRig(world, Kind.DISK);
    rig.settings = StateSettings.DEFAULTS;
    rig.stores = () -> counting(new EmulatedStore());
    rig.restart();
    int writes = 60_000;
    long appliedBytes = 0;
    for (int index = 1; index <= writes; index++) {
      Write write = new Write(index, 1, 0, 0, rig.increment("n".repeat(200) + index));
      Entry entry = new Entry(1, index, 0, 0, write);
      appliedBytes += entry.weightBytes();
      rig.states.partition(0).apply(entry, null);
      if (index % 100 == 0) {
        world.runFor(Duration.ofMillis(10));
      }
    }
    world.runFor(Duration.ofSeconds(1));
    assertEquals(writes, rig.states.partition(0).appliedIndex());
    assertTrue(storedBytes > 0 && storedBytes < 4 * appliedBytes, "stored " + storedBytes);
  }

  @SuppressWarnings("unchecked") // It is the only parameter of write.
  private DiskStore counting(DiskStore store) {
    return (DiskStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {DiskStore.class},
            (self, method, arguments) -> {
              if (method.getName().equals("write")) {
                ((Consumer<DiskStore.Batch>) arguments[0]).accept(new Counter());
              }
              return method.invoke(store, arguments);
            });
  }

  private final class Counter implements DiskStore.Batch {
    @Override
    public void put(byte[] key, int keyLength, byte[] values, int start, int length) {
      storedBytes += keyLength + length;
    }

    @Override
    public void delete(byte[] key, int keyLength) {}

    @Override
    public void deleteRange(byte[] from, byte[] to) {}
  }
}
