package dev.understudy.process;

import dev.understudy.env.Environment;
import dev.understudy.manager.Manager;
import dev.understudy.manager.ManagerOptions;
import dev.understudy.process.web.Metrics;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import org.jspecify.annotations.Nullable;

/** A manager on its loop. */
public final class ManagerRole implements ProcessRole, Observer {
  private final Manager manager;
  private long messages;

  public ManagerRole(Environment env, ManagerOptions options, @Nullable Observer observer) {
    manager = Manager.start(env, options, observer == null ? this : observer);
    manager.warmUp();
  }

  @Override
  public void onManagerMessages(int count) {
    messages += count;
  }

  @Override
  public void whenLogKeeperIsNeeded(Runnable start) {
    manager.whenLogKeeperIsNeeded(start);
  }

  @Override
  public boolean hasJoined() {
    return manager.knowsLeader();
  }

  @Override
  public boolean isReady() {
    return manager.isReady();
  }

  @Override
  public FixedSettings fixedSettings() {
    return FixedSettings.of(manager.status());
  }

  @Override
  public void leave(Runnable mayStop) {
    manager.leave(mayStop);
  }

  /** Only the leader knows what serves, so only it exports the cluster's figures. */
  @Override
  public void measure(Metrics metrics) {
    Metrics.Series series =
        metrics
            .labelled()
            .gauge("manager_leader", "1 on the leading manager.", manager.isLeader() ? 1 : 0)
            .counter(
                "manager_messages", "Messages sent and received, other than Raft's.", messages);
    if (manager.isLeader()) {
      Status status = manager.status();
      series
          .gauge("partitions", "Partitions in the cluster.", status.partitions())
          .gauge("partitions_serving", "Partitions that take requests.", status.serving())
          .gauge(
              "partitions_under_replicated",
              "Partitions that lack a replica.",
              status.underReplicated())
          .gauge("partitions_unavailable", "Partitions with no live primary.", status.unavailable())
          .gauge(
              "partitions_alone",
              "Partitions that go on with their state on one disk.",
              status.alone())
          .gauge("feature_level", "The feature level that is enabled.", status.featureLevel())
          .gauge(
              "last_backup_timestamp_seconds",
              "The last backup has every write from before this Unix time. It is 0 without one.",
              manager.backupMillis() / 1e3)
          .gauge("nodes", "Registered nodes.", status.nodes())
          .gauge("nodes_up", "Nodes that are up.", status.nodesUp())
          .gauge(
              "nodes_nearly_full", "Nodes with less free than their reserve.", status.nearlyFull())
          .gauge("copies_running", "Full copies in progress.", status.copiesRunning())
          .gauge("copies_waiting", "Full copies that are due.", status.copiesWaiting())
          .gauge("warnings", "Warnings that the status shows.", status.warnings().size())
          .counter("reconfigurations", "Changes to partitions.", status.reconfigurations());
    }
  }
}
