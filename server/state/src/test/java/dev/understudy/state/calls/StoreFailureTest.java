package dev.understudy.state.calls;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.state.StateSettings;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.Groups;
import dev.understudy.state.work.Track;
import dev.understudy.state.work.WorkQueue;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreFailureTest {
  interface Bank {
    @dev.understudy.api.Write
    void transfer(@Key String user, boolean catches);
  }

  record Ledger(Store store) implements Bank {
    @Override
    public void transfer(String user, boolean catches) {
      Rows accounts = store.rows("accounts");
      accounts.put(Rows.key(1), Rows.key(-30));
      try {
        accounts.put(Rows.key(2), Rows.key(accounts.get(Rows.key(2)) == null ? 30 : 60));
      } catch (IllegalStateException failure) {
        if (!catches) {
          throw failure;
        }
      }
    }
  }

  private static Rows unreadable(byte[] unusedGroup) {
    return (Rows)
        Proxy.newProxyInstance(
            Rows.class.getClassLoader(),
            new Class<?>[] {Rows.class},
            (self, method, arguments) -> {
              throw new IllegalStateException("a bug in the store");
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExceptionInsideTheStoreDropsTheWrite(boolean catches) {
    BoundService bank = Services.bind(Ledger.class);
    try (World world = new World(1)) {
      Environment env = world.add("node").start();
      Host host =
          new Host(
              env,
              bank,
              StateSettings.DEFAULTS,
              Observer.NONE,
              new Host.Events() {
                @Override
                public void onReady(int partition) {}

                @Override
                public void onDurable(int partition, Position position, long costBytes) {}

                @Override
                public void onDamaged(int partition, String reason) {}
              });
      PartitionMachine machine =
          host.machine(() -> (Groups) StoreFailureTest::unreadable, Position.EMPTY, new byte[0]);
      CallHost shared = new CallHost(host, new WorkQueue(env, Long.MAX_VALUE, () -> () -> {}), 1);
      Write write =
          new Write(1, 1, 1000, 0, bank.contract().method("transfer").encode("ann", catches));
      CompletableFuture<Entry> ran = new CompletableFuture<>();
      new StoreCalls(shared, 0, new Track(), () -> machine)
          .run(new Entry(1, 1, 1000, 0, write), ran::complete);
      world.await(ran::isDone, Duration.ofSeconds(1));

      Effect effect = Objects.requireNonNull(ran.join().effect());
      assertEquals(0, effect.length());
      assertTrue(DroppedResults.is(effect.result()));
    }
  }
}
