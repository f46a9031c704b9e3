package dev.understudy.node.replica;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.node.link.NodeClock;
import dev.understudy.node.link.NodeParts;
import dev.understudy.protocol.LaterCalls;
import dev.understudy.service.Setbacks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The partitions led by one loop that have work waiting for its time. They share one timer. */
public final class DueQueue {
  public static final String JUMP_ALARM = "Most clocks have jumped ahead";
  public static final String DROP_ALARM = "kept a timer or a message whose call has failed";
  public static final String PUT_OFF_ALARM =
      "put off a timer or a message until a version of the service leads it that has its method and can load its state";
  public static final String NO_SPACE_ALARM =
      "put off a timer or a message that would take more space, until its disks have room";

  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final int STARTS_IN_A_TURN = 4;

  /** While callers queue for the worker, fewer start, and each command makes the next ones wait. */
  private static final int CROWDED_STARTS = 2;

  private static final long CROWDED_COMMAND_NANOS = 50_000;

  /** The wall clock may be put right meanwhile. */
  private static final long LONGEST_SLEEP_MILLIS = 1000;

  private static final long ALARM_GAP_NANOS = 60_000_000_000L;

  private final Environment env;
  private final NodeClock clock;
  private final TreeSet<DueWork> waiting =
      new TreeSet<>(
          Comparator.comparingLong(DueWork::dueMillis).thenComparingInt(DueWork::partition));
  private final Map<String, Long> alarmedNanos = new HashMap<>(0);
  private final Map<Integer, Setbacks> setbacks = new HashMap<>(0);
  private final Set<Integer> paused = new HashSet<>(0);
  private @Nullable Timer timer;
  private long wakeNanos;
  private long restsUntilNanos;
  private long owedNanos;

  DueQueue(NodeParts parts) {
    env = parts.env();
    clock = parts.clock();
    restsUntilNanos = env.nanos();
  }

  /** Its time must not change until it has been removed or started. */
  void add(DueWork work) {
    waiting.add(work);
    setTimer();
  }

  void remove(DueWork work) {
    waiting.remove(work);
  }

  private void setTimer() {
    if (waiting.isEmpty()) {
      return;
    }
    long leftMillis = waiting.first().dueMillis() - clock.steadyMillis();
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
    List<DueWork> due = new ArrayList<>();
    boolean isCrowded = false;
    while (due.size() < (isCrowded ? CROWDED_STARTS : STARTS_IN_A_TURN)
        && !waiting.isEmpty()
        && waiting.first().dueMillis() <= nowMillis) {
      isCrowded = waiting.first().isCrowded();
      due.add(waiting.pollFirst());
    }
    restsUntilNanos = clock.turnNanos() + NANOS_PER_MILLI + owedNanos;
    owedNanos = 0;
    due.forEach(work -> work.start(nowMillis));
    if (!waiting.isEmpty() && clock.steady.jumpedMillis() > 0 && mayRaise(JUMP_ALARM)) {
      env.log(
          Environment.Level.ALARM,
          "%s by %d ms, and timers keep to the old time. If the new one is right, restart this node."
              .formatted(JUMP_ALARM, clock.steady.jumpedMillis()));
    }
    setTimer();
  }

  /** So many commands have been logged while callers queue. */
  void onCrowding(int commands) {
    owedNanos += commands * CROWDED_COMMAND_NANOS;
  }

  void onListed(int partition, Setbacks found, boolean isPaused) {
    setbacks.compute(partition, (unused, old) -> found.equals(Setbacks.NONE) ? null : found);
    if (isPaused) {
      paused.add(partition);
    } else {
      paused.remove(partition);
    }
  }

  /** Those of all partitions that are led here, which have so many messages to send. */
  public LaterCalls laterCalls(long waitingMessages) {
    Setbacks all = setbacks.values().stream().reduce(Setbacks.NONE, Setbacks::plus);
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
    Long last = alarmedNanos.get(alarm);
    if (last != null && env.nanos() - last < ALARM_GAP_NANOS) {
      return false;
    }
    alarmedNanos.put(alarm, env.nanos());
    return true;
  }
}
