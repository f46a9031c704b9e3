package dev.understudy.cli.replay;

import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.Waiting;
import dev.understudy.log.LogSettings;
import dev.understudy.log.NodeLog;
import dev.understudy.log.PartitionLog;
import dev.understudy.log.SharedLog;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.rocks.RocksStore;
import dev.understudy.rocks.StoreDirectories;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.service.Dropped;
import dev.understudy.service.Service;
import dev.understudy.state.DiskStore;
import dev.understudy.state.PartitionState;
import dev.understudy.state.Rerun;
import dev.understudy.state.StateSettings;
import dev.understudy.state.StoreChoice;
import dev.understudy.state.calls.CallLimits;
import dev.understudy.state.disk.DiskEngine;
import dev.understudy.state.disk.SpreadEngine;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.heap.Stop;
import dev.understudy.state.machine.Position;
import dev.understudy.state.memory.MemoryEngine;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies one partition's log to its stored state, with the very code that a node uses. Nothing
 * here has a time-out, so a debugger may stop it for as long as it likes.
 */
public final class Replay implements AutoCloseable {
  private static final int READ_BYTES = 1 << 20;

  private final RealEnvironment env;
  private final @Nullable DiskStore store;
  private final PartitionLog log;
  private final LiveState state;
  private final PlainCalls calls = new PlainCalls();
  private volatile CompletableFuture<?> pending = new CompletableFuture<>();
  private volatile @Nullable Throwable fatal;

  /**
   * What an entry or a read came to.
   *
   * @param differs whether this version of the service does something else than the log holds. The
   *     result, and the state that follows, are then the log's.
   */
  public record Outcome(Status status, byte[] result, boolean differs) {}

  /** Starts from the empty state if the whole log is there, and otherwise from the stored one. */
  public Replay(ScratchCopy copy, Service service, int partition) {
    env =
        RealEnvironment.start(
            new RuntimeOptions("replay", null, copy.directory(), Security.LOOPBACK, 0, this::fail));
    boolean onDisk = StoreChoice.isDisk(env.disk().filesAtStart().keySet());
    store = onDisk ? storeOf(copy, partition) : null;
    log = openLog(copy.node(), partition);

    StateSettings settings = StateSettings.DEFAULTS.withCalls(CallLimits.NO_TIME_LIMIT);
    Host host = new Host(env, service, settings, Observer.NONE, new Watch());
    Engine engine =
        onLoop(() -> store == null ? new MemoryEngine(host) : new DiskEngine(host, store));
    TreeMap<Integer, Position> stored = await(engine::open);
    state = onLoop(() -> attach(engine, partition, stored.getOrDefault(partition, Position.EMPTY)));
    for (long next = index() + 1; !service.usesStore() && next <= lastIndex(); ) {
      List<Entry> entries = readFrom(next);
      entries.forEach(calls::foresee);
      next = entries.isEmpty() ? Long.MAX_VALUE : next + entries.size();
    }
  }

  private static DiskStore storeOf(ScratchCopy copy, int partition) {
    List<Path> stores = StoreDirectories.in(copy.directory(), 1);
    return new RocksStore(stores.get(SpreadEngine.storeOf(partition, stores.size())));
  }

  private PartitionLog openLog(int node, int partition) {
    NodeLog logs =
        await(then -> SharedLog.open(env, node, LogSettings.DEFAULTS, Observer.NONE, then));
    List<Integer> held = onLoop(logs::partitions);
    if (!held.contains(partition)) {
      throw new IllegalArgumentException(
          "this loop has no partition "
              + partition
              + ", but has "
              + held.stream().limit(100).toList());
    }
    return onLoop(() -> logs.partition(partition));
  }

  private LiveState attach(Engine engine, int partition, Position stored) {
    if (log.baseIndex() == 0) {
      engine.erase(partition);
      return engine.attach(partition, Position.EMPTY);
    }
    if (!stored.isIn(log)) {
      throw new Failure("this node has no state that its log goes on from: use another replica");
    }
    return engine.attach(partition, stored);
  }

  /** The index of the last entry applied. */
  public long index() {
    return onLoop(state::appliedIndex);
  }

  public long lastIndex() {
    return onLoop(log::lastIndex);
  }

  /** Applies entries through the first that is chosen, and returns whether there was one. */
  public boolean runThrough(Predicate<Entry> chosen, BiConsumer<Entry, Outcome> watcher) {
    while (index() < lastIndex()) {
      List<Entry> entries = readFrom(index() + 1);
      if (entries.isEmpty()) {
        throw new Failure("the log is damaged after index " + index() + ": use another replica");
      }
      for (Entry entry : entries) {
        boolean last = chosen.test(entry);
        if (last) {
          beforeChosenWrite(entry);
        }
        boolean differs = runsDifferently(entry, last);
        Entry plain = calls.plain(entry, last);
        watcher.accept(plain, call(answer -> state.apply(plain, answer), differs));
        if (last) {
          return true;
        }
      }
    }
    return false;
  }

  private List<Entry> readFrom(long index) {
    return await(then -> log.read(index, READ_BYTES, then));
  }

  /**
   * Runs a write as its primary did. One that was dropped may never return, so it must be chosen.
   */
  private boolean runsDifferently(Entry entry, boolean chosen) {
    Effect logged = entry.effect();
    if (logged != null && logged.kind() != Effect.Kind.RAN) {
      return false;
    }
    boolean runs = logged != null && (chosen || !Dropped.is(logged.result()));
    boolean same = logged != null && runs && logged.matches(run(entry));
    if (!same) {
      env.execute(state::endTerm);
    }
    return runs && !same;
  }

  private Effect run(Entry entry) {
    while (!onLoop(() -> state.canRunAfter(entry.index() - 1))) {
      // The stored state is still loading.
      Waiting.millis(10);
    }
    return Objects.requireNonNull(this.<Entry>await(then -> state.run(entry, then)).effect());
  }

  /**
   * The place for a breakpoint: every earlier entry has been applied, and the service's next call
   * is this one.
   */
  static void beforeChosenWrite(@SuppressWarnings("unused") Entry entry) {}

  public Outcome read(byte[] command) {
    return call(answer -> state.read(command, answer), false);
  }

  private Outcome call(Consumer<PartitionState.Answer> work, boolean differs) {
    return await(
        then -> work.accept((status, result) -> then.accept(new Outcome(status, result, differs))));
  }

  private <T> T onLoop(Supplier<T> value) {
    return await(then -> then.accept(value.get()));
  }

  private <T> T await(Consumer<Consumer<T>> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    pending = result;
    if (fatal != null) {
      result.completeExceptionally(fatal);
    } else {
      env.execute(() -> work.accept(result::complete));
    }
    return result.join();
  }

  private void fail(Throwable cause) {
    fatal = cause instanceof Halt ? new Failure(String.valueOf(cause.getMessage())) : cause;
    pending.completeExceptionally(fatal);
  }

  @Override
  public void close() {
    env.close();
    if (store != null) {
      store.close();
    }
  }

  private final class Watch implements Host.Events {
    @Override
    public void onReady(int partition) {
      Rerun rerun = state.rerun();
      Stop stop = rerun == null ? null : rerun.stop();
      if (stop != null) {
        fail(new Failure(stop.describe()));
      }
    }

    @Override
    public void onDurable(int partition, Position position, long costBytes) {}

    @Override
    public void onDamaged(int partition, String reason) {
      fail(new Failure("the state is damaged, so use another replica: " + reason));
    }
  }
}
