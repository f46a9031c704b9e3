package dev.understudy.cli.load;

import dev.understudy.cli.support.Operations;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.Route;
import dev.understudy.protocol.operations.OperatorMessage.AskPartition;
import dev.understudy.protocol.operations.OperatorMessage.AskStatus;
import dev.understudy.protocol.operations.OperatorMessage.AskTimeline;
import dev.understudy.protocol.operations.OperatorMessage.PartitionStatus;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.protocol.operations.OperatorMessage.Timeline;
import dev.understudy.protocol.operations.Span;
import dev.understudy.workload.report.ClusterCounts;
import dev.understudy.workload.scenario.Targets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Follows a cluster's status through a run, for the report and for the targets of faults. */
public final class ClusterWatch implements Targets.View, AutoCloseable {
  /** The view before any cluster runs. */
  public static final Targets.View NO_ROLES =
      new Targets.View() {
        @Override
        public int managerLeader() {
          return -1;
        }

        @Override
        public @Nullable Route route(int partition) {
          return null;
        }
      };

  private static final long LOOK_MILLIS = 200;
  private static final int LOOKS_FOR_A_TIMELINE = 10;
  private static final Duration LOOK_PATIENCE = Duration.ofSeconds(2);

  /** Short, because a fault waits for it. */
  private static final Duration TARGET_PATIENCE = Duration.ofMillis(300);

  private final Operations operations;
  private final Map<Integer, Route> routes = new ConcurrentHashMap<>();

  private final List<Span> steps = new ArrayList<>();

  private volatile Status latest;
  private volatile boolean closed;
  private int looks;
  private long startNanos;
  private long lastFaultNanos;
  private @Nullable Long wholeSinceNanos;
  private long firstReconfigurations;
  private long fullCopies;
  private long bytesCopied;
  private long messages;

  public ClusterWatch(Operations operations) {
    this.operations = operations;
    latest = operations.status();
    startCounting();
    var unused =
        Waiting.inBackground(
            "watch",
            () -> {
              while (!closed) {
                look();
                Waiting.millis(latest.nodes() > 100 ? 5 * LOOK_MILLIS : LOOK_MILLIS);
              }
              return latest;
            });
  }

  /** Leaves out everything so far. */
  synchronized void startCounting() {
    startNanos = System.nanoTime();
    lastFaultNanos = startNanos;
    wholeSinceNanos = Operations.isWhole(latest) ? startNanos : null;
    firstReconfigurations = latest.reconfigurations();
    fullCopies = 0;
    bytesCopied = 0;
    messages = 0;
  }

  public synchronized void onFault() {
    lastFaultNanos = System.nanoTime();
  }

  private void look() {
    if (operations.send(new AskStatus(), LOOK_PATIENCE).join() instanceof Status status) {
      note(status);
    }
    if (++looks % LOOKS_FOR_A_TIMELINE == 0) {
      fetchSteps();
    }
  }

  private void fetchSteps() {
    if (operations.send(new AskTimeline(), LOOK_PATIENCE).join() instanceof Timeline timeline) {
      timeline.spans().forEach(this::keep);
    }
  }

  /** A leader knows only the latest spans of its own time, and those may have grown. */
  private synchronized void keep(Span span) {
    steps.removeIf(
        kept ->
            kept.step() == span.step()
                && kept.firstMillis() >= span.firstMillis()
                && kept.lastMillis() <= span.lastMillis());
    steps.add(span);
  }

  private synchronized void note(Status status) {
    // These totals live in the leader's memory, so they start over with each leader.
    boolean sameLeader = status.leader() == latest.leader();
    fullCopies += growth(sameLeader ? latest.fullCopies() : 0, status.fullCopies());
    bytesCopied += growth(sameLeader ? latest.bytesCopied() : 0, status.bytesCopied());
    if (sameLeader) {
      messages += Math.max(0, status.messages() - latest.messages());
    }
    if (status.underReplicated() > 0 || status.unavailable() > 0) {
      wholeSinceNanos = null;
    } else if (wholeSinceNanos == null) {
      wholeSinceNanos = System.nanoTime();
    }
    latest = status;
  }

  private static long growth(long before, long now) {
    return now < before ? now : now - before;
  }

  /** The steps of the failovers so far. */
  public List<Span> steps() {
    fetchSteps();
    synchronized (this) {
      return List.copyOf(steps);
    }
  }

  Status latest() {
    return latest;
  }

  synchronized ClusterCounts counts() {
    return new ClusterCounts(
        latest.reconfigurations() - firstReconfigurations,
        fullCopies,
        bytesCopied,
        wholeSinceNanos == null ? null : Math.max(0, wholeSinceNanos - lastFaultNanos) / 1e9,
        messages / ((System.nanoTime() - startNanos) / 1e9));
  }

  @Override
  public int managerLeader() {
    return latest.leader();
  }

  @Override
  public @Nullable Route route(int partition) {
    if (operations.send(new AskPartition(partition), TARGET_PATIENCE).join()
        instanceof PartitionStatus found) {
      routes.put(partition, new Route(found.version(), found.primary(), found.backups()));
    }
    return routes.get(partition);
  }

  @Override
  public void close() {
    closed = true;
  }
}
