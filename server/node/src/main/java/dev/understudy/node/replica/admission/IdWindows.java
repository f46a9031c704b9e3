package dev.understudy.node.replica.admission;

import dev.understudy.node.replica.LedPartitions;
import dev.understudy.node.replica.Replicas;
import dev.understudy.node.replica.protocol.Follower;
import dev.understudy.node.replica.protocol.Primary;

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
  public void onTick(long nowNanos) {
    if (nowNanos - passedNanos < PASS_NANOS || !(anyShortened || node.host.links.anyLimitsIds())) {
      return;
    }
    passedNanos = nowNanos;
    anyShortened = false;
    node.forEachLed(this::setWindow);
  }

  private void setWindow(Primary primary, LedPartitions partitions) {
    int usualMillis = node.parts.state().idWindowMillis();
    int millis = Math.min(usualMillis, node.host.links.idLimitMillis());
    for (Follower follower : primary.followers) {
      millis = Math.min(millis, follower.link.idLimitMillis());
    }
    anyShortened |= partitions.trySetIdWindow(millis) != usualMillis;
  }
}
