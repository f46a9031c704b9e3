package dev.understudy.protocol.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Route;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RoutesTest {
  private static final int PARTITIONS = 1000;

  /** A route's primary is its version, so the primaries show which one is held. */
  private static Route routeAt(int version) {
    return new Route(version, version, List.of());
  }

  @Test
  void oneChangeAfterThatOfItsStreamIsNoReasonToLoadAPageAgain() {
    Routes routes = new Routes();
    routes.setPartitions(PARTITIONS);
    routes.learn(
        new CallMessage.StreamLocated(routeAt(1), List.of(), PartitionRanges.range(0, 100)));
    assertTrue(routes.learn(new CallMessage.Located(7, routeAt(2), List.of()), true));
    assertFalse(routes.wantsReload(7));
  }

  @Test
  void eachPartitionHasTheNewestRouteThatAnyAnswerOrPageHasGivenIt() {
    SplittableRandom random = new SplittableRandom(1);
    Routes routes = new Routes();
    routes.setPartitions(PARTITIONS);
    int[] newest = new int[PARTITIONS];
    for (int step = 0; step < PARTITIONS; step++) {
      int version = 1 + step + random.nextInt(40);
      // No two streams begin at one partition.
      int first = step * 337 % PARTITIONS;
      int count = 1;
      if (step % 100 == 0) {
        first = 0;
        count = PARTITIONS;
        version = 1 + step;
        Route route = routeAt(version);
        routes.load(
            0,
            new RoutePage(
                RoutePage.encode(0, PARTITIONS, at -> route, node -> new Address("host", 1))));
      } else if (random.nextBoolean()) {
        boolean isNews =
            routes.learn(new CallMessage.Located(first, routeAt(version), List.of()), false);
        assertEquals(version > newest[first], isNews);
      } else {
        count = 1 + random.nextInt(PARTITIONS - first);
        routes.learn(
            new CallMessage.StreamLocated(
                routeAt(version), List.of(), PartitionRanges.range(first, count)));
      }
      for (int at = 0; at < PARTITIONS; at++) {
        newest[at] = at >= first && at < first + count ? Math.max(newest[at], version) : newest[at];
        assertEquals(newest[at], routes.primary(at), "partition " + at + " at step " + step);
      }
    }
  }
}
