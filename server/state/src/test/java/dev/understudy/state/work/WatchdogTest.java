package dev.understudy.state.work;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Environment;
import dev.understudy.runtime.Leash;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Slow calls on real threads, beside a heap and a limit of threads that the test controls. */
class WatchdogTest {
  private static final int SLOW = 1;
  private static final int QUICK = 2;
  private static final int GREEDY = 3;
  private static final int LOCKING = 4;
  private static final int CLEANING_UP = 5;
  private static final int GREEDY_CLASS = 6;

  /** They are counted for the whole process. */
  private static final String INITIALISERS = "static initialisers";

  private final ReentrantLock lock = new ReentrantLock();
  private final CompletableFuture<Void> release = new CompletableFuture<>();
  private final CompletableFuture<String> alarm = new CompletableFuture<>();
  private final AtomicInteger inSlowCalls = new AtomicInteger();
  private final RealEnvironment real =
      RealEnvironment.start(
          RuntimeOptions.client("node", Security.LOOPBACK, alarm::completeExceptionally));
  private volatile WorkQueue queue = queueWithLimit(Long.MAX_VALUE);
  private final Semaphore ticks = new Semaphore(0);
  private final CompletableFuture<Boolean> wasStopped = new CompletableFuture<>();
  private volatile byte[] allocated = {};
  private volatile long explainedBytes;
  private volatile double liveShareOfACall;
  private volatile boolean areAbandoned;
  private volatile double heapShareOfACall;
  private volatile boolean hasThreads = true;

  @AfterEach
  void close() {
    release.complete(null);
    real.close();
  }

  @Test
  void aCrowdOfSlowCallsHoldsUpNoOtherMethod() throws Exception {
    IntStream.range(0, 100).forEach(each -> call(SLOW));

    assertTrue(call(QUICK).ran.get(1, MINUTES));
  }

  @Test
  void slowCallsAreSentBackBeforeTheyFillTheHeapTogether() throws Exception {
    heapShareOfACall = 0.06;
    IntStream.range(0, 20).forEach(each -> call(SLOW));

    assertTrue(call(QUICK).ran.get(1, MINUTES));
    assertTrue(inSlowCalls.get() * heapShareOfACall < 0.5, inSlowCalls + " calls run");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anExcusedCallIsStoppedOnlyIfWhatFillsTheHeapIsNoGarbage(boolean isLive) throws Exception {
    explainedBytes = 1L << 40;
    heapShareOfACall = 0.8;
    liveShareOfACall = isLive ? 0.8 : 0.3;
    call(GREEDY);

    assertEquals(isLive, wasStopped.get(1, MINUTES));
  }

  @Test
  void entriesBehindASlowCallDoNotFillTheQueueForOthers() throws Exception {
    Call slow = call(SLOW);
    assertTrue(call(QUICK).ran.get(1, MINUTES));
    real.execute(() -> queue.add(new Apply(slow.track, 18 << 20)));
    assertFalse(real.call(queue::isFull).get(1, MINUTES));

    real.execute(() -> queue.add(new Apply(slow.track, 40 << 20)));
    assertTrue(real.call(queue::isFull).get(1, MINUTES));
  }

  private record Apply(Track track, int weightBytes) implements WorkQueue.Task {
    @Override
    public @Nullable Invocation run() {
      return null;
    }

    @Override
    public void finish() {}
  }

  @Test
  void aSlowCallKeepsTheWorkerOnlyWhileNoThreadCanBeStarted() throws Exception {
    hasThreads = false;
    Call slow = call(SLOW);
    Call quick = call(QUICK);
    assertTrue(alarm.get(1, MINUTES).contains("cannot start a thread"));

    hasThreads = true;
    assertTrue(quick.ran.get(1, MINUTES));
    release.complete(null);
    assertTrue(slow.ran.get(1, MINUTES));
  }

  @Test
  void callsThatOutlastTheirPrimaryWithinTheirTimeEndNoNode() throws Exception {
    areAbandoned = true;
    IntStream.range(0, 10).forEach(each -> call(SLOW));
    ticks.acquire(200);

    assertNull(CompletableFuture.supplyAsync(queue::processDamage, real).get(1, MINUTES));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCallThatOutlastsItsPrimaryIsStoppedOnlyAtALimit(boolean fillsTheHeap) throws Exception {
    areAbandoned = true;
    heapShareOfACall = fillsTheHeap ? 0.8 : 0;
    call(GREEDY);

    assertEquals(fillsTheHeap, wasStopped.get(1, MINUTES));
  }

  @Test
  void soIsOneThatCleansUpAfterAnErrorOfItsStore() throws Exception {
    call(CLEANING_UP);

    assertFalse(wasStopped.get(1, MINUTES));
  }

  @Test
  @ResourceLock(INITIALISERS)
  void noCallIsStoppedForWhatAStaticInitialiserKeeps() throws Exception {
    heapShareOfACall = 0.8;
    call(GREEDY_CLASS);

    assertFalse(wasStopped.get(1, MINUTES));
  }

  @Test
  void itsPartitionDoesNotWaitForIt() throws Exception {
    areAbandoned = true;

    assertTrue(call(SLOW).ran.get(1, MINUTES));
  }

  @Test
  @ResourceLock(INITIALISERS)
  void callsThatWaitForAStaticInitialiserEndNoNodeWhileItRuns() throws Exception {
    queue = queueWithLimit(1_000_000_000);
    Leash.enterInitialiser();
    try {
      dropTen(SLOW);
      assertNull(ailmentAfter(120));
    } finally {
      Leash.leaveInitialiser();
    }
    // Each then has its own second, before it is asked to end.
    assertTrue(Objects.requireNonNull(ailmentAfter(50 + 120)).fatal());
  }

  @Test
  @ResourceLock(INITIALISERS)
  void norDoCallsThatWaitForALockUntilOneOwnerHasHadItsTime() throws Exception {
    queue = queueWithLimit(2_000_000_000L);
    lock.lock();
    try {
      dropTen(LOCKING);
      assertNull(ailmentAfter(110));
      assertTrue(Objects.requireNonNull(ailmentAfter(110)).fatal());
    } finally {
      lock.unlock();
    }
  }

  private void dropTen(int method) throws Exception {
    for (Call each : IntStream.range(0, 10).mapToObj(number -> call(method)).toList()) {
      assertTrue(each.ran.get(1, MINUTES));
    }
  }

  private @Nullable ProcessDamage ailmentAfter(int moreTicks) throws Exception {
    ticks.drainPermits();
    ticks.acquire(moreTicks);
    return CompletableFuture.supplyAsync(queue::processDamage, real).get(1, MINUTES);
  }

  private WorkQueue queueWithLimit(long nanos) {
    return new WorkQueue(controlled(), nanos, () -> () -> {});
  }

  private Environment controlled() {
    InvocationHandler handler =
        (self, method, arguments) ->
            switch (method.getName()) {
              case "heapShare" -> {
                ticks.release();
                yield inSlowCalls.get() * heapShareOfACall;
              }
              case "collectGarbage" -> {
                heapShareOfACall = liveShareOfACall;
                yield null;
              }
              case "replaceWorker" -> hasThreads ? method.invoke(real, arguments) : null;
              case "log" -> alarm.complete((String) arguments[1]);
              default -> method.invoke(real, arguments);
            };
    return (Environment)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Environment.class}, handler);
  }

  private Call call(int method) {
    Call call = new Call(method);
    real.execute(() -> queue.add(call));
    return call;
  }

  /** Each has a partition of its own. */
  private final class Call implements WorkQueue.Task {
    final CompletableFuture<Boolean> ran = new CompletableFuture<>();
    private final Track track = new Track();
    private final int method;
    private boolean isSentBack;

    Call(int method) {
      this.method = method;
    }

    @Override
    public Track track() {
      return track;
    }

    @Override
    public boolean isCall() {
      return true;
    }

    @Override
    public int method() {
      return method;
    }

    @Override
    public void onLate() {
      isSentBack = true;
    }

    @Override
    public @Nullable Invocation run() {
      return isSentBack ? null : new Code();
    }

    @Override
    public void finish() {
      ran.complete(!isSentBack);
    }

    @Override
    public int weightBytes() {
      return 0;
    }

    private final class Code extends Invocation {
      @Override
      protected void body() {
        if (method == SLOW) {
          inSlowCalls.incrementAndGet();
          release.join();
        } else if (method == GREEDY) {
          allocate();
          awaitStop();
        } else if (method == GREEDY_CLASS) {
          Leash.enterInitialiser();
          allocate();
          Leash.leaveInitialiser();
          awaitStop();
        } else if (method == CLEANING_UP) {
          failure = new Breach("has missed the cache");
          awaitStop();
        } else if (method == LOCKING) {
          lock.lock();
          try {
            release.join();
          } finally {
            lock.unlock();
          }
        }
      }

      private void allocate() {
        ticks.acquireUninterruptibly(10);
        for (int i = 0; i < 64; i++) {
          allocated = new byte[1 << 20];
        }
        inSlowCalls.incrementAndGet();
      }

      private void awaitStop() {
        ticks.drainPermits();
        try {
          ticks.acquire(10);
          wasStopped.complete(false);
        } catch (InterruptedException stopped) {
          wasStopped.complete(method == CLEANING_UP || allocated.length > 0);
        }
      }

      @Override
      protected boolean isAbandoned() {
        return areAbandoned;
      }

      @Override
      protected String name() {
        return "method " + method;
      }

      @Override
      protected long explainedBytes() {
        return explainedBytes;
      }

      @Override
      protected long memoryBytes() {
        return Long.MAX_VALUE;
      }
    }
  }
}
