package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Eraser;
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

  interface Relays extends Sums {
    /** Step 1 has the archive of that name erased, by step 2. */
    @Internal
    void relay(@Key String key, int step);
  }

  static class Relaying extends Alone implements Relays {
    final Outbox<Relays> own;
    private final Eraser eraser;

    Relaying(Outbox<Relays> own, Eraser eraser) {
      this.own = own;
      this.eraser = eraser;
    }

    @Override
    public void relay(String key, int step) {
      if (step == 1) {
        own.send(it -> it.relay("archive " + key, 2));
      } else if (step == 2) {
        eraser.eraseKey();
      }
    }
  }

  /** Its second message is put off behind the first, and is then erased from between others. */
  static final class RelayingAndTelling extends Relaying {
    private final Outbox<Copies> copies;

    RelayingAndTelling(Outbox<Relays> own, Eraser eraser, Outbox<Copies> copies) {
      super(own, eraser);
      this.copies = copies;
    }

    @Override
    public long add(String user, int amount) {
      copies.send(it -> it.add("archive of all", amount));
      own.send(it -> it.relay("archive of all", 0));
      own.send(it -> it.relay("of all", 1));
      return super.add(user, amount);
    }
  }

  @Test
  void aMessageThatWasPutOffAndErasedIsNotMissed() {
    Subject subject =
        Subject.of(Relaying.class, Map.of(), null)
            .upgradedTo(List.of(RelayingAndTelling.class, StoredCopies.class));
    Scenario scenario =
        Scenario.parse("fleet.nodes = 3\nworkload = { users = 9, rate = 20, duration = '24s' }");

    Report report = new Simulation(scenario, subject, 1).run().report();

    assertTrue(report.ok() && report.number("upgraded_writes") > 0, report.toText());
  }
}
