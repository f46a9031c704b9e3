package dev.understudy.node.replica.admission;

import dev.understudy.node.replica.Follower;
import dev.understudy.node.replica.Primary;
import dev.understudy.node.replica.Replica;
import dev.understudy.node.replica.Replicas;
import java.util.Collection;

/** Has each primary log an id window for which all of its replicas have room. */
public final class IdWindows {
  private static final long PASS_NANOS = 200_000_000L;

  private final Replicas node;
  private long passedNanos;
  private boolean anyShortened;

  public IdWindows(Replicas node) {
    this.node = node;
  }

  /** Visits the partitions only while some node is short of room, or a window is still short. */
  public void onTick(long nowNanos, Collection<Replica> replicas) {
    if (nowNanos - passedNanos < PASS_NANOS || !(anyShortened || node.links.anyLimitsIds())) {
      return;
    }
    passedNanos = nowNanos;
    anyShortened = false;
    int usualMillis = node.parts.state().idWindowMillis();
    for (Replica replica : replicas) {
      Primary primary = replica.primary();
      if (primary != null) {
        int millis = Math.min(usualMillis, node.links.idLimitMillis());
        for (Follower follower : primary.followers) {
          millis = Math.min(millis, follower.link.idLimitMillis());
        }
        anyShortened |= primary.writes.trySetIdWindow(millis) != usualMillis;
      }
    }
  }
}
