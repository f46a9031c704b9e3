package dev.understudy.state.runs;

import dev.understudy.env.Environment;
import dev.understudy.env.Work;
import dev.understudy.state.calls.CallHost;
import dev.understudy.state.calls.Prefetch;
import dev.understudy.state.engine.Host;
import dev.understudy.state.runs.block.CachedReader;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.ReadLead;
import dev.understudy.state.runs.difference.ChangedGroups;
import dev.understudy.state.runs.memtable.FrozenMemtable;
import dev.understudy.state.runs.memtable.Memtable;
import dev.understudy.state.runs.memtable.MemtablePrefetch;
import dev.understudy.state.runs.memtable.PagePool;
import dev.understudy.state.work.Backpressure;
import dev.understudy.state.work.WorkQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One thread that runs calls and applies entries for its share of the partitions, with a cache and
 * memtables that no other shares. It freezes the oldest memtables when they take too much room.
 */
public final class RunWorker implements WorkQueue.Batches {
  /** Memtables are frozen this share of their room at a time, so that they fill a file. */
  private static final int FROZEN_TOGETHER = 16;

  /** No one memtable takes more than this share, so others have room while it is written. */
  private static final int LARGEST_SHARE = 4;

  private static final int MOST_FETCHED_ROWS = 128;
  private static final int MOST_FETCHES = 1024;
  private static final long LEAST_SPARE_BYTES = 1 << 20;

  /** A memtable is frozen at up to twice this age, so deletions reach the files of an idle node. */
  private static final long AGE_NANOS = 30_000_000_000L;

  private static final long AGED_PART_NANOS = 1_000_000_000;

  final Host host;
  final WorkQueue queue;
  final CallHost callHost;
  final Backpressure busy;
  final Backpressure behind;
  public final long tableSeed;
  public final CachedReader.Pool readers;
  final ReadLead readLead = new ReadLead();

  /** When each {@link ColdRead} that has not ended began, oldest first. It is for the loop. */
  final ArrayDeque<Long> fetchingSince = new ArrayDeque<>();

  private final RunEngine engine;
  private final Environment env;
  private final long roomBytes;
  private volatile long diskRoomBytes = Long.MAX_VALUE;

  /** Null unless one of its shards has a floor. */
  volatile @Nullable ChangedGroups changedGroups;

  // These belong to the worker.
  private final PagePool pages;
  private final ChangedLayers changed = new ChangedLayers();
  private List<FrozenMemtable> newlyFrozen = new ArrayList<>();
  private final Prefetch prefetch = new Prefetch(new MemtablePrefetch(this));
  private List<DeletedRange> unmeasured = new ArrayList<>(0);

  /** For one change at a time. Each batch has new ones, since storing into old objects is dear. */
  KeyBound changedRow = new KeyBound();

  Item changedItem = new Item();

  /** Whether the latest call has. */
  boolean hasDescended;

  private int ascendedRows;
  private int descendedRows;
  private long activeBytes;
  private long frozenBytes;
  private long nowNanos;

  // These belong to the loop.
  int sharedShards;
  long unwrittenBytes;
  private int floors;
  private long fullSinceNanos;
  private boolean agingIsDue;

  RunWorker(RunEngine engine, Host host) {
    this.engine = engine;
    this.host = host;
    env = host.env();
    tableSeed = env.random().nextLong();
    roomBytes = host.settings().writeBackBytes();
    pages = new PagePool(roomBytes / 2);
    readers = new CachedReader.Pool(env.disk().blockingReads(), host.settings().cacheBytes());
    queue = new WorkQueue(env, host.settings().calls().timeNanos(), this);
    callHost = new CallHost(host, queue, tableSeed);
    busy = new Backpressure(this::isSaturated);
    behind = new Backpressure(queue::isLong);
  }

  Memtable begin(Layers layers) {
    changed.add(layers, nowNanos);
    return new Memtable(pages);
  }

  /** Counts what a partition's active memtable has grown by. */
  void charge(Layers layers) {
    long bytes = layers.active == null ? 0 : layers.active.bytes();
    if (bytes != layers.chargedBytes) {
      activeBytes += bytes - layers.chargedBytes;
      layers.chargedBytes = bytes;
      if (bytes > roomBytes / LARGEST_SHARE + PagePool.PAGE_BYTES && isWorthFreezing(layers)) {
        freeze(layers);
      }
    }
  }

  /** Each takes a copy of the request ids, and a third would only wait behind the second. */
  private static boolean isWorthFreezing(Layers layers) {
    return layers.frozen.length < 2;
  }

  void freeze(Layers layers) {
    FrozenMemtable frozen = layers.frozenMemtable();
    if (frozen != null) {
      env.did(Work.FREEZE);
      forget(layers);
      frozenBytes += frozen.bytes();
      newlyFrozen.add(frozen);
    }
  }

  /** Drops a partition's active memtable. */
  void forget(Layers layers) {
    layers.active = null;
    changed.remove(layers);
    charge(layers);
  }

  /** A call that runs aside may race with the worker, which only spoils a guess. */
  void onScanned(boolean descending, int rows) {
    readLead.onRead(1 + rows);
    if (descending) {
      descendedRows = rows;
      hasDescended = true;
    } else {
      ascendedRows = rows;
    }
  }

  /** How far to fetch for a scan, whose visitor does not say when it will stop. */
  int likelyRows(boolean descending) {
    return Math.min(MOST_FETCHED_ROWS, descending ? descendedRows : ascendedRows);
  }

  /** A frozen memtable no longer takes room. */
  void onLeft(FrozenMemtable frozen) {
    frozenBytes -= frozen.bytes();
  }

  @Override
  public void begin(long nanos) {
    nowNanos = nanos;
    changedRow = new KeyBound();
    changedItem = new Item();
  }

  @Override
  public void lookAhead(List<WorkQueue.Task> tasks, int next) {
    prefetch.before(tasks, next);
  }

  /** Has it measured after this batch, unless the disk is far behind. */
  void measureLater(DeletedRange range) {
    unmeasured.add(range);
  }

  @Override
  public Runnable end() {
    long mostBytes = Math.min(roomBytes, diskRoomBytes);
    if (activeBytes > mostBytes) {
      freezeOldest(activeBytes - mostBytes + mostBytes / FROZEN_TOGETHER, Long.MAX_VALUE);
    }
    List<FrozenMemtable> frozen = newlyFrozen.isEmpty() ? List.of() : newlyFrozen;
    if (!frozen.isEmpty()) {
      newlyFrozen = new ArrayList<>();
    }
    long waitingBytes = frozenBytes + Math.max(0, activeBytes - mostBytes);
    boolean full = waitingBytes > Math.max(LEAST_SPARE_BYTES, roomBytes / 2);
    boolean hasChanges = !changed.isEmpty();
    long allBytes = activeBytes + frozenBytes;
    List<DeletedRange> ranges = unmeasured.isEmpty() ? List.of() : unmeasured;
    if (!ranges.isEmpty()) {
      unmeasured = new ArrayList<>(0);
    }
    return () -> {
      unwrittenBytes = allBytes;
      measure(ranges);
      onBatch(frozen, full, hasChanges);
    };
  }

  /** Whether the disk has time for a read that no call waits for. It is for the loop. */
  boolean hasRoomToFetch() {
    return fetchingSince.size() < MOST_FETCHES;
  }

  private void measure(List<DeletedRange> ranges) {
    for (int i = 0; i < ranges.size() && hasRoomToFetch(); i++) {
      ranges.get(i).measure();
    }
  }

  private void freezeOldest(long wantedBytes, long changedByNanos) {
    oldest(wantedBytes, changedByNanos).forEach(this::freeze);
  }

  private List<Layers> oldest(long wantedBytes, long changedByNanos) {
    return changed.oldest(
        wantedBytes, changedByNanos, each -> !each.track.isAside() && isWorthFreezing(each));
  }

  private void onBatch(List<FrozenMemtable> frozen, boolean full, boolean hasChanges) {
    if (env.pretendsEviction()) {
      readers.cache.evictAll();
    }
    engine.flusher.add(frozen);
    diskRoomBytes = engine.diskRoomOfAWorker();
    fullSinceNanos = !full ? 0 : fullSinceNanos == 0 ? env.nanos() : fullSinceNanos;
    if (hasChanges && !agingIsDue) {
      agingIsDue = true;
      env.schedule(AGE_NANOS, this::age);
    }
    wake();
  }

  private void age() {
    agingIsDue = false;
    freezeAged(env.nanos() - AGE_NANOS);
  }

  /** It goes a part at a time, since writes would wait if all were frozen at once. */
  private void freezeAged(long changedByNanos) {
    queue.add(
        () -> {
          freezeOldest(roomBytes / 4 - frozenBytes, changedByNanos);
          return !oldest(1, changedByNanos).isEmpty();
        },
        hasMore -> {
          if (hasMore && !engine.writeFailures.isPresent()) {
            env.schedule(AGED_PART_NANOS, () -> freezeAged(changedByNanos));
          }
        });
  }

  /** The filter has every group that is changed by work given from now on. */
  ChangedGroups noteChangedGroups() {
    ChangedGroups open = floors++ == 0 ? new ChangedGroups(tableSeed, roomBytes) : changedGroups;
    changedGroups = open;
    return Objects.requireNonNull(open);
  }

  void stopNotingChangedGroups() {
    if (--floors == 0) {
      changedGroups = null;
    }
  }

  void freezeDeletions() {
    queue.add(
        () ->
            changed
                .oldest(
                    Long.MAX_VALUE,
                    Long.MAX_VALUE,
                    each -> !each.track.isAside() && each.hasDeleted())
                .forEach(this::freeze));
  }

  void wake() {
    busy.wake();
    behind.wake();
  }

  boolean isFull() {
    return fullSinceNanos != 0;
  }

  boolean isSaturated() {
    return isFull() || queue.isFull() || engine.hasTooManyRuns();
  }

  long stalledNanos() {
    long fetchingNanos = fetchingSince.isEmpty() ? 0 : env.nanos() - fetchingSince.element();
    return isFull() ? env.nanos() - fullSinceNanos : Math.max(fetchingNanos, queue.stalledNanos());
  }
}
