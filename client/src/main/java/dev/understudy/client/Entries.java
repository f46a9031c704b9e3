package dev.understudy.client;

import dev.understudy.protocol.NodeIds;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A trial: reaches a group of nodes through one of them, unless traffic to a node is heavy. */
final class Entries {
  private static final int GROUP = Integer.getInteger("entry.group", 0);
  private static final int RACKS = Integer.getInteger("entry.racks", 1);

  /** How many of a group's nodes the clients spread over. */
  private static final int SPREAD = Integer.getInteger("entry.spread", 1);

  private static final int HEAVY_CALLS_A_SECOND = Integer.getInteger("entry.heavy", 250);
  private static final long SECOND = 1_000_000_000;

  private final Links links;
  private final int first;
  private final Map<Integer, Rate> rates = new HashMap<>();

  private static final class Rate {
    long second;
    int calls;
    int callsBefore;
  }

  Entries(Links links) {
    this.links = links;
    first = (links.env.random().nextInt() >>> 1) % SPREAD;
  }

  /** The entry for a primary, or null to go direct. */
  @Nullable Link choose(int primary, long now) {
    if (GROUP == 0 || primary == NodeIds.NONE || isHeavy(primary, now)) {
      return null;
    }
    int row = primary / RACKS / GROUP * GROUP;
    for (int tried = 0; tried < 2; tried++) {
      int node = (row + (first + tried) % GROUP) * RACKS + primary % RACKS;
      Link link = node == primary ? null : links.to(node);
      if (link == null) {
        return null;
      } else if (link.takesCalls(now) && link.unreachableNanos(now) == 0) {
        return link;
      }
    }
    return null;
  }

  private boolean isHeavy(int primary, long now) {
    Rate rate = rates.computeIfAbsent(primary, absent -> new Rate());
    if (rate.second != now / SECOND) {
      rate.callsBefore = rate.second + 1 == now / SECOND ? rate.calls : 0;
      rate.second = now / SECOND;
      rate.calls = 0;
    }
    return Math.max(++rate.calls, rate.callsBefore) >= HEAVY_CALLS_A_SECOND;
  }
}
