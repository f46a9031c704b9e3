package dev.understudy.node.calls;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.CallMessage.Share;
import org.junit.jupiter.api.Test;

class SharesTest {
  private final Shares shares = new Shares();
  private long now;

  @Test
  void slowAnswersWithoutAQueueSetNoLimit() {
    open(10, 5000);
    period(100, 0);
    assertEquals(Share.MOST_CALLS, shares.calls());
  }

  @Test
  void busyConnectionsDivideWhatIsAnsweredInTimeAndLightOnesHardlyCount() {
    open(10, 1000);
    open(100, 1);
    period(1000, 1010);
    assertEquals(98, shares.calls());
    assertTrue(shares.isExceededBy(99));
    assertFalse(shares.isExceededBy(98));
  }

  @Test
  void callsThatWaitForASlowSyncAreNoPartOfTheQueue() {
    open(10, 1200);
    period(1000, 200);
    assertEquals(1100, shares.calls());
    assertFalse(shares.isExceededBy(1200));
  }

  @Test
  void aPauseOfTheWorkerTakesNothingAwayAndTheLimitEndsWithTheQueue() {
    open(10, 1000);
    period(1000, 1000);
    period(0, 1000);
    assertEquals(100, shares.calls());
    for (int i = 0; i < 20; i++) {
      period(0, 0);
    }
    assertEquals(Share.MOST_CALLS, shares.calls());
  }

  @Test
  void writesThatAreHeldForASaturatedMemberAreAQueue() {
    for (int i = 0; i < 50; i++) {
      period(1000, 0);
    }
    open(10, 500);
    shares.onHeld(5000);
    period(200, 0);
    assertEquals(90, shares.calls());
    assertFalse(shares.isExceededBy(500));

    shares.onHeld(5000);
    period(0, 0);
    assertEquals(90, shares.calls());
  }

  @Test
  void aConnectionIsLightOnlyBesideFarBusierOnes() {
    open(100, 10);
    assertFalse(shares.isLight(10));

    open(4, 1000);
    assertTrue(shares.isLight(10));
    assertFalse(shares.isLight(1000));
  }

  private void open(int connections, int callsEach) {
    for (int call = 0; call < connections * callsEach; call++) {
      shares.onOpened(call % callsEach + 1);
    }
  }

  private void period(int answers, int waitMillis) {
    for (int i = 0; i < answers; i++) {
      shares.onOpened(1);
      shares.onEnded(0, true);
    }
    now += Shares.QUEUE_NANOS;
    shares.onTick(waitMillis * 1_000_000L, now);
  }
}
