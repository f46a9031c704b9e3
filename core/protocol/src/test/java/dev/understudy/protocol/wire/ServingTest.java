package dev.understudy.protocol.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.protocol.routes.RouteMessage;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServingTest {
  private static RouteMessage served(RouteMessage sent) {
    return Family.serving(RouteMessage.CODEC, RouteMessage.Lookup.class)
        .fromBytes(RouteMessage.CODEC.toBytes(sent));
  }

  private static RouteMessage lookup(int items) {
    return new RouteMessage.Lookup(Collections.nCopies(items, 1));
  }

  @Test
  void aServerDecodesOnlyRequestsWithShortLists() {
    assertEquals(lookup(RouteMessage.MAX_LOOKUPS), served(lookup(RouteMessage.MAX_LOOKUPS)));
    assertThrows(MalformedException.class, () -> served(new RouteMessage.Managers(List.of())));
    assertThrows(MalformedException.class, () -> served(lookup(Family.MOST_ITEMS_FROM_CLIENT + 1)));
  }
}
