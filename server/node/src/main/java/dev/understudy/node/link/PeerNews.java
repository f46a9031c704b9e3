package dev.understudy.node.link;

import dev.understudy.node.link.PeerMessage.DiskNews;
import dev.understudy.node.link.PeerMessage.Health;
import dev.understudy.node.link.PeerMessage.Heartbeat;
import org.jspecify.annotations.Nullable;

/** What a peer's heartbeats last said of its health, its disk and its clock. */
final class PeerNews {
  private Health health = Health.WELL;
  private DiskNews disk = DiskNews.NONE;
  private @Nullable ClockReading clock;

  PeerMessage.@Nullable Load load;
  int lostPercent;
  int wantedPrimaries;

  /** On the awake clock. */
  private long syncedAt;

  void onOpen() {
    clock = null;
    load = null;
    lostPercent = 0;
    health = Health.WELL;
    disk = DiskNews.NONE;
  }

  void onHeartbeat(Heartbeat beat, long nowNanos, long awake) {
    health = beat.health();
    clock = beat.echoNanos() == 0 ? null : ClockReading.of(beat, nowNanos);
    if (beat.disk().timings() != disk.timings() && disk.timings() != 0) {
      syncedAt = awake;
    }
    disk = beat.disk();
  }

  Health health() {
    return health;
  }

  DiskNews disk() {
    return disk;
  }

  /** Whether the peer has told of a new sync since that time on the awake clock. */
  boolean hasSyncedSince(long awake) {
    return syncedAt >= awake;
  }

  /** Null until the peer has answered a heartbeat. */
  @Nullable ClockReading clock() {
    return clock;
  }
}
