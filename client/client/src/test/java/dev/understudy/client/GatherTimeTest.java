package dev.understudy.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class GatherTimeTest {
  @Test
  void slowAnswersMakeOnlyALargeFleetsClientGatherForSixteenMilliseconds() {
    RetryPace pace = new RetryPace();
    for (int answer = 0; answer < 1000; answer++) {
      pace.onAnswered(200_000_000);
    }
    assertEquals(8_000_000, pace.gatherNanos(1000, 18));
    assertEquals(16_000_000, pace.gatherNanos(1000, 48));
    assertEquals(0, pace.gatherNanos(10, 48));
  }
}
