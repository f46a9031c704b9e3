package dev.understudy.rocks;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void theLimitFollowsTheWritesAndIsLiftedWhileTheStoreIsBehind() {
    AtomicBoolean behind = new AtomicBoolean();
    List<Long> limits = new ArrayList<>();
    Throttle throttle = new Throttle(0, behind::get, limits::add);
    throttle.onWritten(SECOND, 1000);
    throttle.onWritten(SECOND + 1, 15_000_000);
    throttle.onWritten(2 * SECOND, 5_000_000);
    behind.set(true);
    throttle.onWritten(3 * SECOND, 1000);
    behind.set(false);
    throttle.onWritten(4 * SECOND, 1000);
    long least = Throttle.LEAST_BYTES_A_SECOND;
    assertEquals(List.of(least, 160_000_000L, Throttle.MOST_BYTES_A_SECOND, least), limits);
  }
}
