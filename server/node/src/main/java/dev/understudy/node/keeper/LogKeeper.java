package dev.understudy.node.keeper;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Space;
import dev.understudy.log.LogSettings;
import dev.understudy.log.NodeLog;
import dev.understudy.log.SharedLog;
import dev.understudy.node.Timing;
import dev.understudy.node.link.NodeClock;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.link.PeerMessage.Health;
import dev.understudy.node.replica.Replicas;
import dev.understudy.node.replica.admission.HeapBudget;
import dev.understudy.node.session.ManagerSession;
import dev.understudy.node.session.Managers;
import dev.understudy.node.session.StoredLevel;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.Room;
import dev.understudy.protocol.report.DiskUse;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.NodeState;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A stand-in on a manager's machine, for partitions that have no second node (rule 1). It is a node
 * that never has a state: it registers, logs, acknowledges and answers takeovers like any other. It
 * runs on a loop of its own, so the manager never waits for it.
 */
public final class LogKeeper implements Managers.Listener, NodeLog.Listener {
  /** The directory of its files, within the manager's. */
  public static final String DIRECTORY = "kept-logs";

  public static final long DEFAULT_LIMIT_BYTES = 1L << 30;

  /** How long its process waits before it starts one again that has halted. */
  public static final Duration RESTART_PAUSE = Duration.ofSeconds(10);

  /** The least there is, which also bounds what a sync of the manager's own can wait behind. */
  private static final HeapBudget BUDGET = new HeapBudget(HeapBudget.LEAST_SHARE_BYTES);

  /** Room for what arrives before it can refuse, and for the file that takes that. */
  private static final long RESERVE_BYTES = 2 * BUDGET.fullLogBytes();

  private static final int SEGMENTS_IN_A_FULL_LOG = 64;
  private static final long SPACE_PERIOD_NANOS = 200_000_000L;

  private final Environment env;
  private final Options options;
  private final long bootNanos;
  private final StoredLevel level;
  private @Nullable NodeParts parts;
  private @Nullable Replicas replicas;
  private @Nullable NodeLog log;
  private boolean wasFull;

  /** What its log took and the disk had free together, when that was last measured. */
  private long roomBytes;

  private long spaceDueNanos;

  /**
   * How one runs.
   *
   * @param address the manager's, which only tells its host
   * @param limitBytes with so much in its log, writes are refused
   * @param ageNanos see {@link LogSettings#ageNanos}
   */
  public record Options(
      int manager,
      int zone,
      Address address,
      List<Address> managers,
      Timing timing,
      long limitBytes,
      long ageNanos) {
    public Options {
      if (limitBytes < 64 << 10) {
        throw new IllegalArgumentException("kept_log_bytes must be at least 64KiB");
      }
    }

    /** What has been released is reclaimed before the log is full. */
    LogSettings log() {
      long segmentBytes =
          Math.min(LogSettings.DEFAULTS.segmentBytes(), limitBytes / SEGMENTS_IN_A_FULL_LOG);
      return new LogSettings((int) segmentBytes, 0, limitBytes / 2, limitBytes / 2, 0, ageNanos);
    }
  }

  private LogKeeper(Environment env, Options options) {
    this.env = env;
    this.options = options;
    bootNanos = env.nanos();
    level = new StoredLevel(env);
  }

  public static LogKeeper start(Environment env, Options options, Observer observer) {
    LogKeeper keeper = new LogKeeper(env, options);
    int id = NodeIds.logKeeperOf(options.manager());
    keeper.level.read(
        () -> SharedLog.open(env, id, options.log(), observer, log -> keeper.run(log, observer)));
    return keeper;
  }

  private void run(NodeLog opened, Observer observer) {
    log = opened;
    opened.listen(this);
    Switchboard switchboard = new Switchboard(env, opened.cluster(), opened.self());
    level.applyTo(switchboard);
    NodeState state = new NoState(opened, this::diskUse);
    Managers managers =
        ManagerSession.start(
            env,
            switchboard,
            opened,
            state,
            new byte[0],
            1,
            // It must not pass for part of a rack that is failing.
            new Rack(options.zone(), Rack.MAX_NUMBER - options.manager()),
            options.address(),
            options.managers(),
            this);
    NodeClock clock = new NodeClock(env, opened.earlierTimeOffset());
    parts =
        new NodeParts(env, options.timing(), clock, switchboard, opened, state, managers, observer);
  }

  /** Closes the log with a proof, and calls back. Its primaries then find another keeper. */
  public void stop(Runnable then) {
    if (log == null) {
      env.schedule(0, then);
    } else {
      log.stop(then);
    }
  }

  /** It leaves the manager at least as much of the disk as it takes itself. */
  private DiskUse diskUse() {
    long usedBytes = parts().log().sizeBytes();
    long freeBytes = Math.max(0, roomBytes - usedBytes);
    long mostBytes = Math.min(options.limitBytes(), Math.max(0, roomBytes - RESERVE_BYTES) / 2);
    Room room = usedBytes < mostBytes ? Room.ENOUGH : Room.FULL;
    return new DiskUse(room, usedBytes, freeBytes, 0, mostBytes, 0, 0, List.of(), false);
  }

  private void measureSpace() {
    spaceDueNanos = env.nanos() + SPACE_PERIOD_NANOS;
    Space space = env.disk().space();
    roomBytes =
        space == null
            ? 2 * options.limitBytes() + RESERVE_BYTES
            : parts().log().sizeBytes() + space.freeBytes();
    // Files that wait for reuse count towards the bound too.
    DiskUse use = diskUse();
    parts().log().fitBeside(Math.max(0, use.capacityBytes() - use.usedBytes()));
  }

  private void onTick() {
    env.schedule(options.timing().tickNanos(), this::onTick);
    parts().clock().onTick(options.timing().tickNanos());
    if (env.nanos() >= spaceDueNanos) {
      measureSpace();
    }
    DiskUse use = diskUse();
    boolean isFull = use.room() == Room.FULL;
    if (isFull != wasFull) {
      wasFull = isFull;
      parts().managers().reportSoon();
    }
    // Primaries refuse writes while a member is saturated. The rest is for what was on its way.
    replicas().host.isOverItsBound = use.usedBytes() > use.capacityBytes() / 2 * 3;
    boolean isBehind = parts().log().unsyncedBytes() > BUDGET.saturatedLogBytes();
    replicas().onTick(isFull || isBehind ? Health.SATURATED : Health.WELL);
  }

  @Override
  public void onRegistered(
      long version, int partitions, List<Long> provenBoots, List<Config> configs) {
    parts().log().onRegistered();
    parts().clock().onTick(options.timing().tickNanos());
    replicas = new Replicas(parts(), BUDGET, bootNanos, version, provenBoots, partition -> {});
    measureSpace();
    replicas.assign(configs);
    env.schedule(0, this::onTick);
  }

  @Override
  public List<Integer> heldPartitions() {
    return parts().log().partitions();
  }

  @Override
  public List<Integer> damagedPartitions() {
    return heldPartitions().stream()
        .filter(each -> parts().log().partition(each).isDamaged())
        .toList();
  }

  @Override
  public void onSchema(byte[] enabledSchema) {}

  @Override
  public void onLevel(int enabled) {
    level.onEnabled(enabled, parts().switchboard());
  }

  @Override
  public void onManagerClock(long wallMillis) {
    parts().clock().onManagerClock(wallMillis);
  }

  @Override
  public void onConfigs(List<Config> configs) {
    replicas().onPushed(configs);
  }

  @Override
  public boolean hasTakenConfigs() {
    return replicas == null || replicas.hasTakenAllPushed();
  }

  @Override
  public void takeConfigs() {
    if (replicas != null) {
      replicas.takeAllPushed();
    }
  }

  @Override
  public Managers.Vitals vitals() {
    return replicas().counters.vitals();
  }

  @Override
  public void onDurable(int partition) {
    if (replicas != null) {
      replicas.onDurable(partition);
    }
  }

  @Override
  public void onCheckpointWanted(int partition) {}

  @Override
  public void onDamaged(int partition) {
    if (replicas != null) {
      replicas.onDamaged(partition);
    }
  }

  private NodeParts parts() {
    return Objects.requireNonNull(parts);
  }

  private Replicas replicas() {
    return Objects.requireNonNull(replicas);
  }
}
