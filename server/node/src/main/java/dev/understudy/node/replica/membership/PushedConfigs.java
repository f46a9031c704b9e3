package dev.understudy.node.replica.membership;

import dev.understudy.env.Environment;
import dev.understudy.node.link.PeerMessage.Configure;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.node.replica.protocol.ReplicaHost;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Configurations that the managers have sent and the replicas have yet to take. A failure brings
 * thousands at once. Those that calls wait for join the {@link FailoverBacklog}. Any other is taken
 * when a call or a peer turns to its partition, or else at leisure. To the protocol, one that is
 * still here is a message on its way.
 */
public final class PushedConfigs {
  /** So few hold up nothing. */
  private static final int AT_ONCE = 128;

  /** Time for the calls that a failure has held up. */
  private static final long LULL_NANOS = 150_000_000L;

  /** With the step below, about a tenth of the loop's time even in cold code. */
  private static final int LEISURELY_SLICE = 32;

  private static final long LEISURELY_STEP_NANOS = 5_000_000L;

  private static final int WARMED_TOGETHER = 64;

  private final Environment env;
  private final ReplicaHost node;
  private final long registeredVersion;
  private final IntConsumer onRouteChanged;
  private final Int2ObjectHashMap<Config> pending = new Int2ObjectHashMap<>();

  /** The terms that have resigned in favour of takeovers which have yet to begin. */
  private final Long2LongHashMap resignedTerms = new Long2LongHashMap(-1);

  /** The versions that primaries have passed on, of partitions that are pending. */
  private final Long2LongHashMap primariesVersions = new Long2LongHashMap(-1);

  // These may still list partitions whose configurations have been taken out of turn.
  private final IntArrayQueue takeovers = new IntArrayQueue();
  private final IntArrayQueue others = new IntArrayQueue();

  private final Runnable takeAtLeisure = this::takeAtLeisure;

  public PushedConfigs(ReplicaHost node, long registeredVersion, IntConsumer onRouteChanged) {
    this.registeredVersion = registeredVersion;
    this.env = node.parts.env();
    this.node = node;
    this.onRouteChanged = onRouteChanged;
  }

  public boolean isEmpty() {
    return pending.isEmpty();
  }

  /** Takes the configurations that came with the registration. */
  public void assign(List<Config> configs) {
    // A log that has entries must know at once what is expected of it.
    if (configs.size() <= AT_ONCE || !node.parts.log().partitions().isEmpty()) {
      configs.forEach(node.assignments::adopt);
      return;
    }
    for (Config config : configs) {
      queue(config, null);
    }
  }

  public void add(List<Config> configs) {
    boolean queues =
        configs.size() > AT_ONCE
            || (configs.size() > 1 && env.rarely("a delta is taken in pieces"));
    if (!queues) {
      configs.forEach(config -> add(config, false));
      return;
    }
    node.failoverBacklog.begin();
    List<Config> appointments = new ArrayList<>();
    List<Config> rest = new ArrayList<>(configs.size());
    for (Config config : configs) {
      boolean isNewTerm = config.term() == config.version();
      (isNewTerm && appointsThisNode(config) ? appointments : rest).add(config);
    }
    queueAll(appointments);
    // The clients bring their oldest calls while the rest is being sorted.
    node.parts.switchboard().flushAll();
    queueAll(rest);
  }

  private void queueAll(List<Config> configs) {
    for (int from = 0; from < configs.size(); from += WARMED_TOGETHER) {
      queueWarm(configs.subList(from, Math.min(configs.size(), from + WARMED_TOGETHER)));
    }
  }

  private void queueWarm(List<Config> configs) {
    int[] ledHere = new int[configs.size()];
    int count = 0;
    for (Config config : configs) {
      if (appointsThisNode(config)) {
        ledHere[count++] = config.partition();
      }
    }
    node.readAhead.expect(ledHere, count);
    for (Config config : configs) {
      add(config, true);
    }
  }

  private void add(Config config, boolean queues) {
    Config known = latest(config.partition());
    if (config.version() <= (known == null ? registeredVersion : known.version())) {
      take(config.partition());
      node.assignments.onPushed(config, 0);
    } else if (queues) {
      queue(config, known);
    } else {
      pending.put(config.partition(), config);
      take(config.partition());
    }
  }

  public boolean has(int partition) {
    return !pending.isEmpty() && pending.containsKey(partition);
  }

  /** Returns false unless a peer's news is waiting here already, and so can await its turn. */
  public boolean putOff(int peer, Configure news) {
    Config told = news.config();
    Config waiting = pending.get(told.partition());
    if (waiting == null
        || waiting.version() < told.version()
        || !news.era().equals(node.parts.managers().era())) {
      return false;
    }
    if (peer == told.primary().node()) {
      primariesVersions.put(told.partition(), told.version());
    }
    return true;
  }

  /** What a primary has passed on must be stored before the entries that follow it (rule 3). */
  public void takeIfPutOff(int partition) {
    if (!primariesVersions.isEmpty() && primariesVersions.containsKey(partition)) {
      take(partition);
    }
  }

  boolean hasTakeover(int partition) {
    Config waiting = pending.isEmpty() ? null : pending.get(partition);
    return waiting != null && appointsThisNode(waiting) && node.primaryOf(partition) == null;
  }

  /** Passes on an earlier primary's resignation, or keeps it with the takeover that it concerns. */
  public void onResigned(int partition, long term) {
    if (hasTakeover(partition)) {
      resignedTerms.put(partition, Math.max(term, resignedTerms.get(partition)));
    } else {
      take(partition);
      tellOfResignation(partition, term);
    }
  }

  private void tellOfResignation(int partition, long term) {
    Primary primary = node.primaryOf(partition);
    if (primary != null) {
      primary.onResigned(term);
    }
  }

  /** The latest configuration known here, taken or not. */
  public @Nullable Config latest(int partition) {
    Config waiting = pending.get(partition);
    return waiting == null ? node.assignments.configOf(partition) : waiting;
  }

  /** A backup is never waited for: its primary sends it what it must know. */
  private void queue(Config config, @Nullable Config known) {
    int partition = config.partition();
    if (!node.ownership.admits(config)) {
      return;
    }
    node.ownership.learn(config);
    pending.put(partition, config);
    Primary primary = node.primaryOf(partition);
    boolean takesOver = primary == null && appointsThisNode(config);
    long tailNanos = takesOver ? uncommittedSinceNanos(partition) : 0;
    if (tailNanos != 0) {
      node.failoverBacklog.addConfig(partition, tailNanos);
    } else if (primary == null
        ? takesOver && known == null
        : primary.term != config.term()
            || (primary.isAwaited() && !onlyAdds(primary.replica.config(), config))) {
      long oldestNanos = primary == null ? 0 : primary.partitions.oldestWriteNanos();
      node.failoverBacklog.addConfig(
          partition, oldestNanos == 0 ? node.parts.clock().turnNanos() : oldestNanos);
    } else {
      if (isLeisureDone()) {
        env.schedule(LULL_NANOS, takeAtLeisure);
      }
      (takesOver ? takeovers : others).addInt(partition);
    }
    // Clients ask every backup. The others answer when they take it, and so after the oldest calls.
    if (known != null && config.term() != known.term() && appointsThisNode(config)) {
      onRouteChanged.accept(partition);
    }
  }

  /**
   * When the oldest entry that awaits its commit was made, or 0. Its caller has waited longest and
   * needs two commits, so the first should not wait until that caller has found this node.
   */
  private long uncommittedSinceNanos(int partition) {
    Replica replica = node.assignments.replica(partition);
    if (replica == null || replica.commitIndex() >= replica.log.lastIndex()) {
      return 0;
    }
    long index = replica.commitIndex() + 1;
    Entries run = replica.log.cached(index);
    return run == null ? 0 : node.failoverBacklog.nanosOf(Entry.view(run.at(index)).wallMillis());
  }

  /** Commits go on without such a change, so a node's return must not hold calls back. */
  private static boolean onlyAdds(Config taken, Config next) {
    return taken.allowsCommits()
        && taken.dismissed().isEmpty()
        && next.dismissed().isEmpty()
        && next.members().containsAll(taken.members())
        && (next.members().size() > taken.members().size()
            || next.learners().size() > taken.learners().size());
  }

  private boolean appointsThisNode(Config config) {
    return config.primary().node() == node.self.node();
  }

  /**
   * Must come before anything that a caller or a peer has this node do for the partition. Returns
   * whether there was one.
   */
  public boolean take(int partition) {
    return take(partition, 0);
  }

  /** The same, when a peer has passed on that version. */
  boolean take(int partition, long peersVersion) {
    Config config = pending.isEmpty() ? null : pending.remove(partition);
    if (config == null) {
      return false;
    }
    long knownVersion = Math.max(peersVersion, primariesVersions.remove(partition));
    if (config.version() <= registeredVersion) {
      node.assignments.adopt(config);
    } else {
      node.assignments.onPushed(config, knownVersion);
    }
    if (resignedTerms.containsKey(partition)) {
      tellOfResignation(partition, resignedTerms.remove(partition));
    }
    return true;
  }

  public void takeAll() {
    pending.keySet().stream().sorted().toList().forEach(this::take);
  }

  /** Timers and watches wait for the takeovers, so those go first. */
  private void takeAtLeisure() {
    int most = node.failoverBacklog.isEmpty() ? LEISURELY_SLICE : 0;
    for (int taken = 0; taken < most && !isLeisureDone(); ) {
      taken += take((takeovers.isEmpty() ? others : takeovers).pollInt()) ? 1 : 0;
    }
    if (!isLeisureDone()) {
      env.schedule(LEISURELY_STEP_NANOS, takeAtLeisure);
    }
    announceIfEmpty();
  }

  private boolean isLeisureDone() {
    return takeovers.isEmpty() && others.isEmpty();
  }

  void announceIfEmpty() {
    if (pending.isEmpty()) {
      node.parts.managers().onConfigsTaken();
    }
  }
}
