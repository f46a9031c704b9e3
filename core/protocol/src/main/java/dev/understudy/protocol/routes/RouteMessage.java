package dev.understudy.protocol.routes;

import dev.understudy.env.Address;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Family;
import java.util.List;

/**
 * What a client and any manager, leader or follower, say to each other. The client asks and the
 * manager answers at once from what it has applied: routes are hints, so an old answer is harmless.
 */
public sealed interface RouteMessage {
  /** A {@link Lookup} names no more partitions than this. */
  int MAX_LOOKUPS = 1024;

  record AskOverview() implements RouteMessage {}

  /**
   * What a client needs before its first call.
   *
   * @param partitions 0 until the partitions have been created
   * @param schema the enabled schema; empty until the partitions have been created
   */
  record Overview(int partitions, long wallMillis, byte[] schema) implements RouteMessage {}

  /** From a manager that has no leader or lags behind it, and so may have an earlier schema. */
  record Stale(Overview overview) implements RouteMessage {}

  /** A manager that has no such page answers with an {@link Overview}. */
  record AskPage(int page) implements RouteMessage {}

  /** Holds what {@link RoutePage#encode} made, which a manager keeps until a route changes. */
  record Page(int page, byte[] bytes) implements RouteMessage {
    @Override
    public String toString() {
      return "Page[page=" + page + ", " + bytes.length + " bytes]";
    }
  }

  /** The last resort of a client whom no known replica can help. */
  record Lookup(List<Integer> partitions) implements RouteMessage {}

  /** One answer for each partition, with the addresses of its nodes. */
  record Found(List<CallMessage.Located> routes) implements RouteMessage {}

  record AskManagers() implements RouteMessage {}

  /** Where the cluster's managers listen, by their own account. */
  record Managers(List<Address> addresses) implements RouteMessage {}

  Codec<RouteMessage> CODEC =
      new Family<RouteMessage>()
          .frozen(0, AskOverview.class)
          .frozen(1, Overview.class)
          .frozen(2, AskPage.class)
          .frozen(3, Page.class)
          .frozen(4, Lookup.class)
          .frozen(5, Found.class)
          .frozen(6, AskManagers.class)
          .frozen(7, Managers.class)
          .frozen(8, Stale.class);
}
