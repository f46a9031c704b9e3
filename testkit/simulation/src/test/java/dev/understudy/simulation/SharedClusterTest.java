package dev.understudy.simulation;

import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Three services with the same keys and names keep every promise, and keep apart. */
@Order(0)
class SharedClusterTest {
  @Test
  void theCheckersHoldThroughARecovery() {
    NarrowExcusesTest.assertHolds(
        NarrowExcusesTest.with(
            NarrowExcusesTest.lossAt(3),
            "inbox_services",
            "erasures",
            "recover",
            "backup",
            "consumers"),
        "a service erases its events from among others",
        "a key is erased",
        "an operator recovers a partition");
  }
}
