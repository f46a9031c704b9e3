package dev.understudy.node.replica;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Config;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Configurations that the managers have sent and the replicas have yet to take. A failure brings
 * thousands at once, and calls wait for only some. Those go first. Any other is taken when a call
 * or a peer turns to its partition, or else once the backlog is gone. To the protocol, one that is
 * still here is a message on its way.
 */
final class PushedConfigs {
  /** So few hold up nothing. */
  private static final int AT_ONCE = 128;

  /** Most of a busy turn, and far too short to pass for silence. */
  private static final long URGENT_SLICE_NANOS = 15_000_000L;

  private static final int TAKEN_PER_LOOK_AT_CLOCK = 32;

  /** Time for the calls that a failure has held up. */
  private static final long LULL_NANOS = 300_000_000L;

  /** With the step below, about a tenth of the loop's time even in cold code. */
  private static final int LEISURELY_SLICE = 32;

  private static final long LEISURELY_STEP_NANOS = 5_000_000L;

  private final Environment env;
  private final Replicas node;
  private final long registeredVersion;
  private final IntConsumer onRouteChanged;
  private final Int2ObjectHashMap<Config> pending = new Int2ObjectHashMap<>();

  // These may still list partitions whose configurations have been taken out of turn.
  private final IntArrayQueue urgent = new IntArrayQueue();
  private final IntArrayQueue leisurely = new IntArrayQueue();
  private boolean isUrgentDue;
  private boolean isLeisureDue;

  PushedConfigs(Replicas node, long registeredVersion, IntConsumer onRouteChanged) {
    this.registeredVersion = registeredVersion;
    this.env = node.parts.env();
    this.node = node;
    this.onRouteChanged = onRouteChanged;
  }

  boolean isEmpty() {
    return pending.isEmpty();
  }

  /** Takes the configurations that came with the registration. */
  void assign(List<Config> configs) {
    // A log that has entries must know at once what is expected of it.
    if (configs.size() > AT_ONCE && node.parts.log().partitions().isEmpty()) {
      configs.forEach(config -> queue(config, null));
      work();
    } else {
      configs.forEach(node.assignments::adopt);
    }
  }

  void add(List<Config> configs) {
    boolean queues =
        configs.size() > AT_ONCE
            || (configs.size() > 1 && env.rarely("a delta is taken in pieces"));
    for (Config config : configs) {
      Config known = latest(config.partition());
      if (config.version() <= (known == null ? registeredVersion : known.version())) {
        take(config.partition());
        node.assignments.onPushed(config, 0);
      } else if (queues) {
        queue(config, known);
      } else {
        pending.remove(config.partition());
        node.assignments.onPushed(config, 0);
      }
    }
    work();
  }

  private void work() {
    if (!isUrgentDue && !urgent.isEmpty()) {
      takeUrgent();
    }
    if (!isLeisureDue && !leisurely.isEmpty()) {
      isLeisureDue = true;
      env.schedule(LULL_NANOS, this::takeAtLeisure);
    }
  }

  /** Whether a peer's news would only have this node begin a term before its turn. */
  boolean hasTakeoverFor(Config news) {
    Config waiting = pending.get(news.partition());
    return isUrgentDue
        && waiting != null
        && waiting.version() >= news.version()
        && waiting.primary().node() == node.self.node()
        && isUrgent(waiting);
  }

  /** The latest configuration known here, taken or not. */
  @Nullable Config latest(int partition) {
    Config waiting = pending.get(partition);
    return waiting == null ? node.assignments.configOf(partition) : waiting;
  }

  private void queue(Config config, @Nullable Config known) {
    int partition = config.partition();
    pending.put(partition, config);
    (isUrgent(config) ? urgent : leisurely).addInt(partition);
    if (known != null && config.term() != known.term()) {
      onRouteChanged.accept(partition);
    }
  }

  /** A backup is never waited for: its primary sends it what it must know. */
  private boolean isUrgent(Config config) {
    Replica replica = node.assignments.replica(config.partition());
    Primary primary = replica == null ? null : replica.primary();
    return primary == null
        ? config.primary().node() == node.self.node()
        : primary.term != config.term() || primary.isAwaited();
  }

  /** Must come before anything that a caller or a peer has this node do for the partition. */
  void take(int partition) {
    take(partition, 0);
  }

  /** The same, when a peer has passed on that version. */
  void take(int partition, long peersVersion) {
    Config config = pending.isEmpty() ? null : pending.remove(partition);
    if (config != null && config.version() <= registeredVersion) {
      node.assignments.adopt(config);
    } else if (config != null) {
      node.assignments.onPushed(config, peersVersion);
    }
  }

  void takeAll() {
    takeFrom(urgent, Integer.MAX_VALUE);
    takeFrom(leisurely, Integer.MAX_VALUE);
  }

  private void takeUrgent() {
    long endNanos = env.loopNanos() + URGENT_SLICE_NANOS;
    do {
      takeFrom(urgent, TAKEN_PER_LOOK_AT_CLOCK);
    } while (!urgent.isEmpty() && env.loopNanos() < endNanos);
    isUrgentDue = !urgent.isEmpty();
    if (isUrgentDue) {
      env.schedule(0, this::takeUrgentLater);
    }
  }

  private void takeUrgentLater() {
    takeUrgent();
    announceIfEmpty();
  }

  private void takeAtLeisure() {
    takeFrom(leisurely, LEISURELY_SLICE);
    isLeisureDue = !leisurely.isEmpty();
    if (isLeisureDue) {
      env.schedule(LEISURELY_STEP_NANOS, this::takeAtLeisure);
    }
    announceIfEmpty();
  }

  private void takeFrom(IntArrayQueue queue, int limit) {
    for (int taken = 0; taken < limit && !queue.isEmpty(); ) {
      int partition = queue.pollInt();
      taken += pending.containsKey(partition) ? 1 : 0;
      take(partition);
    }
  }

  private void announceIfEmpty() {
    if (pending.isEmpty()) {
      node.parts.managers().onConfigsTaken();
    }
  }
}
