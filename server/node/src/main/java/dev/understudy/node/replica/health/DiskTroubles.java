package dev.understudy.node.replica.health;

import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.node.replica.protocol.ReplicaHost;
import java.util.LinkedHashMap;
import java.util.Map;

/** Brings out the faults of a disk that nobody would otherwise hear of. */
public final class DiskTroubles {
  private static final long PROBE_INTERVAL_NANOS = 500_000_000L;

  /** An idle node would otherwise learn of a hung disk only by holding up its next write. */
  private static final long IDLE_PROBE_INTERVAL_NANOS = 4_000_000_000L;

  private final ReplicaHost node;
  private final Map<Replica, Long> damagedSinceNanos = new LinkedHashMap<>();
  private long probedNanos;

  public DiskTroubles(ReplicaHost node) {
    this.node = node;
  }

  public void onTick(long now) {
    if (now - probedNanos >= IDLE_PROBE_INTERVAL_NANOS) {
      probe(now);
    }
  }

  /**
   * Makes the log sync, at most twice a second. Only a sync shows that a disk has hung (L5), and a
   * primary that waits for a read may take no write that would cause one.
   */
  public void probe(long nowNanos) {
    if (nowNanos - probedNanos >= PROBE_INTERVAL_NANOS) {
      probedNanos = nowNanos;
      node.parts.log().probe();
    }
  }

  public void onDamageUnheard(Replica replica) {
    damagedSinceNanos.putIfAbsent(replica, node.parts.env().nanos());
  }

  /** Whether a primary here has been stopped by damage that it cannot report. Its peers then do. */
  public boolean isSilenced() {
    damagedSinceNanos
        .keySet()
        .removeIf(each -> !each.isDamageUnheard() || !each.config().primary().equals(node.self));
    return !damagedSinceNanos.isEmpty()
        && node.parts.env().nanos() - damagedSinceNanos.values().iterator().next()
            > node.links.patienceNanos();
  }
}
