package dev.understudy.node.replica.due;

import dev.understudy.env.Environment;
import dev.understudy.env.Throttle;
import dev.understudy.env.Timer;
import dev.understudy.node.link.NodeClock;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.admission.HeapBudget;
import dev.understudy.protocol.LaterCalls;
import dev.understudy.service.rows.DueIndex;
import dev.understudy.service.rows.OverdueCounts;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The partitions led by one loop that have work waiting for its time. They share one timer. */
public final class DueQueue {

  public static final String DROP_ALARM = "kept a timer or a message whose call has failed";
  public static final String PUT_OFF_ALARM =
      "put off a timer or a message until a version of the service leads it that has its method and can load its state, or until a partition to which it sends is back";
  public static final String NO_SPACE_ALARM =
      "put off a timer or a message that would take more space, until its disks have room";

  private static final long NANOS_PER_MILLI = 1_000_000;

  /** The wall clock may be put right meanwhile. */
  private static final long LONGEST_SLEEP_MILLIS = 1000;

  final DueRoom room;

  private final Environment env;
  private final NodeClock clock;
  // Thousands of partitions may each have one timer due, and a few of them thousands.
  private final Line punctual = new Line(32, 4);
  private final Line behind = new Line(4, 32);
  private final Map<String, Throttle> alarms = new HashMap<>(0);
  private final Map<Integer, OverdueCounts> setbacks = new HashMap<>(0);
  private final Set<Integer> paused = new HashSet<>(0);
  private @Nullable Timer timer;
  private long wakeNanos;
  private long restsUntilNanos;

  /** Partitions by their time. So many start in a turn, each with at most so many commands. */
  private static final class Line {
    final TreeSet<DueWork> waiting =
        new TreeSet<>(
            Comparator.comparingLong(DueWork::dueMillis).thenComparingInt(DueWork::partition));
    private final int starts;
    private final int commands;

    Line(int starts, int commands) {
      this.starts = starts;
      this.commands = commands;
    }

    long firstMillis() {
      return waiting.isEmpty() ? DueIndex.NEVER : waiting.first().dueMillis();
    }

    void start(long nowMillis) {
      for (int left = starts; left > 0 && firstMillis() <= nowMillis; left--) {
        Objects.requireNonNull(waiting.pollFirst()).start(commands);
      }
    }
  }

  public DueQueue(NodeParts parts, HeapBudget budget) {
    room = new DueRoom(budget);
    env = parts.env();
    clock = parts.clock();
    restsUntilNanos = env.nanos();
  }

  public void onTick() {
    room.onTick(clock.turnNanos());
  }

  /** Its time and its line must not change until it has been removed or started. */
  void add(DueWork work) {
    lineOf(work).waiting.add(work);
    setTimer();
  }

  void remove(DueWork work) {
    lineOf(work).waiting.remove(work);
  }

  private Line lineOf(DueWork work) {
    return work.isBehind() ? behind : punctual;
  }

  private long firstMillis() {
    return Math.min(punctual.firstMillis(), behind.firstMillis());
  }

  private void setTimer() {
    if (firstMillis() == DueIndex.NEVER) {
      return;
    }
    long leftMillis = firstMillis() - clock.steadyMillis();
    long sleepNanos = Math.max(0, Math.min(leftMillis, LONGEST_SLEEP_MILLIS)) * NANOS_PER_MILLI;
    long atNanos = Math.max(restsUntilNanos, clock.turnNanos() + sleepNanos);
    if (timer != null && wakeNanos <= atNanos) {
      return;
    } else if (timer != null) {
      timer.cancel();
    }
    wakeNanos = atNanos;
    timer = env.schedule(atNanos - clock.turnNanos(), this::onTimer);
  }

  private void onTimer() {
    timer = null;
    long nowMillis = clock.steadyMillis();

    restsUntilNanos = clock.turnNanos() + NANOS_PER_MILLI;
    punctual.start(nowMillis);
    behind.start(nowMillis);
    setTimer();
  }

  void onListed(int partition, OverdueCounts found, boolean isPaused) {
    setbacks.compute(partition, (unused, old) -> found.equals(OverdueCounts.NONE) ? null : found);
    if (isPaused) {
      paused.add(partition);
    } else {
      paused.remove(partition);
    }
  }

  /** Those of all partitions that are led here, which have so many messages to send. */
  public LaterCalls laterCalls(long waitingMessages) {
    OverdueCounts all = setbacks.values().stream().reduce(OverdueCounts.NONE, OverdueCounts::plus);
    return new LaterCalls(waitingMessages, all.putOff(), all.failed(), paused.size());
  }

  void onDropped(int partition) {
    env.reached("a later call fails");
    if (mayRaise(DROP_ALARM)) {
      env.log(
          Environment.Level.ALARM,
          "partition %d has %s. `failed` lists such calls, and retries them."
              .formatted(partition, DROP_ALARM));
    }
  }

  void onPutOff(int partition, boolean hasSpace) {
    String alarm = hasSpace ? PUT_OFF_ALARM : NO_SPACE_ALARM;
    if (mayRaise(alarm)) {
      env.log(Environment.Level.ALARM, "partition " + partition + " has " + alarm);
    }
  }

  private boolean mayRaise(String alarm) {
    return alarms.computeIfAbsent(alarm, unused -> Throttle.ofAlarms()).lets(env.nanos());
  }
}
