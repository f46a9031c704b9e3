package dev.understudy.state.work;

import dev.understudy.env.Warmable;
import dev.understudy.service.call.CallPeek;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The order of one partition's tasks, and its share of the worker. */
public final class Track extends Warmable {
  /** For so many times the limit, a read that has run out of time is not run again. */
  private static final int BARRED_LIMITS = 2;

  /** After so many overruns in a row, a method's reads are not run for half of the limit. */
  private static final int MOST_OVERRUNS = 3;

  /** About a millisecond of work, which is what another partition's call may find ahead. */
  static final int SHARE_COST = 128;

  /**
   * When many partitions have calls waiting, as after a failover, the worker's rounds are long. A
   * busy partition would then fall ever further behind, so its share grows with their number.
   */
  private static final int COST_FOR_EACH_BUSY_TRACK = 24;

  /** The tasks behind a call that runs aside, or null if none does. It belongs to the worker. */
  @Nullable List<WorkQueue.Task> parked;

  /** Lists what the worker uses for its tasks. It is set before the first of those. */
  public Consumer<List<Object>> workerParts = found -> {};

  /** How many of its calls have been revoked. Only the loop adds to it. */
  private volatile int revocations;

  /** Only the loop replaces it. */
  private volatile List<Bar> bars = List.of();

  // The rest belongs to the loop.
  private @Nullable ArrayDeque<WorkQueue.Task> surplus;

  /** Whether its owner has kept work back, which must come before any other task. */
  public boolean isWithheld;

  /** Queues that work. It is set once, since the collector rescans an object after each store. */
  public Runnable releaseWithheld = () -> {};

  /** The number of its list in the {@link BatchedTasks}, which may be gone. */
  long gatheredAt;

  /** The weight of its tasks other than calls. */
  long otherBytes;

  /** See {@link WorkQueue#setHalted}. */
  boolean isHalted;

  int calls;
  private int callsOut;
  private int usualCost = 1;

  /**
   * A read that has run out of time.
   *
   * @param overruns of its method in a row, each within the bar of the last
   */
  private record Bar(
      ByteBuffer command, int method, int overruns, long untilNanos, long methodUntilNanos) {}

  /** Reads both ends of the loop's part. The caller must keep the sum. */
  public long warm() {
    return calls + gatheredAt + (surplus == null ? 0 : 1);
  }

  /**
   * Whether a call has the partition's state on a thread of its own, so that no other may touch it.
   */
  public boolean isAside() {
    return parked != null;
  }

  @Override
  protected void listParts(List<Object> found) {
    workerParts.accept(found);
  }

  void onRevoked() {
    revocations = mark() + 1;
  }

  void onOverrun(byte[] command, long nowNanos, long limitNanos) {
    int method = CallPeek.methodOf(command);
    List<Bar> recent = bars.stream().filter(bar -> bar.untilNanos > nowNanos).toList();
    int earlier =
        recent.stream().filter(bar -> bar.method == method).mapToInt(Bar::overruns).max().orElse(0);
    Bar added =
        new Bar(
            ByteBuffer.wrap(command),
            method,
            earlier + 1,
            nowNanos + BARRED_LIMITS * limitNanos,
            nowNanos + limitNanos / 2);
    bars = Stream.concat(recent.stream(), Stream.of(added)).toList();
  }

  /**
   * Why a read is not to be run, or null if it is. A caller that keeps sending reads that run out
   * of time would otherwise have the partition to itself.
   */
  public @Nullable String barOn(byte[] command, long queuedNanos) {
    for (Bar bar : bars) {
      if (queuedNanos < bar.untilNanos && bar.command.equals(ByteBuffer.wrap(command))) {
        return "was not run, since the same call has just run out of time";
      } else if (bar.overruns >= MOST_OVERRUNS
          && queuedNanos < bar.methodUntilNanos
          && bar.method == CallPeek.methodOf(command)) {
        return "was not run, since that method keeps running out of time";
      }
    }
    return null;
  }

  /** For {@link #isJammedSince}, when a read is queued. */
  public int mark() {
    return revocations;
  }

  /**
   * Whether a read should give up its place. Otherwise a caller that keeps sending reads that run
   * out of time would hold the partition's writes back for the sum of their times.
   */
  public boolean isJammedSince(int mark) {
    return revocations - mark >= 2;
  }

  public void queueWithheld() {
    if (isWithheld) {
      releaseWithheld.run();
    }
  }

  boolean hasSurplus() {
    return surplus != null;
  }

  int surplusCalls() {
    return calls - callsOut;
  }

  /** Returns whether the task may go to the worker now. If not, it is kept for {@link #next}. */
  boolean admit(WorkQueue.Task task, int busyTracks) {
    if (surplus == null) {
      if (tryTakeShare(task, busyTracks)) {
        return true;
      }
      surplus = new ArrayDeque<>();
    }
    surplus.add(task);
    return false;
  }

  /** A costly call counts at once, and is forgotten gradually. */
  void onCallEnded(int cost) {
    callsOut--;
    usualCost = Math.max(Math.min(cost, SHARE_COST), usualCost - 1);
  }

  /** The oldest task that was kept, if there is now room for it. */
  WorkQueue.@Nullable Task next(int busyTracks) {
    if (surplus == null || !tryTakeShare(surplus.element(), busyTracks)) {
      return null;
    }
    WorkQueue.Task task = surplus.remove();
    surplus = surplus.isEmpty() ? null : surplus;
    return task;
  }

  private boolean tryTakeShare(WorkQueue.Task task, int busyTracks) {
    if (!task.isCall()) {
      return true;
    } else if (callsOut * usualCost
        >= Math.max(SHARE_COST, COST_FOR_EACH_BUSY_TRACK * busyTracks)) {
      return false;
    }
    callsOut++;
    return true;
  }
}
