package dev.understudy.settings;

import static dev.understudy.env.Nanos.MILLISECOND;

import dev.understudy.log.LogSettings;
import dev.understudy.manager.ClusterPlan;
import dev.understudy.manager.ManagerOptions;
import dev.understudy.manager.Policy;
import dev.understudy.node.Timing;
import dev.understudy.node.keeper.LogKeeper;
import dev.understudy.state.StateSettings;
import dev.understudy.state.calls.CallLimits;
import dev.understudy.state.copy.CopySettings;
import dev.understudy.workload.scenario.Settings;

/** Turns the {@code [settings]} of a scenario into the product's own, for real processes too. */
public final class Tuning {

  private Tuning() {}

  public static Timing timing(Settings settings) {
    Timing usual = Timing.DEFAULTS;
    long lease = settings.number("lease", usual.leaseNanos());
    return new Timing(
        settings.number("heartbeat", usual.heartbeatNanos()),
        lease,
        settings.number("grace", lease + lease / 5),
        settings.number("suspicion", usual.suspicionNanos()),
        settings.number("disk_stall", usual.diskStallNanos()),
        settings.flag("leave_out", usual.leavesOut()));
  }

  /** The tail and the cache keep their proportions to the sizes that can be set. */
  public static LogSettings log(Settings settings) {
    LogSettings usual = LogSettings.DEFAULTS;
    int segment = settings.count("segment_bytes", usual.segmentBytes());
    long limit = settings.number("log_bytes", usual.limitBytes());
    long replay = settings.number("checkpoint_bytes", Math.min(limit, usual.replayBytes()));
    long tail = Math.min(limit, segment * (usual.tailBytes() / usual.segmentBytes()));
    return new LogSettings(
        segment,
        tail,
        replay,
        limit,
        Math.min(segment, usual.cacheBytes()),
        settings.number("log_age", usual.ageNanos()),
        settings.number("log_bytes", -1) < 0 ? usual.indexBytes() : 0);
  }

  public static StateSettings state(Settings settings) {
    StateSettings usual = StateSettings.DEFAULTS;
    CopySettings copy = usual.copy();
    long window = settings.number("id_window", usual.idWindowMillis() * MILLISECOND) / MILLISECOND;
    long writeBack = settings.number("checkpoint_bytes", usual.writeBackBytes());
    return usual
        .withIdWindowMillis((int) Math.min(window, Integer.MAX_VALUE))
        .withWriteBackBytes(Math.min(writeBack, usual.writeBackBytes()))
        .withCalls(
            new CallLimits(
                settings.number("call_time", usual.calls().timeNanos()),
                usual.calls().readBytes(),
                settings.number("call_memory", usual.calls().memoryBytes()),
                settings.number("outbox_backlog", usual.calls().backlogBytes())))
        .withCopy(
            new CopySettings(
                settings.flag("pacing", copy.paced()),
                copy.floorBytesPerSecond(),
                copy.maxBytesPerSecond(),
                copy.concurrency()));
  }

  public static LogKeeper.Options logKeeper(Settings settings, ManagerOptions manager) {
    return new LogKeeper.Options(
        manager.id(),
        manager.zone(),
        manager.address(),
        manager.managers(),
        timing(settings),
        settings.number("kept_log_bytes", LogKeeper.DEFAULT_LIMIT_BYTES),
        log(settings).ageNanos());
  }

  public static Policy policy(Settings settings) {
    Policy usual = Policy.DEFAULTS;
    return new Policy(
        settings.number("copy_delay", usual.copyDelayNanos()),
        usual.copiesPerNode(),
        usual.copiesPerRack(),
        usual.rebalance(),
        settings.count("regroup", usual.streamsPerLoop()));
  }

  public static ClusterPlan plan(
      Settings settings, int partitions, int replicas, int expectedNodes) {
    ClusterPlan usual = new ClusterPlan(partitions, replicas, expectedNodes);
    boolean onDisk = settings.text("store", "disk").equals("disk");
    if (asksForStreams(settings) && !onDisk) {
      throw new IllegalArgumentException("the setting streams needs the disk store");
    }
    boolean bySize = onDisk && settings.flag("auto_streams", ClusterPlan.AUTO_STREAMS);
    return new ClusterPlan(
        partitions,
        replicas,
        expectedNodes,
        settings.count("min_copies", usual.minCopies()),
        settings.count("copysets", usual.copysetsPerNode()),
        Math.min(partitions, settings.count("streams", bySize ? usual.usualStreams() : 0)));
  }

  public static boolean asksForStreams(Settings settings) {
    return settings.count("streams", 0) > 0;
  }
}
