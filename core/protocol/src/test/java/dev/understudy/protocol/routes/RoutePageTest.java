package dev.understudy.protocol.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Route;
import dev.understudy.protocol.wire.MalformedException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RoutePageTest {
  private static final int PARTITIONS = RoutePage.PARTITIONS + 100;

  private static Route route(int partition) {
    int first = partition / 28 * 3;
    return switch (partition % 28) {
      case 0 -> new Route(partition, NodeIds.NONE, List.of(first));
      case 1 -> new Route(partition, NodeIds.NONE, List.of());
      case 2 -> new Route(partition, NodeIds.of(first, 63), List.of());
      default -> new Route(partition, first + 1, List.of(first, first + 2));
    };
  }

  private static byte[] encode(int page) {
    return RoutePage.encode(page, PARTITIONS, RoutePageTest::route, RoutePageTest::address);
  }

  private static Address address(int node) {
    return new Address("host" + node, 7000);
  }

  @Test
  void givesBackEveryRouteAndAddress() {
    List<RoutePage> pages = List.of(new RoutePage(encode(0)), new RoutePage(encode(1)));
    for (int partition = 0; partition < PARTITIONS; partition++) {
      RoutePage page = pages.get(RoutePage.pageOf(partition));
      Route wanted = route(partition);
      assertEquals(
          new Route(page.version(), wanted.primary(), wanted.backups()), page.route(partition));
      wanted.backups().forEach(node -> assertEquals(address(node), page.address(node)));
    }
    assertEquals(PARTITIONS - 1, pages.get(1).version());
    assertNull(pages.get(1).address(0));
  }

  @Test
  void aDamagedPageIsRefusedOrSafeToUse() {
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 5_000; i++) {
      byte[] bytes = encode(1);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      RoutePage page;
      try {
        page = new RoutePage(bytes);
      } catch (MalformedException expected) {
        refused++;
        continue;
      }
      for (int partition = 0; partition < page.size(); partition++) {
        page.route(partition).backups().forEach(page::address);
      }
    }
    assertTrue(refused > 0);
  }
}
