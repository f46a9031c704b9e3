package dev.understudy.state.work;

import dev.understudy.env.Environment;
import dev.understudy.env.Warmer;
import dev.understudy.state.rows.Miss;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries work to the worker in batches, at the latest at the end of each turn. Tasks run in order,
 * except that those of a {@link Track} wait while one of its calls runs aside, or while it has its
 * share of calls at the worker. The loop never waits for the worker: when that falls behind, the
 * queue says that it is full.
 */
public final class WorkQueue {
  private static final int BATCHES_AT_ONCE = 3;
  private static final int BATCH_COST = 1024;
  private static final int SLICES_AT_ONCE = 2;

  /**
   * So many do not wait for the end of the turn. The worker would be idle during a long one, and
   * the loop after it. See journal/idle-at-the-peak.md.
   */
  private static final int EARLY_TASKS = 48;

  /** A millisecond or two, which is what a call may find ahead of it in each slice. */
  private static final int LEAST_SLICE_COST = 128;

  /** As a divisor of what has gathered. Slices grow with it, so the worker keeps up in the end. */
  private static final int SLICE_SHARE = 8;

  /** So many calls at the worker are a backlog, as after a failover. */
  private static final int BACKLOG_CALLS = 384;

  private static final long FULL_BYTES = 16 << 20;
  private static final long GATHERING_NANOS = 20_000_000;
  private static final long LEAST_LATER_NANOS = 100_000;

  private final Environment env;
  private final WorkerSide agenda;
  private final Watchdog watchdog;
  private final ArrayDeque<Task> waiting = new ArrayDeque<>();
  private final Runnable send = this::send;
  private final Runnable onGathered = this::onGathered;
  private final BatchedTasks batchedTasks = new BatchedTasks();
  private final Consumer<Task> enqueue = this::enqueue;
  private final Consumer<Task> letWait = waiting::add;
  private final DrainRate drainRate = new DrainRate();
  private final CallPace pace = new CallPace();
  private final long fullBytes;
  private final int earlyTasks;
  private int batchesOut;

  /** How many tracks have calls that have not ended. */
  private int busyTracks;

  private int openCalls;
  private long bytes;
  private long callBytes;
  private long progressNanos;
  private long unripeBytes;
  private int unripeTasks;

  private int slicesOut;
  private boolean gatheringEnds;
  private boolean sendDue;

  private final Warmer warmer = new Warmer();

  /** Work with a half on each thread. */
  public interface Task {
    /** Null if it touches no one partition's state. */
    @Nullable Track track();

    /** Runs on the worker, and returns the service's code that is to run next, if any. */
    @Nullable Invocation run();

    /** Whether {@link #run} may return some. Such a task must have a track. */
    default boolean isCall() {
      return false;
    }

    /** Whether its call is one that no caller waits for, as a timer's. */
    default boolean isLater() {
      return false;
    }

    /** After this time its call must not begin. */
    default long deadlineNanos() {
      return Long.MAX_VALUE;
    }

    /**
     * Comes on the worker, just before {@link #run}, if the deadline has passed or its method is
     * barred.
     */
    default void onLate() {}

    /** The id of the method that a client calls with it, or 0. */
    default int method() {
      return 0;
    }

    /** What it takes, or as a call has taken, where the cheapest call takes 1. */
    default int cost() {
      return 1;
    }

    /** Runs on the worker once that code has returned, thrown or been revoked. */
    default void conclude() {}

    /** Comes last. With a miss, its track waits for the fetch, and it then runs again. */
    default @Nullable Miss takeMiss() {
      return null;
    }

    /** Runs on the loop afterwards. */
    void finish();

    int weightBytes();
  }

  /** What an engine does on the worker around each batch. */
  public interface Batches {
    default void begin(long nanos) {}

    /** Comes before each task, and may fetch what it and those behind it will read. */
    default void lookAhead(List<Task> tasks, int next) {}

    /** Returns what the loop is to do after the batch's tasks have finished. */
    Runnable end();
  }

  public WorkQueue(Environment env, long callLimitNanos, Batches batches) {
    this.env = env;
    agenda = new WorkerSide(env, batches);
    watchdog = new Watchdog(env, this, agenda, callLimitNanos);
    boolean isTiny = env.rarely("the worker has a tiny queue");
    fullBytes = isTiny ? 2048 : FULL_BYTES;
    earlyTasks = isTiny ? 2 : EARLY_TASKS;
  }

  public void add(Task task) {
    Track track = task.track();
    if (track != null) {
      track.queueWithheld();
      batchedTasks.release(track, enqueue);
    }
    enqueue(task);
    count(task, task.weightBytes());
    if (task.isCall()) {
      busyTracks += Objects.requireNonNull(track).calls++ == 0 ? 1 : 0;
      openCalls++;
      callBytes += task.weightBytes();
      watchdog.start();
    }
    if (waiting.size() >= earlyTasks) {
      sendNow();
    }
    sendSoon();
  }

  /**
   * Adds a task that nobody waits for. It goes with its track's next other task, or else with those
   * that have gathered in a while, which spares the worker wake-ups and cache misses. They go in
   * slices, so that after a stall no call waits behind all of them.
   */
  public void addLater(Task task) {
    Track track = Objects.requireNonNull(task.track());
    track.queueWithheld();
    batchedTasks.add(track, task);
    count(task, task.weightBytes());
    unripeBytes += task.weightBytes();
    unripeTasks++;
    // Entries that wait for more than a slice of others leave the processor's cache.
    if (unripeTasks >= LEAST_SLICE_COST || unripeBytes > fullBytes / 32) {
      ripenAll();
      sendNow();
    } else if (!gatheringEnds) {
      gatheringEnds = true;
      env.schedule(GATHERING_NANOS, onGathered);
    }
  }

  private void onGathered() {
    gatheringEnds = false;
    ripenAll();
  }

  private void ripenAll() {
    batchedTasks.ripenAll();
    unripeBytes = 0;
    unripeTasks = 0;
    sendSoon();
  }

  private void enqueue(Task task) {
    Track track = task.track();
    if (track == null || track.admit(task, busyTracks)) {
      waiting.add(task);
    }
  }

  public void add(Runnable work) {
    add(null, work);
  }

  public void add(@Nullable Track track, Runnable work) {
    add(
        track,
        () -> {
          work.run();
          return work;
        },
        unused -> {});
  }

  public <T> void add(Supplier<T> work, Consumer<T> then) {
    add(null, work, then);
  }

  public <T> void add(@Nullable Track track, Supplier<T> work, Consumer<T> then) {
    add(new WorkerTask<>(track, work, then));
  }

  private void count(Task task, int addedBytes) {
    Track track = task.track();
    if (track != null && !task.isCall()) {
      track.otherBytes += addedBytes;
    }
    bytes += track != null && track.isHalted && !task.isCall() ? 0 : addedBytes;
  }

  /**
   * A halted track waits for rows that may never be read, and its owner gives it no more entries.
   * Those that it has take no room from the others, which they might keep out for good.
   */
  public void setHalted(Track track, boolean isHalted) {
    if (track.isHalted != isHalted) {
      track.isHalted = isHalted;
      bytes += isHalted ? -track.otherBytes : track.otherBytes;
    }
  }

  /**
   * Calls get room of their own, or those that give way to applying would fill the queue. So do the
   * entries that wait behind a slow call, which had their room when their writes ran.
   */
  public boolean isFull() {
    long excess = bytes - Math.min(callBytes, fullBytes) - fullBytes;
    return excess > 0 && excess > Math.min(2 * fullBytes, watchdog.bytesBehindSlowCalls());
  }

  /** Whether there is enough to keep the worker going, though far from too much. */
  public boolean isLong() {
    return bytes > fullBytes / 4;
  }

  /** How long the tasks that wait will take, or 0 unless some have been waiting for a while. */
  public long lastingNanos() {
    return drainRate.nanosFor(waiting.size());
  }

  public int openCalls() {
    return openCalls;
  }

  /** How long the calls that have not ended will take, but for a few. */
  public long openNanos() {
    return pace.nanosBehind(openCalls);
  }

  /** How long a timer or a message takes, with the work around the service's code. */
  public long laterCallNanos() {
    return Math.min(
        pace.likelyNanosEach(), Math.max(LEAST_LATER_NANOS, agenda.laterPace.nanosEach()));
  }

  /** How long a partition's calls beyond its share will take. */
  public long backlogNanos(Track track) {
    return pace.nanosFor(track.surplusCalls());
  }

  public long stalledNanos() {
    return Math.max(batchesOut == 0 ? 0 : env.nanos() - progressNanos, watchdog.stalledNanos());
  }

  public @Nullable ProcessDamage processDamage() {
    return watchdog.processDamage();
  }

  /** The listener runs on the loop, and is told in percent how full the heap is. */
  public void whenHeapFills(IntConsumer listener) {
    watchdog.heap.listener = listener;
  }

  /** The same while this queue has no calls, and so cannot tell whether one call is the cause. */
  public void whenOthersFillHeap(Runnable listener) {
    watchdog.heapWhileIdle.listener = percent -> listener.run();
  }

  /** The listener runs on the loop, at least each second once a real node has run a call. */
  public void atEachTick(Runnable listener) {
    watchdog.tickListener = listener;
  }

  boolean hasCalls() {
    return busyTracks > 0;
  }

  /** The thread that had a batch has left it, so another batch must follow. */
  void onSetAside() {
    batchesOut--;
    slicesOut = 0;
    progressNanos = env.nanos();
    add(() -> {});
  }

  void resume(WorkerSide.Running ended) {
    add(() -> agenda.resume(ended));
  }

  /** Its tasks have waited their turn once, so this goes ahead of the others. */
  private void unpark(Track track) {
    waiting.addFirst(
        new WorkerTask<>(
            null,
            () -> {
              agenda.unpark(track);
              return track;
            },
            unused -> {}));
    sendSoon();
  }

  private void sendSoon() {
    if (!sendDue && (maySendWaiting() || maySendSlice())) {
      sendDue = true;
      env.atEndOfTurn(send);
    }
  }

  private boolean maySendWaiting() {
    return !waiting.isEmpty() && batchesOut - slicesOut < (yieldsToApplies() ? 1 : BATCHES_AT_ONCE);
  }

  private boolean maySendSlice() {
    return batchedTasks.hasRipe() && slicesOut < (yieldsToCalls() ? 1 : SLICES_AT_ONCE);
  }

  /** What nobody waits for is put off during a backlog, for as long as the queue has room. */
  private boolean yieldsToCalls() {
    return openCalls >= BACKLOG_CALLS && bytes < fullBytes / 8 * 5;
  }

  /** A full queue would stop the writes of every primary that this node backs up. */
  private boolean yieldsToApplies() {
    return bytes > fullBytes / 4 * 3 && batchedTasks.hasRipe();
  }

  private void send() {
    sendDue = false;
    sendNow();
    sendSoon();
  }

  private void sendNow() {
    if (maySendWaiting()) {
      sendBatch(yieldsToApplies() ? LEAST_SLICE_COST : BATCH_COST, this::finish);
    }
    if (maySendSlice()) {
      sendSlice();
    }
  }

  private void sendSlice() {
    int sliceCost =
        Math.max(LEAST_SLICE_COST, yieldsToCalls() ? 0 : batchedTasks.cost() / SLICE_SHARE);
    int leave = batchedTasks.cost() - Math.min(BATCH_COST, sliceCost);
    warmer.keep(batchedTasks.warmOldest(batchedTasks.cost() - leave));
    while (batchedTasks.hasRipe() && batchedTasks.cost() > leave) {
      batchedTasks.releaseOldest(batchedTasks.cost() - leave, enqueue, letWait);
    }
    if (!waiting.isEmpty()) {
      slicesOut++;
      sendBatch(BATCH_COST, this::finishSlice);
    }
  }

  private void finishSlice(WorkerSide.Outcome outcome) {
    slicesOut = Math.max(0, slicesOut - 1);
    finish(outcome);
    sendSoon();
  }

  private void sendBatch(int mostCost, Consumer<WorkerSide.Outcome> then) {
    List<Task> batch = new ArrayList<>(Math.min(waiting.size(), mostCost));
    int calls = 0;
    for (int cost = 0; cost < mostCost && !pace.fillsABatch(calls) && !waiting.isEmpty(); ) {
      Task task = waiting.remove();
      calls += task.isCall() ? 1 : 0;
      cost += task.cost();
      batch.add(task);
    }
    long now = env.nanos();
    drainRate.onLeft(batch.size(), waiting.isEmpty(), now);
    if (batchesOut++ == 0) {
      progressNanos = now;
    }
    boolean delaying = hasCalls() && env.rarely("a call is set aside as slow");
    env.offload(() -> agenda.run(batch, now, delaying), then);
  }

  private void onCallEnded(Task call) {
    Track track = Objects.requireNonNull(call.track());
    busyTracks -= --track.calls == 0 ? 1 : 0;
    openCalls--;
    callBytes -= call.weightBytes();
    track.onCallEnded(Math.max(call.cost(), pace.partOfBatch(Track.SHARE_COST)));
    for (Task next = track.next(busyTracks); next != null; next = track.next(busyTracks)) {
      waiting.add(next);
    }
  }

  private void finish(WorkerSide.Outcome outcome) {
    if (outcome instanceof WorkerSide.Late late) {
      watchdog.onReturned(late.returned());
      return;
    }
    WorkerSide.Ended ended = (WorkerSide.Ended) outcome;
    batchesOut--;
    long tookNanos = env.nanos() - progressNanos;
    progressNanos += tookNanos;
    List<Task> done = ended.done();
    for (Task task : done) {
      count(task, -task.weightBytes());
    }
    for (Task task : done) {
      if (task.isCall()) {
        onCallEnded(task);
      }
      task.finish();
    }
    pace.onBatch(ended.calls(), tookNanos);
    for (WorkerSide.Running delayed : ended.delayed()) {
      env.schedule(env.pretendedCallNanos(), () -> resume(delayed));
    }
    for (WorkerSide.Missed missed : ended.missed()) {
      missed.miss().fetch(() -> unpark(missed.track()));
    }
    ended.report().run();
    sendSoon();
  }
}
