package dev.understudy.node.watch;

import dev.understudy.env.Environment;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.Replicas;
import dev.understudy.node.replica.due.PrimaryTerm;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.protocol.wire.Family;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.service.events.WatchMessage;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The clients that watch one loop's partitions. Without any it does nothing. */
public final class Watchers {
  static final int BYTES_A_WATCH = 64;

  /** For each partition in which a client watches anything. */
  static final int BYTES_A_MEMBER = 256;

  final Environment env;
  final Replicas replicas;
  final Set<Watcher> connected = new LinkedHashSet<>();
  final Map<Integer, PartitionWatchers> audiences = new LinkedHashMap<>();
  final Map<Primary, WatchedPrimary> primaries = new LinkedHashMap<>(0);
  long freeBytes;

  private boolean isPulsing;

  private Watchers(Environment env, Replicas replicas, long roomBytes) {
    this.replicas = replicas;
    freeBytes = roomBytes;
    this.env = env;
  }

  /** It must come before any partition is assigned. */
  public static void accept(NodeParts parts, Replicas replicas, long roomBytes) {
    Watchers all = new Watchers(parts.env(), replicas, roomBytes);
    replicas.addWork(all::onTermBegun);
    parts
        .switchboard()
        .accept(
            Hello.Purpose.WATCHES,
            Family.serving(
                WatchMessage.CODEC, WatchMessage.Watch.class, WatchMessage.Unwatch.class),
            () -> new Watcher(all));
  }

  private PartitionWatchers onTermBegun(PrimaryTerm primaryTerm) {
    PartitionWatchers partitionWatchers = new PartitionWatchers(this, primaryTerm);
    audiences.put(primaryTerm.partition(), partitionWatchers);
    return partitionWatchers;
  }

  void onConnected(Watcher watcher) {
    connected.add(watcher);
    if (!isPulsing) {
      isPulsing = true;
      env.schedule(WatchMessage.PULSE_NANOS, this::pulse);
    }
  }

  /** A primary that is cut off from its peers would otherwise keep its watchers from the next. */
  private void pulse() {
    long now = env.nanos();
    primaries.values().forEach(each -> each.beforePulse(now - WatchMessage.PULSE_NANOS, now));
    List.copyOf(connected).forEach(Watcher::pulse);
    isPulsing = !connected.isEmpty();
    if (isPulsing) {
      env.schedule(WatchMessage.PULSE_NANOS, this::pulse);
    }
  }
}
