package dev.understudy.state.work;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.understudy.env.Environment;
import dev.understudy.env.LeftThread;
import dev.understudy.state.work.WorkerSide.Running;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sets a slow call aside on its thread, so that other partitions go on, and revokes it at its
 * limits. It belongs to the loop, and counts time in its own ticks, which leaves out pauses.
 */
final class Watchdog {
  /** A call that is seen at two ticks in a row is set aside. */
  private static final long TICK_NANOS = 20_000_000;

  /** With this many aside, further calls of their methods are sent back. */
  private static final int CROWD = 32;

  /** The same once this share of the heap's free room has gone while several ran aside. */
  private static final double CROWDED_SHARE = 0.2;

  /** Beyond this many, a slow call of yet another method keeps the worker until its time is up. */
  private static final int MOST_ASIDE = 2 * CROWD;

  /** After a thread could not be started, slow calls keep the worker for this long. */
  private static final long NO_THREAD_NANOS = 1_000_000_000;

  /** Each may be using a core. With this many, only a restart helps. */
  private static final int MOST_STRAYS = 8;

  /** A call is stopped once this share of the heap's free room has gone while it ran aside. */
  private static final double GREEDY_SHARE = 0.5;

  /** Once this share has gone, the heap is collected, to see if a call's excuse was garbage. */
  private static final double SUSPECT_SHARE = 0.7;

  /** It was not, if this share is still gone. */
  private static final double PROVEN_SHARE = 0.6;

  /** A call that has allocated less than its part of this is not blamed for that. */
  private static final long INNOCENT_BYTES = 32 << 20;

  /** One that fills the heap has this long to release its locks. */
  private static final long RELEASING_NANOS = 160_000_000;

  /** No longer is waited for it to end, as a node with a full heap cannot leave. */
  private static final long UNWINDING_NANOS = RELEASING_NANOS + 200_000_000;

  /** Time for a call to notice that it is to end. */
  private static final long STRAY_NANOS = 2_000_000_000L;

  /** One that waits for other calls has so many times the limit on a call's time. */
  private static final int PATIENCE_WITH_WAITS = 16;

  /** An idle worker's instances may hold what another worker's calls need. */
  private static final long IDLE_TICK_NANOS = 1_000_000_000;

  /** A caller must learn that the next try begins such work anew. */
  private static final String LOST_STATICS =
      ", and the static fields are now empty again (a static initialiser has more time to fill a large table)";

  final HeapWatch heap = new HeapWatch();
  final HeapWatch heapWhileIdle = new HeapWatch();
  Runnable tickListener = () -> {};

  private final Environment env;
  private final WorkQueue queue;
  private final WorkerSide agenda;
  private final long limitNanos;
  private final List<Aside> aside = new ArrayList<>(0);
  private final Runnable tick = this::onTick;
  private @Nullable Running seen;
  private long seenNanos;
  private boolean ticking;
  private boolean watchesWhileIdle;
  private long noThreadUntilNanos;
  private boolean lacksThreads;

  private enum Stage {
    RUNNING,
    /**
     * Nobody waits for it, but it has broken no limit by itself. Its code runs on, since a stop
     * costs new classes.
     */
    REVOKED,
    /** It has broken one and was asked to end, and may yet return. */
    ENDING,
    /** It has not. */
    STRAY
  }

  private static final class Aside {
    final Running running;
    final LeftThread thread;

    /** The least since then, as what an earlier call has left may have been collected. */
    double heapShareAtStart;

    final int method;
    Stage stage = Stage.RUNNING;
    int part;
    long allocatedAtStart;
    long initialiserBytesAtStart;
    long ranNanos;

    /** The part of that in which it may have waited for a static initialiser. */
    long initialiserNanos;

    long endingNanos;
    long deafNanos;
    long lockOwner = LeftThread.NOBODY;
    long behindOwnerNanos;
    long stuckInStateNanos;
    int entries;
    boolean isExcused = true;

    Aside(Running running, LeftThread thread, long ranNanos, double heapShareAtStart) {
      this.running = running;
      this.thread = thread;
      method = running.task().method();
      beginCountingBytes();
      part = running.call().part();
      this.ranNanos = ranNanos;
      this.heapShareAtStart = heapShareAtStart;
    }

    /** Returns whether the call has come to another part, whose counts then begin. */
    boolean hasMovedOn() {
      int now = running.call().part();
      if (now == part) {
        return false;
      }
      part = now;
      ranNanos = 0;
      initialiserNanos = 0;
      beginCountingBytes();
      return true;
    }

    private void beginCountingBytes() {
      initialiserBytesAtStart = thread.initialiserBytes();
      allocatedAtStart = thread.allocatedBytes();
    }

    void watchLock() {
      long owner = thread.lockOwner();
      behindOwnerNanos = owner == lockOwner ? behindOwnerNanos + TICK_NANOS : 0;
      lockOwner = owner;
    }

    /** Comes before anything can end its code, as others must not see what that lays open. */
    void announceStop() {
      if (!running.call().hasReturned()) {
        running.call().onStopped();
      }
    }

    boolean mayRunOn() {
      return stage == Stage.RUNNING || stage == Stage.REVOKED;
    }

    long allocatedBytes() {
      return thread.allocatedBytes() - allocatedAtStart;
    }

    long initialiserBytes() {
      return thread.initialiserBytes() - initialiserBytesAtStart;
    }

    boolean hasFilled(double heapShare, long innocentBytes) {
      return allocatedBytes() > innocentBytes + (isExcused ? running.call().explainedBytes() : 0)
          && hasSeenGo(GREEDY_SHARE, heapShare);
    }

    /** Whether that share of the heap's free room has gone since it was set aside. */
    boolean hasSeenGo(double freeShare, double heapShare) {
      return heapShare - heapShareAtStart > freeShare * (1 - heapShareAtStart);
    }
  }

  Watchdog(Environment env, WorkQueue queue, WorkerSide agenda, long limitNanos) {
    this.env = env;
    this.queue = queue;
    this.agenda = agenda;
    this.limitNanos = limitNanos;
  }

  /** Keeps watch until no call is left. */
  void start() {
    if (!ticking) {
      ticking = true;
      env.schedule(TICK_NANOS, tick);
    }
  }

  private void onTick() {
    ticking = false;
    tickListener.run();
    watchWorker();
    double heapShare = weighHeap();
    aside.forEach(call -> watch(call, heapShare));
    barCrowdingMethods(heapShare);
    // What one call hoards is freed when that call is dropped, and needs no operator.
    if (aside.stream().noneMatch(each -> each.stage != Stage.STRAY && hoards(each, heapShare))) {
      heap.onSample(heapShare);
    }
    if (!aside.isEmpty() || queue.hasCalls()) {
      start();
    } else if (!watchesWhileIdle && heapShare > 0) {
      watchesWhileIdle = true;
      onIdleTick();
    }
  }

  private void onIdleTick() {
    if (!ticking) {
      tickListener.run();
      heapWhileIdle.onSample(env.heapShare());
    }
    env.schedule(IDLE_TICK_NANOS, this::onIdleTick);
  }

  /** What a call may allocate is an estimate, which can exceed the heap. */
  private double weighHeap() {
    double share = env.heapShare();
    Aside greediest = aside.stream().max(comparingLong(Aside::allocatedBytes)).orElse(null);
    if (greediest != null
        && greediest.mayRunOn()
        && greediest.isExcused
        && !greediest.running.call().mayTakeTheHeap()
        && greediest.allocatedBytes() > INNOCENT_BYTES
        && greediest.hasSeenGo(SUSPECT_SHARE, share)
        && !greediest.hasFilled(share, INNOCENT_BYTES)) {
      env.collectGarbage();
      share = env.heapShare();
      greediest.isExcused = !greediest.hasSeenGo(PROVEN_SHARE, share);
    }
    return share;
  }

  private void barCrowdingMethods(double heapShare) {
    List<Aside> running = aside.stream().filter(Aside::mayRunOn).toList();
    boolean isCrowded =
        running.size() >= CROWD
            || (running.size() > 1
                && running.stream().anyMatch(each -> each.hasSeenGo(CROWDED_SHARE, heapShare)));
    agenda.barredMethods =
        isCrowded
            ? running.stream()
                .map(each -> each.method)
                .filter(method -> method != 0)
                .collect(toUnmodifiableSet())
            : Set.of();
  }

  private void watchWorker() {
    Running now = agenda.running.get();
    seenNanos = Objects.equals(now, seen) ? seenNanos + TICK_NANOS : 0;
    seen = now;
    if (now == null
        || seenNanos == 0
        || env.nanos() < noThreadUntilNanos
        || (aside.size() >= MOST_ASIDE && seenNanos < limitNanos)) {
      return;
    }
    LeftThread thread;
    synchronized (now) {
      if (!now.call().trySettle() && !agenda.takeBack(now)) {
        return;
      }
      now.park();

      agenda.running.set(null);
      thread = env.replaceWorker(0);
      if (thread == null) {
        leaveOnWorker(now);
        return;
      }
    }
    lacksThreads = false;
    aside.add(new Aside(now, thread, seenNanos, env.heapShare()));
    now.call().onSetAside();
    queue.onSetAside();
  }

  private void leaveOnWorker(Running slow) {
    agenda.keep(slow);

    noThreadUntilNanos = env.nanos() + NO_THREAD_NANOS;
    if (!lacksThreads) {
      lacksThreads = true;
      env.log(
          Environment.Level.ALARM,
          "this node cannot start a thread, so slow calls hold up other partitions. Raise its limit of tasks.");
    }
  }

  private void watch(Aside each, double heapShare) {
    Invocation call = each.running.call();
    each.ranNanos += TICK_NANOS;
    each.heapShareAtStart = Math.min(each.heapShareAtStart, heapShare);
    if (each.stage == Stage.RUNNING) {
      boolean stuck = call.inState && call.entries == each.entries;
      each.stuckInStateNanos = stuck ? each.stuckInStateNanos + TICK_NANOS : 0;
      each.entries = call.entries;
    }
    if (!each.mayRunOn()) {
      watchEnding(each, heapShare);
      return;
    }
    if (mayWaitForAClass(each)) {
      each.initialiserNanos += TICK_NANOS;
    }
    // Stopping it for what its classes cost would only have new classes cost as much again.
    String ownFault = reasonToEnd(each, true, heapShare);
    boolean mustStop = ownFault != null;
    String why =
        mustStop || call.isInReloadedClasses() ? ownFault : reasonToEnd(each, false, heapShare);
    // The limits may have been those of the next part, so this is asked after them.
    if (each.hasMovedOn()) {
      return;
    } else if (mustStop) {
      each.announceStop();
      why += call.hasLostItsClasses() && isOverdue(each, each.ranNanos) ? LOST_STATICS : "";
    }
    if (each.stage == Stage.RUNNING
        && (why != null || call.isAbandoned())
        && call.tryRevoke(Objects.requireNonNullElse(why, "outlasted its primary"))) {
      onRevoked(each);
    }
    if (each.stage == Stage.REVOKED && mustStop) {
      each.stage = Stage.ENDING;
      each.thread.askToEnd();
    }
  }

  private void onRevoked(Aside each) {
    each.stage = Stage.REVOKED;
    each.stuckInStateNanos = 0;
    Track track = Objects.requireNonNull(each.running.task().track());
    track.onRevoked();
    byte[] read = each.running.call().readCommand();
    if (read != null && each.ranNanos > limitNanos) {
      track.onOverrun(read, env.nanos(), limitNanos);
    }
    queue.resume(each.running);
  }

  private void watchEnding(Aside each, double heapShare) {
    each.endingNanos += TICK_NANOS;
    if (each.endingNanos >= RELEASING_NANOS && each.hasFilled(heapShare, INNOCENT_BYTES)) {
      each.thread.pull();
    }
    if (each.stage == Stage.STRAY) {
      return;
    }
    each.watchLock();
    each.deafNanos = waitsItsTurn(each) ? 0 : each.deafNanos + TICK_NANOS;
    // One that waits in the JDK notices nothing, and may still end within its time.
    if (each.deafNanos > STRAY_NANOS && isOverdue(each, each.ranNanos)) {
      each.stage = Stage.STRAY;
      env.log(Environment.Level.ALARM, describe(each) + ". Only a restart of this node ends it.");
    }
  }

  /** Each owner of its lock may be a call that has all of its time left. */
  private boolean waitsItsTurn(Aside each) {
    return mayWaitForAClass(each)
        || (hasPatience(each)
            && each.lockOwner != LeftThread.NOBODY
            && each.behindOwnerNanos < limitNanos);
  }

  private boolean mayWaitForAClass(Aside each) {
    return hasPatience(each) && each.thread.mayWaitForAClass();
  }

  private boolean hasPatience(Aside each) {
    return (each.initialiserNanos + each.endingNanos) / PATIENCE_WITH_WAITS < limitNanos;
  }

  private boolean isOverdue(Aside each, long ranNanos) {
    return ranNanos / each.running.call().patience() > limitNanos;
  }

  private boolean hoards(Aside each, double heapShare) {
    Invocation call = each.running.call();
    return call.isLimited()
        && each.hasFilled(heapShare, INNOCENT_BYTES / aside.size())
        && call.mayBeBlamedForHeap();
  }

  private @Nullable String reasonToEnd(Aside each, boolean excusesClasses, double heapShare) {
    Invocation call = each.running.call();
    long ranNanos = each.ranNanos - (excusesClasses ? each.initialiserNanos : 0);
    // In this order, an initialiser that is running never counts as the call's own code.
    long bytes = each.allocatedBytes() - (excusesClasses ? each.initialiserBytes() : 0);
    if (!call.isLimited()) {
      return null;
    } else if (isOverdue(each, ranNanos)) {
      return "ran for over " + limitNanos / 1_000_000 * call.patience() + " ms";
    } else if (bytes > call.memoryBytes()) {
      return "allocated over " + (call.memoryBytes() >> 20) + " MiB (see call_memory)";
    } else if (bytes > INNOCENT_BYTES / aside.size() && hoards(each, heapShare)) {
      return "was filling the heap";
    }
    return null;
  }

  void onReturned(Running returned) {
    Aside each =
        aside.stream().filter(call -> call.running.equals(returned)).findAny().orElseThrow();
    aside.remove(each);

    if (each.stage == Stage.RUNNING) {
      queue.resume(returned);
    }
  }

  long bytesBehindSlowCalls() {
    return aside.stream()
        .filter(each -> each.stage == Stage.RUNNING && each.method != 0)
        .mapToLong(each -> Objects.requireNonNull(each.running.task().track()).otherBytes)
        .sum();
  }

  /** A call that waits for the disk shows a stall just as the worker would. */
  long stalledNanos() {
    return aside.stream().mapToLong(each -> each.stuckInStateNanos).max().orElse(0);
  }

  @Nullable ProcessDamage processDamage() {
    for (Aside each : aside) {
      if (each.endingNanos > UNWINDING_NANOS && each.hasFilled(env.heapShare(), INNOCENT_BYTES)) {
        return new ProcessDamage(describe(each) + ", and holds much of the heap", true);
      }
    }
    List<Aside> strays = aside.stream().filter(each -> each.stage == Stage.STRAY).toList();
    if (strays.isEmpty()) {
      return null;
    }
    String others = strays.size() == 1 ? "" : ", as do " + (strays.size() - 1) + " more";
    return new ProcessDamage(describe(strays.get(0)) + others, strays.size() >= MOST_STRAYS);
  }

  private static String describe(Aside stray) {
    return stray.running.call().name() + " was dropped, and its thread still runs";
  }
}
