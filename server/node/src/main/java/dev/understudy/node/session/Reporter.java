package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.log.NodeLog;
import dev.understudy.protocol.Standby;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.state.NodeState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends status reports at the pace that the leader asks for, and repeats unanswered ones. */
final class Reporter {
  private static final long PATIENCE_NANOS = 700_000_000L;
  private static final long UNSETTLED_INTERVAL_NANOS = 500_000_000L;
  private static final long KEEP_ALIVE_NANOS = 5_000_000_000L;
  private static final long INTRODUCTION_NANOS = 50_000_000L;

  private final Environment env;
  private final NodeLog log;
  private final NodeState state;
  private final ManagerGroup group;
  private final Managers.Listener node;
  private final LongSupplier syncedVersion;
  private final Supplier<ReportMessage.Ping> ping;
  private final Readiness readiness;
  private final RecentCommits commits;

  /** Damaged partitions, each with the sequence of the first report that carries it. */
  private final Map<Integer, Long> damaged = new TreeMap<>();

  private final Map<Integer, Runnable> afterDamageHeard = new TreeMap<>();
  private long lastSequenceWithDamage;

  private @Nullable Timer timer;
  private long dueNanos;
  private long reportedNanos;
  private long sequence;
  private int unanswered;
  private int unsettledReports;
  private long keptAliveNanos;
  private boolean leaving;

  Reporter(
      Environment env,
      NodeLog log,
      NodeState state,
      ManagerGroup group,
      Managers.Listener node,
      LongSupplier syncedVersion,
      Supplier<ReportMessage.Ping> ping) {
    this.ping = ping;
    this.env = env;
    this.log = log;
    this.state = state;
    state.holdbacks().listen(this::reportSoon);
    this.group = group;
    this.node = node;
    this.syncedVersion = syncedVersion;
    this.readiness = new Readiness(env.disk(), log.cluster() == 0);
    this.keptAliveNanos = env.nanos();
    this.commits = new RecentCommits(keptAliveNanos);
  }

  private List<Integer> partlyKept() {
    return log.self().isLogKeeper()
        ? log.partitions().stream().filter(each -> log.shelved(each) != null).toList()
        : List.of();
  }

  void noteCommit(long waitedNanos) {
    commits.add(waitedNanos);
  }

  Readiness readiness() {
    return readiness;
  }

  void reportDamage(int partition, Runnable heard) {
    afterDamageHeard.put(partition, heard);
    damaged.put(partition, sequence + 1);
    reportWithin(0);
  }

  void leave() {
    leaving = true;
    reportWithin(0);
  }

  /** A new leader has no report yet, but it may well have a failure to deal with first. */
  void onNewLeader() {
    boolean hasNotices = leaving || !damaged.isEmpty();
    reportWithin(INTRODUCTION_NANOS + (hasNotices ? 0 : group.lullNanos()));
  }

  /** Brings the next report forward. Nothing is reported until the node has registered. */
  void reportWithin(long delayNanos) {
    if (syncedVersion.getAsLong() != 0 && (timer == null || env.nanos() + delayNanos < dueNanos)) {
      reportAfter(delayNanos);
    }
  }

  /** As {@link #reportWithin}, but no more often than the leader could take from every node. */
  void reportChange(long delayNanos) {
    reportWithin(Math.max(delayNanos, reportedNanos + group.spreadNanos() - env.nanos()));
  }

  /** The same without a timer, which would wait for the next turn. A limping node's are long. */
  void reportSoon() {
    env.atEndOfTurn(
        () -> {
          if (syncedVersion.getAsLong() != 0 && env.nanos() - reportedNanos > group.spreadNanos()) {
            report();
          } else {
            reportChange(0);
          }
        });
  }

  void onReported(ReportMessage.Reported answer) {

    damaged.values().removeIf(first -> first <= answer.sequence());
    if (damaged.isEmpty() && answer.sequence() >= lastSequenceWithDamage) {
      List<Runnable> waiting = List.copyOf(afterDamageHeard.values());
      afterDamageHeard.clear();
      waiting.forEach(Runnable::run);
    }
    unanswered = 0;
    readiness.onTold(answer.debt());
    if (answer.sequence() == sequence && dueNanos == Long.MAX_VALUE) {
      long interval = answer.intervalMillis() * 1_000_000;
      if (unsettledReports > 0) {
        interval =
            Math.min(
                interval,
                Math.max(group.spreadNanos(), UNSETTLED_INTERVAL_NANOS * unsettledReports));
      }
      readiness.onCurrent(env.nanos() + interval + PATIENCE_NANOS);
      // The spread keeps nodes that started together from reporting together for ever.
      reportAfter(interval - env.random().nextLong(interval / 8 + 1));
    } else if (answer.sequence() == sequence) {
      // A repeated complaint can ask for the next report before every answer.
      readiness.onCurrent(dueNanos + PATIENCE_NANOS);
    }
  }

  private void reportAfter(long delayNanos) {
    if (timer != null) {
      timer.cancel();
    }
    dueNanos = env.nanos() + delayNanos;
    timer = env.schedule(delayNanos, this::report);
  }

  private void report() {
    Managers.Vitals vitals = node.vitals();
    Standby standby = node.standby();
    unsettledReports = vitals.notServing().isEmpty() ? 0 : unsettledReports + 1;
    ReportMessage.Report report =
        new ReportMessage.Report(
            ++sequence,
            syncedVersion.getAsLong(),
            log.mark().position(),
            log.syncNanos(),
            vitals.strain(),
            vitals.diskStopped(),
            leaving,
            readiness.stage(),
            vitals.notServing(),
            vitals.requests(),
            vitals.busiest(),
            vitals.diverged(),
            vitals.stopped(),
            state.restoring(),
            state.copies(),
            state.copiesReceived(),
            state.bytesReceived(),
            List.copyOf(damaged.keySet()),
            node.laterCalls(),
            state.diskUse(),
            standby.equals(Standby.NONE) ? null : standby,
            commits.report(env.nanos()),
            state.holdbacks().all(),
            node.roleNews(),
            node.olderReadersLevel(),
            node.figures(),
            env.machineSigns(),
            partlyKept(),
            vitals.fetching());
    group.reach().check();
    (unanswered > 0 ? group.all() : group.leaderOrAll()).forEach(link -> link.ask(report));
    unanswered++;
    readiness.onAsked(env.nanos());
    if (vitals.diskStopped()) {
      readiness.onTrouble();
    }
    reportedNanos = env.nanos();
    lastSequenceWithDamage = damaged.isEmpty() ? lastSequenceWithDamage : sequence;
    // The first retry finds a new leader. Later ones must not add up to a herd while there is none.
    reportAfter(
        PATIENCE_NANOS * Math.min(unanswered, 3) + (unanswered > 1 ? group.spreadNanos() : 0));
    // That timer is only a retry: an answer, or any wish for a report, replaces it.
    dueNanos = Long.MAX_VALUE;
    if (env.nanos() - keptAliveNanos >= KEEP_ALIVE_NANOS) {
      // Finds a follower's connection that died silently, before that follower comes to lead.
      keptAliveNanos = env.nanos();
      ManagerLink link = group.next();
      if (!group.isLeader(link)) {
        link.ask(ping.get());
      }
    }
  }
}
