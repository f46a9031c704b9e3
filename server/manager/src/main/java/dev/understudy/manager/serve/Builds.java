package dev.understudy.manager.serve;

import dev.understudy.manager.decide.OperatorOrders;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.raft.Raft;
import dev.understudy.raft.Seat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * Has a feature level enabled once every node and manager is running a build that has it. One that
 * is absent may be on its way back to an older build, so what it ran last does not count.
 */
public final class Builds {
  private static final long PERIOD_NANOS = 500_000_000L;
  private static final int ABSENT = 0;

  /** For a standby to find the processes that have just restarted. */
  private static final long READERS_NANOS = 4_000_000_000L;

  private final ClusterState state;
  private final Fleet fleet;
  private final Raft raft;
  private final int ownId;
  private final int ownLevel;
  private long askedNanos = Long.MAX_VALUE;
  private long heldBackNanos;

  public Builds(ClusterState state, Fleet fleet, Raft raft, int ownId, int ownLevel) {
    this.state = state;
    this.fleet = fleet;
    this.raft = raft;
    this.ownId = ownId;
    this.ownLevel = ownLevel;
  }

  /** Looks again and again, until nothing is left that this leader's build could enable. */
  public void watch(Agenda agenda, OperatorOrders orders) {
    heldBackNanos = agenda.now();
    look(agenda, orders);
  }

  private void look(Agenda agenda, OperatorOrders orders) {
    if (state.level() < ownLevel) {
      orders.enableLevel(
          () -> levelToEnable(agenda.now()),
          () -> agenda.after(PERIOD_NANOS, () -> look(agenda, orders)));
    }
  }

  private int levelToEnable(long now) {
    int level = state.isLaidOut() ? namesByLevel().firstKey() : ABSENT;
    if (level <= state.level() || fleet.views().stream().anyMatch(view -> view.report() == null)) {
      heldBackNanos = now;
    }
    if (now - heldBackNanos < READERS_NANOS) {
      level = ABSENT;
    }
    // A node without peers can be gone, and still count as up.
    if (level > state.level()
        && !fleet.views().stream().allMatch(view -> fleet.wasHeardSince(view, askedNanos))) {
      askedNanos = Math.min(askedNanos, now);
      fleet.views().forEach(fleet::probe);
      level = ABSENT;
    } else {
      askedNanos = Long.MAX_VALUE;
    }
    // Managers that were rebuilt or restored may have forgotten a level that nodes already use.
    for (NodeView view : fleet.views()) {
      NodeLink link = fleet.link(view);
      level = Math.max(level, link == null ? ABSENT : link.levels().enabled());
    }
    return level;
  }

  /** A new cluster has nothing to go back to, so it does not wait for those that are absent. */
  public int levelOfNewCluster() {
    return namesByLevel().tailMap(Levels.FIRST).firstKey();
  }

  /** Says what an upgrade waits for, if one has begun. */
  List<String> warnings() {
    TreeMap<Integer, Set<String>> names = namesByLevel();
    int newest = names.lastKey();
    if (newest <= state.level() || names.size() == 1) {
      return List.of();
    }
    StringBuilder text =
        new StringBuilder(
            "feature level %d waits until every node and manager runs it, and until then you can go back"
                .formatted(newest));
    if (state.level() < Levels.THIRD
        && state.hasPlan()
        && state.plan().replicas() > 1
        && state.plan().minCopies() == 1) {
      text.append(", but a partition's last node acknowledges writes on ONE disk");
    }
    names.forEach(
        (level, each) ->
            text.append(level == ABSENT ? "; absent: " : "; level " + level + ": ")
                .append(Rollout.some(each, "processes")));
    return List.of(text.toString());
  }

  private TreeMap<Integer, Set<String>> namesByLevel() {
    TreeMap<Integer, Set<String>> names = new TreeMap<>();
    for (NodeView view : fleet.views()) {
      NodeLink link = fleet.link(view);
      int level =
          link != null && view.health().isAlive() && !fleet.isMute(view)
              ? link.levels().built()
              : ABSENT;
      add(names, level, NodeIds.processName(view.node()));
      ReportMessage.Report report = view.report();
      if (report != null && report.olderReadersLevel() != 0) {
        add(names, report.olderReadersLevel(), "a standby or an archive that follows this cluster");
      }
    }
    add(names, ownLevel, "manager:" + ownId);
    for (Seat seat : raft.seats()) {
      if (seat.id() != ownId) {
        int level = raft.isReachable(seat.id()) ? raft.buildLevel(seat.address()) : ABSENT;
        add(names, level, "manager:" + seat.id());
      }
    }
    return names;
  }

  private static void add(TreeMap<Integer, Set<String>> names, int level, String name) {
    names.computeIfAbsent(level, unused -> new LinkedHashSet<>()).add(name);
  }
}
