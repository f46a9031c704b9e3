package dev.understudy.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class WindowTest {
  private static final long MILLI = 1_000_000;

  private final Window window = new Window();
  private long now;

  /** A full window, half of it reads that wait behind the writes, and one read that does not. */
  private void answerAll(long tookMillis) {
    int inUse = window.calls();
    now += tookMillis * MILLI;
    window.onAnswered(MILLI, false, inUse, Long.MAX_VALUE, now);
    for (int call = 1; call < inUse; call++) {
      window.onAnswered(tookMillis * MILLI, call % 2 == 1, inUse, Long.MAX_VALUE, now);
    }
  }

  @Test
  void aQuickReadDoesNotMakeSlowSyncsLookLikeAQueue() {
    answerAll(1600);
    answerAll(1600);
    assertEquals(4096, window.calls());
  }

  @Test
  void writesThatTakeEverLongerDoNotMakeItGrow() {
    answerAll(5);
    answerAll(200);
    answerAll(400);
    assertEquals(1024, window.calls(), 1);
  }
}
