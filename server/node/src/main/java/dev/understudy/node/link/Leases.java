package dev.understudy.node.link;

import dev.understudy.node.link.PeerMessage.Heartbeat;
import dev.understudy.protocol.Room;
import org.jspecify.annotations.Nullable;

/**
 * The lease that each end of one connection holds from the other (L1, L2). A connection is an epoch
 * (L3): it is never reused, and its order puts every withdrawal ahead of all later grants.
 */
final class Leases {
  private @Nullable Heartbeat lastReceived;
  private long lastReceivedNanos;

  void onHeartbeat(Heartbeat beat, long nowNanos) {
    lastReceived = beat;
    lastReceivedNanos = nowNanos;
  }

  @Nullable Heartbeat lastReceived() {
    return lastReceived;
  }

  /** Whether the lease held from the peer lasts, by both clocks. */
  boolean heldAt(long nanos, long wallMillis) {
    Heartbeat grant = lastReceived;
    return grant != null
        && grant.echoNanos() != 0
        && nanos - grant.echoNanos() < grant.leaseNanos()
        && wallMillis - grant.echoWallMillis() < grant.leaseNanos() / 1_000_000;
  }

  /** When this node sent the latest heartbeat that the peer has answered, or 0. */
  long answeredNanos() {
    return lastReceived == null ? 0 : lastReceived.echoNanos();
  }

  /** The latest moment from which a lease granted to the peer can count, or 0. */
  long grantedNanos() {
    return lastReceivedNanos;
  }

  /** For how long the heartbeat that the next one echoes has been here. */
  long heldNanos(long nowNanos) {
    return lastReceived == null ? 0 : nowNanos - lastReceivedNanos;
  }

  Heartbeat next(
      long nanos,
      long wallMillis,
      long leaseNanos,
      PeerMessage.Health health,
      PeerMessage.DiskNews disk,
      int idLimitMillis,
      long pieces,
      boolean urgent,
      Room room,
      PeerMessage.ClockNews clock) {
    Heartbeat echoed = lastReceived;
    long echoNanos = echoed == null ? 0 : echoed.sentNanos();
    long echoWallMillis = echoed == null ? 0 : echoed.sentWallMillis();
    return new Heartbeat(
        nanos,
        wallMillis,
        echoNanos,
        echoWallMillis,
        leaseNanos,
        health,
        disk,
        idLimitMillis,
        pieces,
        urgent,
        room,
        clock);
  }
}
