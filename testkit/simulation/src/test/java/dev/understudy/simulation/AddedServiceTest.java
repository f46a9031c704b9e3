package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Internal;
import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Outbox;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An upgrade adds a service, which the first one's new version sends messages to at once. */
class AddedServiceTest {
  interface Sums {
    @Write
    long add(@Key String user, int amount);
  }

  interface Copies {
    @Internal
    void add(@Key String user, int amount);
  }

  static class Alone implements Sums, KeyState<Long> {
    long sum;

    @Override
    public long add(String user, int amount) {
      return sum += amount;
    }

    @Override
    public Long save() {
      return sum;
    }

    @Override
    public void load(Long saved) {
      sum = saved;
    }
  }

  static final class Telling extends Alone {
    private final Outbox<Copies> copies;

    Telling(Outbox<Copies> copies) {
      this.copies = copies;
    }

    @Override
    public long add(String user, int amount) {
      copies.send(it -> it.add(user, amount));
      return super.add(user, amount);
    }
  }

  static final class StoredCopies implements Copies {
    private final Store store;

    StoredCopies(Store store) {
      this.store = store;
    }

    @Override
    public void add(String user, int amount) {
      store.rows(user).put(Rows.key(amount), Rows.key(amount));
    }
  }

  @Test
  void theFirstKeepsItsStatesAndNoMessageFails() {
    Subject subject =
        Subject.of(Alone.class, Map.of(), null)
            .upgradedTo(List.of(Telling.class, StoredCopies.class));
    Scenario scenario =
        Scenario.parse("fleet.nodes = 3\nworkload = { users = 9, rate = 20, duration = '24s' }");

    Report report = new Simulation(scenario, subject, 1).run().report();

    assertTrue(report.ok() && report.number("upgraded_writes") > 0, report.toText());
  }
}
