package dev.understudy.state.copy;

import static dev.understudy.state.copy.CopyMessage.PIECE_BYTES;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** One copy through a model of a link: a queue that drains at a fixed rate. */
class WindowTest {
  private static final long RUN_NANOS = 10_000_000_000L;

  @Test
  void aNearSourceFillsTheLinkAndQueuesAMillisecond() {
    assertFillsLink(1000, 200_000, 1_100_000);
  }

  @Test
  void aFarSourceFillsTheLinkAndQueuesLittleMoreThanARoundTrip() {
    assertFillsLink(1000, 5_000_000, 6_000_000);
  }

  @Test
  void aFastLinkIsFilledToo() {
    assertFillsLink(10_000, 500_000, 700_000);
  }

  private static void assertFillsLink(int mbit, long tripNanos, long mostQueueNanos) {
    long pieceNanos = PIECE_BYTES * 8_000L / mbit;
    Window window = new Window(new Window.Path());
    ArrayDeque<Long> arrivals = new ArrayDeque<>();
    long linkFreeNanos = 0;
    long longestQueueNanos = 0;
    long pieces = 0;
    for (long now = 0; now < RUN_NANOS; pieces++) {
      while (window.hasRoom(1)) {
        window.grantPiece(now);
        longestQueueNanos = Math.max(longestQueueNanos, linkFreeNanos - now - tripNanos);
        linkFreeNanos = Math.max(linkFreeNanos, now + tripNanos) + pieceNanos;
        arrivals.add(linkFreeNanos);
      }
      now = arrivals.remove();
      window.spend(PIECE_BYTES, 0, now);
    }
    assertTrue(pieces * pieceNanos > 0.95 * RUN_NANOS, pieces + " pieces came");
    assertTrue(longestQueueNanos <= mostQueueNanos, "a piece queued for " + longestQueueNanos);
  }
}
