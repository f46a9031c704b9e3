package example;

import dev.understudy.simulation.junit.Trial;
import dev.understudy.simulation.junit.UnderFaults;

class AccountTest {
  @UnderFaults(service = Account.class, seeds = 10)
  void keepsEveryPromise(Trial trial) {
    trial.run();
  }

  @UnderFaults(service = Account.class, workload = Deposits.class, seeds = 10)
  void everyDepositCounts(Trial trial) {
    trial.run();
  }
}
