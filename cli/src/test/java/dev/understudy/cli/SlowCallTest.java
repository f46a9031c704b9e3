package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Rows;
import dev.understudy.api.ServiceException;
import dev.understudy.api.Store;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.TypedMethod;
import dev.understudy.service.Versions;
import dev.understudy.state.DiskStore;
import dev.understudy.state.PartitionState;
import dev.understudy.state.StateSettings;
import dev.understudy.state.calls.CallLimits;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Upgrade;
import dev.understudy.state.memory.MemoryEngine;
import dev.understudy.state.runs.RunEngine;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that block or fail badly, on real threads, which the emulator does not have. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Isolated
class SlowCallTest implements Host.Events {
  private static final Semaphore GO_ON = new Semaphore(0);
  private static final BlockingQueue<Error> CAUGHT = new LinkedBlockingQueue<>();

  @TempDir Path directory;

  private BoundService service = Services.bind(Counter.class);
  private volatile double heapShare;
  private volatile long enabledVersion = 1;
  private final CompletableFuture<String> stayAlarm = new CompletableFuture<>();
  private final long[] lastIndex = new long[2];
  private RealEnvironment env;
  private List<LiveState> partitions;

  public interface Counting {
    @dev.understudy.api.Write
    long add(@Key String key);

    @dev.understudy.api.Write
    long addAroundWait(@Key String key);

    @dev.understudy.api.Write
    long recurse(@Key String key);

    @dev.understudy.api.Write
    byte[] addAndReturnTooMuch(@Key String key);

    @dev.understudy.api.Write
    long addAndLitter(@Key String key);

    @dev.understudy.api.Write
    long addAfterMuchGarbage(@Key String key);

    @dev.understudy.api.Write
    long addOnTwoThreads(@Key String key);

    @dev.understudy.api.Write
    long fill(@Key String key);

    @dev.understudy.api.Write
    long fillNextGroups(@Key String key);

    @dev.understudy.api.Write
    long clearGroups(@Key String key);

    @dev.understudy.api.Write
    long callsOfThisInstance(@Key String key);

    @Read
    long readWithoutEnd(@Key String key);

    @Read
    long sleep(@Key String key);
  }

  public interface Sleeping {
    @Read
    long sleep(@Key String key) throws InterruptedException;
  }

  public static final class Sleeper implements Sleeping, HeapState<Long> {
    @Override
    public long sleep(String key) throws InterruptedException {
      Thread.sleep(Long.MAX_VALUE);
      return 0;
    }

    @Override
    public Long save() {
      return 0L;
    }

    @Override
    public void load(Long state) {}
  }

  public static final class Counter implements Counting {
    private final Store store;
    private long cached = -1;
    private long calls;
    private volatile byte[] litter = {};

    public Counter(Store store) {
      this.store = store;
    }

    @Override
    public long add(String key) {
      byte[] stored = store.rows(key).get(Rows.key(0));
      cached = 1 + (cached >= 0 ? cached : stored == null ? 0 : Rows.number(stored));
      store.rows(key).put(Rows.key(0), Rows.key(cached));
      store.rows(key).put(Rows.key(1), new byte[1000]);
      return cached;
    }

    @Override
    public long addAroundWait(String key) {
      add(key);
      GO_ON.acquireUninterruptibly();
      try {
        return add(key);
      } catch (Error revoked) {
        CAUGHT.add(revoked);
        return -1;
      }
    }

    @Override
    @SuppressWarnings("InfiniteRecursion")
    public long recurse(String key) {
      return store.rows(key).get(Rows.key(0)).length + recurse(key);
    }

    @Override
    public byte[] addAndReturnTooMuch(String key) {
      add(key);
      return new byte[5 << 20];
    }

    @Override
    public long addAndLitter(String key) {
      add(key);
      while (!Thread.currentThread().isInterrupted()) {
        litter = new byte[10_000];
      }
      return litter.length;
    }

    /** Gives 500 more groups 64 rows each, with 6 MB of keys. */
    @Override
    public long fillNextGroups(String key) {
      long batch = add(key);
      for (long group = 500 * (batch - 1); group < 500 * batch; group++) {
        for (int row = 0; row < 64; row++) {
          store.rows("g" + group).put(Arrays.copyOf(Rows.key(row), 200), new byte[0]);
        }
      }
      return batch;
    }

    /** Returns how many rows are left in those groups. */
    @Override
    public long clearGroups(String key) {
      long[] left = {0};
      for (long group = 0; group < 1500; group++) {
        Rows rows = store.rows("g" + group);
        rows.deleteRange(Rows.key(0), Rows.key(64));
        rows.ascend(Rows.key(0), Rows.key(64), (row, value) -> ++left[0] > 0);
      }
      return left[0];
    }

    @Override
    public long addAfterMuchGarbage(String key) {
      for (int i = 0; i < 200_000; i++) {
        litter = new byte[10_000];
      }
      return add(key);
    }

    @Override
    public long addOnTwoThreads(String key) {
      add(key);
      return CompletableFuture.supplyAsync(() -> add(key), task -> new Thread(task).start()).join();
    }

    @Override
    public long fill(String key) {
      IntStream.range(2, 12).forEach(row -> store.rows(key).put(Rows.key(row), new byte[500_000]));
      return 0;
    }

    @Override
    public long callsOfThisInstance(String key) {
      return ++calls;
    }

    @Override
    public long sleep(String key) {
      while (!Thread.currentThread().isInterrupted()) {
        LockSupport.park();
      }
      return 0;
    }

    @Override
    public long readWithoutEnd(String key) {
      while (true) {
        store.rows(key).get(Rows.key(1));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowCallHoldsUpOnlyItsOwnPartition(boolean disk) {
    start(disk, CallLimits.NO_TIME_LIMIT);
    CompletableFuture<Object> slow = write(0, "addAroundWait");
    CompletableFuture<Object> behind = write(0, "add");

    assertEquals(1L, write(1, "add").join());
    assertFalse(slow.isDone() || behind.isDone());
    GO_ON.release();

    assertEquals(List.of(2L, 3L), List.of(slow.join(), behind.join()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallPastItsTimeLosesItsChangesAndItsStore(boolean disk) throws InterruptedException {
    start(disk, new CallLimits(1_000_000_000, 1 << 20, 64 << 20));
    write(0, "add").join();

    assertDropped("addAroundWait ran for over 1000 ms", write(0, "addAroundWait"));
    assertDropped("the same call has overrun its time", write(0, "addAroundWait"));
    assertEquals(2L, write(0, "add").join());
    GO_ON.release();

    assertTrue(CAUGHT.take().getMessage().contains("may not use its store"));
    assertEquals(3L, write(0, "add").join());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallThatBreaksALimitNamesItAndLeavesNothing(boolean disk) {
    start(disk, new CallLimits(Long.MAX_VALUE, 16 << 20, 64 << 20));
    write(0, "add").join();
    TypedMethod read = service.contract().method("readWithoutEnd");
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    env.execute(
        () ->
            partitions.get(0).read(read.encode("k"), (status, result) -> answer.complete(result)));

    assertDropped("readWithoutEnd read over 16 MiB", answer.thenApply(read::decode));
    assertDropped("recurse overflowed its stack", write(0, "recurse"));
    assertDropped("returned over 4 MiB", write(0, "addAndReturnTooMuch"));
    assertDropped("addAndLitter allocated over 64 MiB", write(0, "addAndLitter"));
    assertEquals(2L, write(0, "add").join());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteWaitsForAtMostTwoOfTheReadsThatRunOutOfTime(boolean disk) {
    start(disk, new CallLimits(200_000_000, 1 << 20, 64 << 20));
    TypedMethod sleep = service.contract().method("sleep");
    List<Status> outcomes = new ArrayList<>();
    env.execute(
        () ->
            IntStream.range(0, 20)
                .forEach(
                    key ->
                        partitions
                            .get(0)
                            .read(
                                sleep.encode("k" + key),
                                (status, result) -> outcomes.add(status))));

    assertEquals(1L, write(0, "add").join());

    assertEquals(2, Collections.frequency(outcomes, Status.OK));
    assertEquals(18, Collections.frequency(outcomes, Status.OVERLOADED));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallThatUsesItsStoreFromAnotherThreadIsDropped(boolean disk) {
    start(disk, CallLimits.NO_TIME_LIMIT);
    assertDropped("used its store from another thread", write(0, "addOnTwoThreads"));
    assertEquals(1L, write(0, "add").join());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRowsOfShortRangesDoNotCountTowardsTheLimitOfChanges(boolean disk) {
    start(disk, CallLimits.NO_TIME_LIMIT);
    for (long batch = 1; batch <= 3; batch++) {
      assertEquals(batch, write(0, "fillNextGroups").join());
    }
    assertEquals(0L, write(0, "clearGroups").join());
  }

  @Test
  void garbageIsNoReasonToDropACallUnlessThatIsAskedFor() {
    start(false, CallLimits.NO_TIME_LIMIT);
    assertEquals(1L, write(0, "addAfterMuchGarbage").join());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeWriteWaitsForOthersToCommitAndASmallOneDoesNot(boolean disk) {
    start(disk, new CallLimits(Long.MAX_VALUE, 16 << 20, Long.MAX_VALUE / 2));
    Entry open = run(0, "fill").join();

    Entry refused = run(1, "fill").join();
    assertEquals(Status.OVERLOADED, refused.effect().status());
    commit(1, refused).join();
    assertEquals(1L, write(1, "add").join());

    commit(0, open).join();
    assertEquals(0L, write(1, "fill").join());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHeapThatFillsCostsTheInstancesTheirFieldsAndTheStoreNothing(boolean disk) {
    start(disk, CallLimits.NO_TIME_LIMIT);
    assertEquals(1L, write(0, "callsOfThisInstance").join());
    Entry open = run(0, "add").join();

    heapShare = 0.8;
    write(1, "add").join();
    // This timer falls due after the watchdog's.
    CompletableFuture<Boolean> watched = new CompletableFuture<>();
    env.execute(() -> env.schedule(100_000_000, () -> watched.complete(true)));
    watched.join();
    commit(0, open).join();

    assertEquals(1L, write(0, "callsOfThisInstance").join());
    assertEquals(2L, write(0, "callsOfThisInstance").join());
    assertEquals(2L, write(0, "add").join());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadThatHasJustRunOutOfTimeIsNotRunAgain(boolean onHeap) {
    service = Services.bind(onHeap ? Sleeper.class : Counter.class);
    start(false, new CallLimits(200_000_000, 1 << 20, 64 << 20));
    TypedMethod sleep = service.contract().method("sleep");
    CompletableFuture<byte[]> first = new CompletableFuture<>();
    CompletableFuture<byte[]> repeat = new CompletableFuture<>();
    env.execute(
        () -> {
          partitions.get(0).read(sleep.encode("k"), (status, result) -> first.complete(result));
          partitions.get(0).read(sleep.encode("k"), (status, result) -> repeat.complete(result));
        });

    assertDropped("sleep ran for over 200 ms", first.thenApply(sleep::decode));
    assertDropped("has just run out of time", repeat.thenApply(sleep::decode));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMethodThatKeepsRunningOutOfTimeRestsWhateverItsArguments(boolean onHeap) {
    service = Services.bind(onHeap ? Sleeper.class : Counter.class);
    start(false, new CallLimits(1_000_000_000, 1 << 20, 64 << 20));
    TypedMethod sleep = service.contract().method("sleep");
    LiveState partition = partitions.get(0);
    CompletableFuture<byte[]> fourth = new CompletableFuture<>();
    Runnable sendTwoMore =
        () -> {
          partition.read(sleep.encode("c"), (status, result) -> {});
          partition.read(sleep.encode("d"), (status, result) -> fourth.complete(result));
        };

    env.execute(
        () -> {
          partition.read(sleep.encode("a"), (status, result) -> {});
          partition.read(sleep.encode("b"), (status, result) -> env.execute(sendTwoMore));
        });

    assertDropped("keeps running out of time", fourth.thenApply(sleep::decode));
  }

  public interface Adding {
    @dev.understudy.api.Write
    long add(@Key String key);

    @dev.understudy.api.Write
    long addAfterWait(@Key String key);
  }

  public static class HeapCounter implements Adding, HeapState<Long> {
    private long count;

    @Override
    public long add(String key) {
      return ++count;
    }

    @Override
    public long addAfterWait(String key) {
      GO_ON.acquireUninterruptibly();
      return add(key);
    }

    @Override
    public Long save() {
      return count;
    }

    @Override
    public void load(Long state) {
      count = state;
    }
  }

  @Test
  void aHeapServicesSlowWriteIsSavedWithoutTheNextOne() {
    service = Services.bind(HeapCounter.class);
    start(false, CallLimits.NO_TIME_LIMIT);
    CompletableFuture<Entry> first = new CompletableFuture<>();
    CompletableFuture<Entry> second = new CompletableFuture<>();
    env.execute(
        () -> {
          partitions.get(0).run(draft(0, "addAfterWait"), first::complete);
          partitions.get(0).run(draft(0, "addAfterWait"), second::complete);
        });
    run(1, "add").join();

    GO_ON.release();
    assertEquals(1, first.join().carried().size());
    GO_ON.release();
    assertEquals(1, second.join().carried().size());
  }

  public static final class NeverLoaded extends HeapCounter {
    static final Semaphore BEGUN = new Semaphore(0);

    private volatile byte[] litter = {};

    @Override
    public long add(String key) {
      return litter.length;
    }

    @Override
    public void load(Long state) {
      BEGUN.release();
      while (!Thread.currentThread().isInterrupted()) {
        litter = new byte[10_000];
      }
      throw new IllegalStateException("interrupted");
    }
  }

  @Test
  void aChangeOfVersionWhoseLoadNeverReturnsFails() {
    String alarm = changeVersion(new CallLimits(100_000_000, 1 << 20, 64 << 20)).join();

    assertTrue(alarm.contains("ran for over 1600 ms"), alarm);
  }

  @Test
  void soDoesOneThatFillsTheHeap() {
    CompletableFuture<String> alarm = changeVersion(CallLimits.NO_TIME_LIMIT);
    // This write comes back only once the load has been set aside.
    run(1, "add").join();
    heapShare = 0.8;

    assertTrue(alarm.join().contains("was filling the heap"), alarm.join());
  }

  private CompletableFuture<String> changeVersion(CallLimits limits) {
    service = Services.bind(HeapCounter.class);
    BoundService next = Services.bind(NeverLoaded.class);
    start(
        new Versions(List.of(1L, 2L), 2, name -> name == 1 ? service : next, () -> {}),
        false,
        limits);
    commit(0, run(0, "add").join()).join();
    commit(1, run(1, "add").join()).join();
    enabledVersion = 2;
    Entry upgrade = new Entry(1, 2, 0, 0, SystemCommand.writeOf(0, new Upgrade().encode()));
    env.execute(() -> partitions.get(0).run(upgrade, entry -> {}));
    NeverLoaded.BEGUN.acquireUninterruptibly();
    return stayAlarm;
  }

  @Override
  public long enabledVersion() {
    return enabledVersion;
  }

  private static void assertDropped(String cause, CompletableFuture<Object> call) {
    ServiceException thrown =
        (ServiceException) assertThrows(RuntimeException.class, call::join).getCause();
    assertTrue(thrown.wasDropped() && thrown.detail().contains(cause), thrown.getMessage());
  }

  private void start(boolean disk, CallLimits limits) {
    start(service, disk, limits);
  }

  private void start(Service hosted, boolean disk, CallLimits limits) {
    env =
        RealEnvironment.start(
            RuntimeOptions.server(
                "slow", new Address("127.0.0.1", 0), directory, Security.LOOPBACK));
    Environment gauged =
        (Environment)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Environment.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("log")
                      && arguments[1].toString().contains("stays on its version")) {
                    stayAlarm.complete(arguments[1].toString());
                  }
                  return method.getName().equals("heapShare")
                      ? heapShare
                      : method.invoke(env, arguments);
                });
    Host host =
        new Host(gauged, hosted, StateSettings.DEFAULTS.withCalls(limits), Observer.NONE, this);
    CompletableFuture<List<LiveState>> opened = new CompletableFuture<>();
    env.execute(
        () -> {
          Engine engine = disk ? new RunEngine(host, new DiskStore(1)) : new MemoryEngine(host);
          engine.open(
              none ->
                  opened.complete(
                      List.of(engine.attach(0, Position.EMPTY), engine.attach(1, Position.EMPTY))));
        });
    partitions = opened.join();
  }

  /** Runs a write, and commits it at once. */
  private CompletableFuture<Object> write(int partition, String name) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    run(partition, name, ran -> apply(partition, ran, answer));
    return answer.thenApply(service.contract().method(name)::decode);
  }

  private CompletableFuture<Entry> run(int partition, String name) {
    CompletableFuture<Entry> ran = new CompletableFuture<>();
    run(partition, name, ran::complete);
    return ran;
  }

  private void run(int partition, String name, PartitionState.Completed then) {
    Entry draft = draft(partition, name);
    env.execute(() -> partitions.get(partition).run(draft, then));
  }

  private Entry draft(int partition, String name) {
    byte[] command = service.contract().method(name).encode("k");
    long index = ++lastIndex[partition];
    return new Entry(1, index, 0, 0, new Write(7, index, 0, 0, command));
  }

  private CompletableFuture<byte[]> commit(int partition, Entry ran) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    env.execute(() -> apply(partition, ran, answer));
    return answer;
  }

  private void apply(int partition, Entry ran, CompletableFuture<byte[]> answer) {
    partitions.get(partition).apply(ran, (status, result) -> answer.complete(result));
  }

  @AfterEach
  void stop() {
    env.close();
  }

  @Override
  public void onReady(int partition) {}

  @Override
  public void onDurable(int partition, Position position, long costBytes) {}

  @Override
  public void onDamaged(int partition, String reason) {}
}
