package example;

import dev.understudy.simulation.junit.Trial;
import dev.understudy.simulation.junit.UnderFaults;

class LedgerTest {
  @UnderFaults(service = Ledger.class, seeds = 10)
  void keepsEveryPromise(Trial trial) {
    trial.run();
  }

  @UnderFaults(service = StoredLedger.class, seeds = 3)
  void soDoesTheStoredOne(Trial trial) {
    trial.run();
  }
}
