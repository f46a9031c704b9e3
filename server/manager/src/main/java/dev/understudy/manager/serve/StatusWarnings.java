package dev.understudy.manager.serve;

import dev.understudy.manager.decide.Planner;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.NodeEntry;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.CopyProgress;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.Standby;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.raft.Raft;
import dev.understudy.raft.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the status warns an operator of, and what to do about it. */
final class StatusWarnings {
  private final StatusView view;
  private final ClusterState state;
  private final Raft raft;
  private final @Nullable Fleet fleet;
  private final @Nullable Planner planner;
  private final @Nullable Builds builds;

  StatusWarnings(
      StatusView view,
      ClusterState state,
      Raft raft,
      @Nullable Fleet fleet,
      @Nullable Planner planner,
      @Nullable Builds builds) {
    this.view = view;
    this.state = state;
    this.raft = raft;
    this.fleet = fleet;
    this.planner = planner;
    this.builds = builds;
  }

  List<String> of(
      List<Config> unavailable,
      List<PartitionWait> waits,
      int lackingMachine,
      List<Config> unsettled) {
    List<String> warnings = new ArrayList<>();
    if (!state.hasPlan()) {
      warnings.add("no manager has been told to create the cluster");
    } else if (!state.isLaidOut()) {
      warnings.add(
          state.entries().size()
              + " of "
              + state.plan().expectedNodes()
              + " nodes have registered");
      if (state.plan().streams() > 0) {
        warnings.add("its streams need a build with feature level 3 on every machine");
      }
      if (raft.epoch() == 0 && state.entries().size() < state.plan().expectedNodes()) {
        warnings.add(
            "this cluster is new; if the nodes hold one whose managers lost their disks, run `understudy rebuild-managers`");
      }
    }
    if (state.hasPlan() && !state.hasStreams()) {
      int loops = state.isLaidOut() ? state.entries().size() : state.plan().expectedNodes();
      state.plan().warningOfCrowding(Math.max(1, loops)).ifPresent(warnings::add);
    }
    if (raft.isUnableToCommit()) {
      warnings.add(StatusView.MANAGERS_STAND_STILL);
    }
    for (PartitionWait.Cause cause : PartitionWait.Cause.values()) {
      List<PartitionWait> alike = waits.stream().filter(wait -> wait.cause() == cause).toList();
      if (!alike.isEmpty()) {
        PartitionWait all =
            new PartitionWait(
                cause, alike.stream().flatMap(wait -> wait.absent().stream()).toList());
        int partitions =
            StatusView.count(
                IntStream.range(0, waits.size())
                    .filter(i -> waits.get(i).cause() == cause)
                    .mapToObj(unavailable::get));
        warnings.add(partitions + " partitions are unavailable: " + all.describe());
      }
    }
    List<Integer> unheard =
        state.entries().stream()
            .map(entry -> entry.record().node())
            .filter(view::isUpButUnheard)
            .toList();
    if (!unheard.isEmpty()) {
      warnings.add(
          MachineNames.of(unheard, ", ")
              + " count as up, as no peer misses them, but do not answer the managers");
    }
    if (lackingMachine > 0) {
      warnings.add(
          lackingMachine
              + " partitions take no writes until a second machine is up and has their state, as min_copies is 2");
    }
    int restoring = view.restoring();
    Standby standby = view.standby();
    warnings.addAll(standby.warnings(state.role().successor()));
    warnings.addAll(state.role().warnings());
    if (standby.following() > 0 && state.role().isGivenUp()) {
      warnings.add(
          "this standby has been given up, and cannot be promoted. If `restore --give-up` was interrupted, run it again");
    }
    if (standby.following() > 0 && restoring < state.plan().partitions()) {
      warnings.add(
          "the standby's lag leaves out %d partitions that are not following now"
              .formatted(state.plan().partitions() - restoring));
    }
    if (restoring > 0 && standby.following() + standby.sealed() == 0) {
      warnings.add(
          restoring
              + " partitions are closed by a restore. If it has stopped, run `restore` again, or"
              + " `restore --give-up`");
    }
    warnings.addAll(view.disks().warnings());
    warnings.addAll(Rollout.warnings(state));
    warnings.addAll(view.laterCalls().warnings());
    warnings.addAll(Rollout.heldBack(state, view::reportOf));
    warnings.addAll(spreadWarnings());
    if (fleet != null) {
      fleet.zoneOutages().warnings().limit(StatusView.SAMPLE / 5).forEach(warnings::add);
    }
    if (builds != null) {
      warnings.addAll(builds.warnings());
    }
    warnings.addAll(warningsOfOneCopy(unsettled));
    if (planner != null) {
      planner.cutPairs().warnings().limit(StatusView.SAMPLE / 5).forEach(warnings::add);
      planner.closedPorts().warnings().limit(StatusView.SAMPLE / 5).forEach(warnings::add);
    }
    for (NodeEntry entry : state.entries()) {
      ReportMessage.Report report = view.reportOf(entry.record().node());
      if (report != null) {
        report.stopped().stream()
            .limit(Math.max(0, StatusView.SAMPLE - warnings.size()))
            .forEach(each -> warnings.add(Resumptions.warning(state, entry.record().node(), each)));
      }
      if (report != null && report.diskStopped() && warnings.size() < StatusView.SAMPLE) {
        warnings.add(
            NodeIds.processName(entry.record().node())
                + " last said that its disk takes no writes. If that is full, free space and do not"
                + " run `recover`: the node comes back by itself, with all its writes");
      }
      if (report != null
          && report.copies().stream().anyMatch(CopyProgress::stuck)
          && warnings.size() < StatusView.SAMPLE) {
        warnings.add(
            NodeIds.processName(entry.record().node())
                + " cannot fetch or store its copies: check its free space, and that it can dial other nodes");
      }
      if (report != null && !report.diverged().isEmpty() && warnings.size() < StatusView.SAMPLE) {
        warnings.add(
            NodeIds.processName(entry.record().node())
                + " keeps committed writes that conflict with the primary's, in partitions "
                + report.diverged().stream()
                    .limit(StatusView.SAMPLE)
                    .map(this::partitionsOf)
                    .toList());
      }
    }
    return warnings;
  }

  private PartitionRanges partitionsOf(int number) {
    return state.hasConfig(number) ? state.config(number).partitions() : PartitionRanges.of(number);
  }

  private List<String> spreadWarnings() {
    if (!state.isLaidOut()) {
      return List.of();
    }
    List<Rack> racks =
        state.entries().stream()
            .map(NodeEntry::record)
            .filter(node -> !node.draining())
            .map(NodeRecord::rack)
            .toList();
    List<Integer> managerZones =
        raft.seats().stream().filter(Seat::voter).map(raft::zoneOf).toList();
    List<String> warnings =
        new ArrayList<>(SpreadWarnings.of(racks, managerZones, state.plan().replicas()));
    warnings.addAll(
        SpreadWarnings.ofPartitions(
            racks, state.placement(), number -> partitionsOf(number).size()));
    return warnings;
  }

  private List<String> warningsOfOneCopy(List<Config> unsettled) {
    List<String> warnings = new ArrayList<>();
    BiConsumer<Predicate<Config>, String> count =
        (test, text) -> {
          int partitions = StatusView.count(unsettled.stream().filter(test));
          if (partitions > 0) {
            warnings.add(partitions + " partitions " + text);
          }
        };
    count.accept(
        view::hasFullLogKeeper,
        "refuse writes: "
            + StatusView.KEPT_LOG_IS_FULL
            + ". Start or add a node, or raise kept_log_bytes");
    count.accept(
        view::hasFullLastNode,
        "refuse writes: "
            + StatusView.LAST_LOG_IS_FULL
            + ". Start or add a node, or enlarge that disk");
    count.accept(
        config -> planner != null && planner.logKeepers().isAwaitedBy(config),
        "have writes that wait for a second disk: another node, or a manager that is on another"
            + " host than their primary and can dial it");
    count.accept(config -> config.solo() == Config.Solo.TAKEN, "save writes on ONE disk");
    count.accept(
        config -> config.keepsAllOfItsLog() && !view.lacksSecondCopy(config),
        "have their state on ONE disk, and a stand-in logs their writes");
    count.accept(
        view::lacksSecondCopy,
        "have their state on ONE disk, and their log keeper lacks writes from before it joined. It"
            + " fetches those if it has room. Keep the disks of the earlier stand-ins until then");
    return warnings;
  }
}
