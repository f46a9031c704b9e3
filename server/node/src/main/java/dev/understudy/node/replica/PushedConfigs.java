package dev.understudy.node.replica;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Config;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Configurations that the managers have sent and the replicas have yet to take. A failure brings
 * thousands at once, and the longest wait is least if they are taken in the order in which calls
 * began to wait for them. A primary knows that of its own calls. Clients bring the others oldest
 * first, and a configuration is taken when a call or a peer turns to its partition. The rest follow
 * at leisure. To the protocol, one that is still here is a message on its way.
 */
final class PushedConfigs {
  /** So few hold up nothing. */
  private static final int AT_ONCE = 128;

  /** A commit takes several turns, so long ones would keep the oldest calls behind younger ones. */
  private static final long SHORTEST_SLICE_NANOS = 1_500_000L;

  /** Far too short to pass for silence. */
  private static final long LONGEST_SLICE_NANOS = 15_000_000L;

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
  private final PriorityQueue<Awaited> urgent = new PriorityQueue<>();

  /** Timers and watches wait for these, so they have no lull. */
  private final Leisurely takeovers = new Leisurely(LEISURELY_STEP_NANOS);

  private final Leisurely others = new Leisurely(LULL_NANOS);
  private final Runnable takeUrgentLater = this::takeUrgentLater;
  private boolean isUrgentDue;
  private long sliceEndedNanos;

  private record Awaited(long sinceNanos, int partition) implements Comparable<Awaited> {
    @Override
    public int compareTo(Awaited other) {
      return sinceNanos == other.sinceNanos
          ? Integer.compare(partition, other.partition)
          : Long.compare(sinceNanos, other.sinceNanos);
    }
  }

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
    if (configs.size() <= AT_ONCE || !node.parts.log().partitions().isEmpty()) {
      configs.forEach(node.assignments::adopt);
      return;
    }
    for (Config config : configs) {
      pending.put(config.partition(), config);
      if (appointsThisNode(config)) {
        urgent.add(new Awaited(node.parts.clock().turnNanos(), config.partition()));
      } else {
        others.add(config.partition());
      }
    }
    beginUrgent();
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
    beginUrgent();
  }

  /** Whether a peer's news would only have this node begin a term before its turn. */
  boolean hasTakeoverFor(Config news) {
    Config waiting = pending.get(news.partition());
    return waiting != null
        && waiting.version() >= news.version()
        && appointsThisNode(waiting)
        && primaryOf(news.partition()) == null;
  }

  /** The latest configuration known here, taken or not. */
  @Nullable Config latest(int partition) {
    Config waiting = pending.get(partition);
    return waiting == null ? node.assignments.configOf(partition) : waiting;
  }

  /** A backup is never waited for: its primary sends it what it must know. */
  private void queue(Config config, @Nullable Config known) {
    int partition = config.partition();
    pending.put(partition, config);
    Primary primary = primaryOf(partition);
    if (primary != null && (primary.term != config.term() || primary.isAwaited())) {
      long oldestNanos = primary.writes.oldestNanos();
      urgent.add(
          new Awaited(oldestNanos == 0 ? node.parts.clock().turnNanos() : oldestNanos, partition));
    } else {
      (primary == null && appointsThisNode(config) ? takeovers : others).add(partition);
    }
    if (known != null && config.term() != known.term()) {
      onRouteChanged.accept(partition);
    }
  }

  private boolean appointsThisNode(Config config) {
    return config.primary().node() == node.self.node();
  }

  private @Nullable Primary primaryOf(int partition) {
    Replica replica = node.assignments.replica(partition);
    return replica == null ? null : replica.primary();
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
    while (!urgent.isEmpty()) {
      take(urgent.remove().partition);
    }
    takeovers.takeUpTo(Integer.MAX_VALUE);
    others.takeUpTo(Integer.MAX_VALUE);
  }

  private void beginUrgent() {
    if (!isUrgentDue) {
      takeUrgent(SHORTEST_SLICE_NANOS);
    }
  }

  private void takeUrgent(long sliceNanos) {
    long endNanos = env.loopNanos() + sliceNanos;
    while (!urgent.isEmpty() && env.loopNanos() < endNanos) {
      take(urgent.remove().partition);
    }
    sliceEndedNanos = endNanos;
    isUrgentDue = !urgent.isEmpty();
    if (isUrgentDue) {
      env.schedule(0, takeUrgentLater);
    }
  }

  /** They get half of the loop, since the calls that fill the other half are as old. */
  private void takeUrgentLater() {
    long elsewhereNanos = env.loopNanos() - sliceEndedNanos;
    takeUrgent(Math.max(SHORTEST_SLICE_NANOS, Math.min(LONGEST_SLICE_NANOS, elsewhereNanos)));
    announceIfEmpty();
  }

  private void announceIfEmpty() {
    if (pending.isEmpty()) {
      node.parts.managers().onConfigsTaken();
    }
  }

  /** Partitions for which no call is known to wait. */
  private final class Leisurely implements Runnable {
    private final IntArrayQueue partitions = new IntArrayQueue();
    private final long firstStepNanos;
    private boolean isDue;

    Leisurely(long firstStepNanos) {
      this.firstStepNanos = firstStepNanos;
    }

    void add(int partition) {
      partitions.addInt(partition);
      if (!isDue) {
        isDue = true;
        env.schedule(firstStepNanos, this);
      }
    }

    @Override
    public void run() {
      takeUpTo(LEISURELY_SLICE);
      isDue = !partitions.isEmpty();
      if (isDue) {
        env.schedule(LEISURELY_STEP_NANOS, this);
      }
      announceIfEmpty();
    }

    void takeUpTo(int limit) {
      for (int taken = 0; taken < limit && !partitions.isEmpty(); ) {
        int partition = partitions.pollInt();
        taken += pending.containsKey(partition) ? 1 : 0;
        take(partition);
      }
    }
  }
}
