package dev.understudy.state.disk;

import dev.understudy.env.Completion;
import dev.understudy.env.Environment;
import dev.understudy.state.DiskStore;
import dev.understudy.state.cache.Arena;
import dev.understudy.state.calls.CallHost;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.calls.Prefetch;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.engine.Owner;
import dev.understudy.state.machine.Position;
import dev.understudy.state.work.Ailment;
import dev.understudy.state.work.Backpressure;
import dev.understudy.state.work.WorkQueue;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps all partitions' rows in one {@link DiskStore}. The service itself runs on the worker, so a
 * slow read or a stalled compaction delays answers, but never the loop.
 */
public final class DiskEngine implements Engine {
  private static final long RETRY_NANOS = 1_000_000_000;

  /** Changed rows may take one of so many shares of the cache, or two if the store fails. */
  private static final int CACHE_SHARES = 4;

  final Host host;
  final DiskStore store;
  final WorkQueue queue;
  final Flusher flusher;
  final long tableSeed;
  final CallHost callHost;
  final Backpressure busy;
  final Backpressure behind;

  /** For the worker only. */
  final WriteBack writeBack;

  final Arena arena;
  final Fetches fetches;

  /** The loop sets it before any work on a state, since a node joins its cluster while open. */
  volatile Owner owner = Owner.UNKNOWN;

  private final Environment env;

  /** Every partition that may have something in the store, other than an unfinished import. */
  private final TreeMap<Integer, DiskState> states = new TreeMap<>();

  private @Nullable String damageAtOpening;

  private int storeLife;
  private boolean full;
  private long fullSinceNanos;
  private long flushedErasures;
  private boolean recovering;
  private boolean failing;

  public DiskEngine(Host host, DiskStore store) {
    this.host = host;
    this.store = store;
    env = host.env();
    tableSeed = env.random().nextLong();
    long offHeapBytes = store.offHeapBytes();
    long cacheBytes =
        offHeapBytes > 0 ? offHeapBytes : CACHE_SHARES * host.settings().writeBackBytes();
    arena = new Arena(cacheBytes, offHeapBytes > 0);
    writeBack =
        new WriteBack(store, Math.min(host.settings().writeBackBytes(), cacheBytes / CACHE_SHARES));
    fetches = new Fetches(env, store);
    queue = new WorkQueue(env, host.settings().calls().timeNanos(), new AroundBatches());
    callHost = new CallHost(host, queue, tableSeed);
    busy = new Backpressure(this::isSaturated);
    behind = new Backpressure(queue::isLong);
    flusher = new Flusher(this);
  }

  @Override
  public void open(Consumer<TreeMap<Integer, Position>> then) {
    Set<Owner> owners = new LinkedHashSet<>();
    store.open(
        env,
        () ->
            queue.add(
                () -> findPositions(owners),
                found -> {
                  if (!owners.stream()
                      .allMatch(each -> host.events().admits(each, "The disk store"))) {
                    return;
                  }
                  if (damageAtOpening != null) {
                    env.log(
                        Environment.Level.ALARM,
                        "The disk store is damaged, and starts empty: " + damageAtOpening);
                  }
                  TreeMap<Integer, Position> positions = new TreeMap<>();
                  found.forEach(
                      (area, position) -> {
                        states.put(Keys.partitionOf(area), new DiskState(this, area, position));
                        positions.put(Keys.partitionOf(area), position);
                      });
                  then.accept(positions);
                }));
  }

  /**
   * Runs on the worker. Gives the position in each area that holds a current state, and adds the
   * owners.
   */
  private TreeMap<Integer, Position> findPositions(Set<Owner> owners) {
    TreeMap<Integer, Position> found = new TreeMap<>();
    try {
      store.scan(
          Keys.position(0),
          Keys.position(Integer.MAX_VALUE),
          false,
          (key, value) -> {
            Keys.Label label = Keys.decodeLabel(value);
            found.put(Keys.areaOf(key), label.position());
            owners.add(label.owner());
            return true;
          });
    } catch (DiskStore.Failure failure) {
      if (!failure.isDamage()) {
        throw failure;
      }
      damageAtOpening = failure.getMessage();
      writeBack.startOver(List.of());
      found.clear();
    }
    for (int area : List.copyOf(found.keySet())) {
      Position other = found.getOrDefault(Keys.otherArea(area), Position.EMPTY);
      if (found.getOrDefault(area, Position.EMPTY).index() <= other.index()) {
        found.remove(area);
        writeBack.erase(area);
      }
    }
    return found;
  }

  @Override
  public LiveState attach(int partition, Position position) {
    owner = host.events().owner();
    return states.computeIfAbsent(partition, unused -> new DiskState(this, partition, position));
  }

  @Override
  public Snapshots.Import startImport(int partition, Position position, Consumer<LiveState> built) {
    owner = host.events().owner();
    DiskState old = states.get(partition);
    return new DiskImport(
        this, old == null ? partition : Keys.otherArea(old.area()), position, built);
  }

  /** Hands over an imported state, whose taker closes the old one, and then erases that. */
  void install(int area, Position position, Consumer<LiveState> built) {
    DiskState imported = new DiskState(this, area, position);
    DiskState old = states.put(Keys.partitionOf(area), imported);
    built.accept(imported);
    erase(old);
  }

  @Override
  public void erase(int partition) {
    erase(states.remove(partition));
  }

  private void erase(@Nullable DiskState state) {
    if (state != null) {
      queue.add(() -> writeBack.erase(state.area()));
    }
  }

  @Override
  public void syncErasures(Completion done) {
    queue.add(
        () -> writeBack.write(batch -> {}) ? writeBack.erasures() : -1,
        erasures -> {
          if (erasures < 0) {
            done.onComplete(new IOException("the disk store takes no writes"));
          } else if (erasures == flushedErasures) {
            done.onComplete(null);
          } else {
            flusher.flush(
                failure -> {
                  flushedErasures = failure == null ? erasures : flushedErasures;
                  done.onComplete(failure);
                });
          }
        });
  }

  @Override
  public long queueNanos() {
    return queue.lastingNanos();
  }

  @Override
  public boolean isSaturated() {
    return full || queue.isFull();
  }

  @Override
  public boolean isFailing() {
    return full;
  }

  @Override
  public long stalledNanos() {
    return full ? env.nanos() - fullSinceNanos : Math.max(queue.stalledNanos(), fetches.stalledNanos());
  }

  @Override
  public @Nullable Ailment ailment() {
    return queue.ailment();
  }

  /** Changes when a damaged store is replaced. */
  int storeLife() {
    return storeLife;
  }

  void onFlushEnded(@Nullable IOException failure) {
    if (failure != null && !failing) {
      env.log(Environment.Level.WARN, "The disk store cannot be flushed: " + failure.getMessage());
    }
    if (failure == null && failing) {
      env.log(Environment.Level.INFO, "The disk store can be flushed again.");
    }
    failing = failure != null;
    if (failing) {
      host.events().onNotStored();
    }
  }

  private void onBatch(WriteBack.Report report) {
    if (report.full() && !full) {
      fullSinceNanos = env.nanos();
    }
    full = report.full();
    DiskStore.Failure failure = report.failure();
    if (failure != null && !recovering) {
      recover(failure);
    }
    if (!flusher.isRunning() && (report.flushDue() || env.rarely("disk store flushes early"))) {
      flusher.onFilled();
    }
    busy.wake();
    behind.wake();
  }

  private void recover(DiskStore.Failure failure) {
    recovering = true;
    if (failure.isDamage()) {
      storeLife++;
      env.log(
          Environment.Level.ALARM,
          "The disk store is damaged, and is made anew from what can be read: "
              + failure.getMessage());
      List<StoredPartition> all = states.values().stream().map(DiskState::stored).toList();
      mend(() -> writeBack.startOver(all), () -> all.forEach(each -> each.state.reportAnyDamage()));
    } else {
      env.reached("disk store takes no writes");
      host.events().onNotStored();
      env.schedule(RETRY_NANOS, () -> mend(writeBack::resume, () -> {}));
    }
  }

  /** Waits for the calls that run aside, which may be reading the store. */
  private void mend(Runnable work, Runnable then) {
    queue.add(
        () -> {
          boolean alone = !queue.hasCallsAside();
          if (alone) {
            work.run();
          }
          return alone;
        },
        done -> {
          recovering = !done;
          if (done) {
            then.run();
          } else {
            env.schedule(RETRY_NANOS, () -> mend(work, then));
          }
        });
  }

  private final class AroundBatches implements WorkQueue.Batches {
    private final Prefetch prefetch = new Prefetch(StoredPartition::warm);

    @Override
    public void lookAhead(List<WorkQueue.Task> tasks, int next) {
      prefetch.before(tasks, next);
    }

    @Override
    public void begin(long nanos) {
      writeBack.beforeBatch(nanos);
    }

    @Override
    public Runnable end() {
      WriteBack.Report report = writeBack.afterBatch();
      return () -> onBatch(report);
    }
  }
}
