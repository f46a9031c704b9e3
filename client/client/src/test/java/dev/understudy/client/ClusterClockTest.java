package dev.understudy.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long WALL_MILLIS = 1_800_000_000_000L;

  private final ClusterClock clock = new ClusterClock();

  /** An erasure drops every write whose id has an earlier date than its own. */
  @Test
  void answersThatCameLateDateNoIdBeforeAnEarlierOne() {
    clock.onNodeTime(WALL_MILLIS, 0);
    long erasure = clock.millis(100 * MILLISECOND);

    clock.onNodeTime(WALL_MILLIS + 60, 101 * MILLISECOND);
    clock.onNodeTime(WALL_MILLIS + 60, 101 * MILLISECOND);

    assertEquals(erasure + 1, clock.millis(102 * MILLISECOND));
    assertEquals(WALL_MILLIS + 159, clock.millis(200 * MILLISECOND));
  }

  @Test
  void itFollowsClocksThatAreSetBack() {
    clock.onNodeTime(WALL_MILLIS, 0);

    clock.onNodeTime(WALL_MILLIS - 60_000, 0);
    clock.onNodeTime(WALL_MILLIS - 60_000, 0);

    assertEquals(WALL_MILLIS - 60_000, clock.millis(0));
  }
}
