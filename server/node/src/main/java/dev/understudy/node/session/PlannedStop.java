package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.report.ReportMessage;
import java.util.ArrayList;
import java.util.List;

/** Has a node that is to stop wait until its roles are handed over, or cannot be. */
final class PlannedStop {
  private static final long LEAVE_PATIENCE_NANOS = 10_000_000_000L;

  private final Environment env;
  private final ManagerGroup group;
  private final Reporter reporter;
  private final ConfigFeed feed;
  private final List<Runnable> leavers = new ArrayList<>();

  /**
   * Only a leader can tell a peer that was stopped from one that was lost. Until it does, these are
   * the peers that were missing when this node was asked to stop.
   */
  private List<Integer> failedPeers = List.of();

  PlannedStop(Environment env, ManagerGroup group, Reporter reporter, ConfigFeed feed) {
    this.env = env;
    this.group = group;
    this.reporter = reporter;
    this.feed = feed;
  }

  void ask(Runnable mayStop) {
    leavers.add(mayStop);
    reporter.leave();
    long now = env.nanos();
    env.schedule(0, () -> awaitHandover(now, now));
  }

  void onGranted(ReportMessage.MayStop word) {
    failedPeers = word.failedPeers();
    releaseLeavers();
  }

  void onSuspicions(List<Suspicion> suspicions) {
    if (leavers.isEmpty()) {
      failedPeers = suspicions.stream().map(each -> each.suspect()).toList();
    }
  }

  boolean hasFailed(int peer) {
    return failedPeers.contains(peer);
  }

  /** Without a leader nothing can be handed over, as when every process is stopped at once. */
  private void awaitHandover(long askedNanos, long lastLedNanos) {
    long now = env.nanos();
    long ledNanos = group.hasLeader() ? now : lastLedNanos;
    if (!feed.isRegistered() || leavers.isEmpty()) {
      releaseLeavers();
    } else if (now - askedNanos >= LEAVE_PATIENCE_NANOS
        || now - ledNanos >= ColdStart.LEADERLESS_NANOS) {
      env.log(Environment.Level.WARN, "stopping although some roles were not handed over");
      releaseLeavers();
    } else {
      env.schedule(LEAVE_PATIENCE_NANOS / 100, () -> awaitHandover(askedNanos, ledNanos));
    }
  }

  private void releaseLeavers() {
    List<Runnable> released = List.copyOf(leavers);
    leavers.clear();
    released.forEach(Runnable::run);
  }
}
