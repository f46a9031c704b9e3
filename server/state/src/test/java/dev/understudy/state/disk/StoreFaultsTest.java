package dev.understudy.state.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Each failure restarts P4's clock, so a node that meets one block for ever must not have many. */
class StoreFaultsTest {
  @Test
  void aDamagedBlockIsOneFailureForReadsAndOneForCompactions() {
    AtomicInteger failures = new AtomicInteger();
    StoreFaults faults = new StoreFaults(nanos -> {});
    faults.damageABlock(failures::incrementAndGet);
    assertEquals(0, failures.get());
    faults.failedRead();
    faults.failedRead();
    assertEquals(1, failures.get());
    faults.failedCompaction();
    faults.failedCompaction();
    faults.failedRead();
    assertEquals(2, failures.get());
  }
}
