package dev.understudy.node.link;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.node.Timing;
import dev.understudy.node.link.PeerMessage.DiskNews;
import dev.understudy.node.link.PeerMessage.Health;
import dev.understudy.protocol.Room;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeasesTest {
  private static final long MS = 1_000_000;

  private final Leases primary = new Leases();
  private final Leases backup = new Leases();

  /** The primary asks at 1,000 ms, and the grant of 500 ms takes 300 ms to come back. */
  @BeforeEach
  void grant() {
    backup.onHeartbeat(
        primary.next(
            1000 * MS,
            1000,
            0,
            Health.WELL,
            DiskNews.NONE,
            0,
            0,
            false,
            Room.ENOUGH,
            PeerMessage.ClockNews.NONE),
        9100 * MS);
    primary.onHeartbeat(
        backup.next(
            9200 * MS,
            77,
            500 * MS,
            Health.WELL,
            DiskNews.NONE,
            0,
            0,
            false,
            Room.ENOUGH,
            PeerMessage.ClockNews.NONE),
        1300 * MS);
  }

  @Test
  void theLeaseCountsFromTheRequestAndTheGraceFromItsReceipt() {
    assertTrue(primary.heldAt(1499 * MS, 1499));
    assertFalse(primary.heldAt(1500 * MS, 1499));
    assertEquals(9100 * MS, backup.grantedNanos());
  }

  @Test
  void theWallClockEndsALeaseWhenTheMonotonicOneStoodStill() {
    assertFalse(primary.heldAt(1301 * MS, 5000));
  }

  @Test
  void aHeartbeatThatEchoesNothingGrantsNothing() {
    assertFalse(backup.heldAt(1, 0));
  }

  @Test
  void aGraceTooCloseToTheLeaseIsRefused() {
    assertThrows(
        IllegalArgumentException.class,
        () -> new Timing(100 * MS, 500 * MS, 520 * MS, 700 * MS, 1500 * MS, false));
  }
}
