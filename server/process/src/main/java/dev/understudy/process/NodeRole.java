package dev.understudy.process;

import dev.understudy.env.Environment;
import dev.understudy.node.Node;
import dev.understudy.node.NodeOptions;
import dev.understudy.node.NodeStats;
import dev.understudy.node.mail.PostOffice;
import dev.understudy.process.diagnosis.Diagnosis;
import dev.understudy.process.web.Metrics;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.GroupLag;
import dev.understudy.protocol.KeyLoad;
import dev.understudy.protocol.LaterCalls;
import dev.understudy.protocol.MeterSink;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Standby;
import dev.understudy.protocol.report.DiskUse;
import dev.understudy.service.ClassReloads;
import dev.understudy.service.Service;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.DiskStore;
import dev.understudy.state.work.ProcessDamage;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A node on one loop. */
public final class NodeRole implements ProcessRole, Observer {
  private final Node node;
  private final ClassReloads reloads;
  private final String loop;
  private final MethodMeters meters;
  private final int id;
  private final Schema schema;
  private volatile @Nullable Diagnosis diagnosis;
  private long copies;
  private long copiedBytes;

  public NodeRole(
      Environment env,
      NodeOptions options,
      Service service,
      @Nullable DiskStore store,
      String description,
      @Nullable Observer observer) {
    loop = Integer.toString(NodeIds.loop(options.node()));
    node = Node.start(env, options, service, store, observer == null ? this : observer);
    reloads = service.reloads();
    id = options.node();
    schema = Schema.decode(service.schema());
    meters = new MethodMeters(schema);
    node.meterCalls(meters);
    node.describeAs(description);
  }

  @Override
  public void explainCalls(Diagnosis ofThisProcess) {
    diagnosis = ofThisProcess;
    meters.explainCalls(ofThisProcess.slowNanos(), ofThisProcess.forLoop(id, schema));
  }

  @Override
  public MeterSink meters() {
    Diagnosis known = diagnosis;
    return known == null ? MeterSink.NONE : known.meters();
  }

  /** Nothing here needs the entries, so they are not decoded. */
  @Override
  public void onApplied(int partition, Entries run) {}

  @Override
  public void onMemberMissing() {
    CompilerPriority.onMemberMissing();
  }

  @Override
  public void onCopied(int partition, long bytes) {
    copies++;
    copiedBytes += bytes;
  }

  @Override
  public boolean hasJoined() {
    return node.isRegistered();
  }

  @Override
  public boolean isReady() {
    return node.isReady();
  }

  @Override
  public boolean hasLeftWithLastCopy() {
    return node.hasLeftWithLastCopy();
  }

  @Override
  public boolean needsRestart() {
    return node.processDamage() != null || node.isStoreStuck();
  }

  @Override
  public @Nullable String doom() {
    ProcessDamage processDamage = node.processDamage();
    return processDamage != null && processDamage.fatal()
        ? processDamage.reason()
        : reloads.reasonToExit();
  }

  @Override
  public void leave(Runnable mayStop) {
    node.leave(mayStop);
  }

  private void measureLaterCalls(Metrics metrics) {
    LaterCalls later = node.laterCalls();
    PostOffice mail = node.postOffice();
    metrics
        .labelled("loop", loop)
        .gauge(
            "node_messages_waiting", "Messages sent and not yet settled.", later.waitingMessages())
        .counter(
            "node_messages",
            "Messages taken as primary, repeats included.",
            mail == null ? 0 : mail.deliveredMessages())
        .gauge(
            "node_mail_connections",
            "Connections that carry messages.",
            mail == null ? 0 : mail.connections())
        .gauge(
            "node_calls_put_off",
            "Timers and messages that wait for another version.",
            later.putOff())
        .gauge(
            "node_calls_failed", "Timers and messages that wait for an operator.", later.failed())
        .gauge(
            "node_timers_paused",
            "Partitions whose timers a restore has paused.",
            later.pausedPartitions());
    for (GroupLag group : later.groups()) {
      metrics
          .labelled("loop", loop, "group", group.group())
          .gauge(
              "node_consumer_lag_seconds",
              "Age of the oldest event that the group has yet to handle.",
              group.lagMillis() / 1e3)
          .gauge("node_consumer_failed", "Events that the group has set aside.", group.failed())
          .gauge("node_consumer_dropped", "Events that have expired unread.", group.dropped());
    }
  }

  @Override
  public void measure(Metrics metrics) {
    meters.measure(metrics, loop);
    if (diagnosis != null && NodeIds.loop(id) == 0) {
      diagnosis.measure(metrics);
    }
    NodeStats stats = node.stats();
    metrics
        .labelled("loop", loop)
        .gauge("node_replicas", "Replicas held.", stats.replicas())
        .gauge("node_primaries", "Partitions led.", stats.primaries())
        .gauge("node_serving", "Partitions led that take requests.", stats.serving())
        .gauge("node_peers", "Nodes that share a partition with this one.", stats.peers())
        .counter("node_writes", "Writes taken as primary.", stats.writes())
        .counter(
            "node_writes_under_three_copies",
            "Those of them that were answered with fewer than three members.",
            stats.writesUnderThreeCopies())
        .counter("node_reads", "Reads taken as primary.", stats.reads())
        .counter("node_refused", "Requests refused.", stats.refused())
        .gauge(
            "node_held_bytes", "Size of the requests that wait for an answer.", stats.heldBytes())
        .gauge("node_log_bytes", "Size of the log.", stats.logBytes())
        .gauge(
            "node_sync_seconds",
            "How long a sync of the log has been taking.",
            stats.syncNanos() / 1e9)
        .gauge("node_copies_running", "Full copies being received.", stats.copies())
        .counter("node_copies", "Full copies received.", copies)
        .counter(
            "node_copied_bytes", "Size of the full copies and differences received.", copiedBytes);
    measureLaterCalls(metrics);
    Standby standby = node.standby();
    if (standby.following() > 0) {
      metrics
          .labelled("loop", loop)
          .gauge(
              "node_standby_lag_seconds",
              "How far the partitions led are behind the cluster that they follow.",
              standby.lagMillis() / 1e3);
    }
    DiskUse disk = node.diskUse();
    if (disk != null) {
      metrics
          .labelled("loop", loop)
          .gauge("node_disk_used_bytes", "Size of the loop's directory.", disk.usedBytes())
          .gauge("node_disk_free_bytes", "What its file system has left.", disk.freeBytes())
          .gauge(
              "node_disk_reserve_bytes",
              "With less free, writes that add data are refused.",
              disk.reserveBytes());
    }
    // Metrics are stored for long and seen by many, so they name no user.
    Map<Integer, Long> hottest = new TreeMap<>();
    for (KeyLoad hot : node.hotKeys()) {
      hottest.merge(hot.partition(), hot.requestsPerSecond(), Math::max);
    }
    for (Map.Entry<Integer, Long> hot : hottest.entrySet()) {
      metrics
          .labelled("loop", loop, "partition", String.valueOf(hot.getKey()))
          .gauge(
              "node_hot_key_requests_per_second",
              "Requests to the partition's hottest key, if it takes a tenth of the loop's or more.",
              hot.getValue());
    }
  }
}
