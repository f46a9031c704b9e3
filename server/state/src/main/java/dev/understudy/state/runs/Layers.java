package dev.understudy.state.runs;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Entry;
import dev.understudy.service.rows.RowLimits;
import dev.understudy.state.DiskStore;
import dev.understudy.state.calls.StoreCalls;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.ChangeCursor;
import dev.understudy.state.rows.Groups;
import dev.understudy.state.rows.Miss;
import dev.understudy.state.runs.block.CachedReader;
import dev.understudy.state.runs.block.FetchedBlocks;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.block.RowCache;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.memtable.FrozenMemtable;
import dev.understudy.state.runs.memtable.Memtable;
import dev.understudy.state.runs.repair.BadRead;
import dev.understudy.state.runs.repair.ReadRetryPause;
import dev.understudy.state.work.Track;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The worker's side of one partition's state. Its constructor runs on the loop. */
public final class Layers implements StoreCalls.Backing, Groups {
  private static final byte[] NO_IDS = {};
  private static final FrozenMemtable[] NONE_FROZEN = {};

  /** The loop's side, which the worker only passes back. */
  final RunState state;

  final int partition;
  final RunWorker worker;
  final Track track = new Track();

  /** Null unless an entry has been applied since the last freeze. */
  public @Nullable Memtable active;

  /** Newest first, as are the runs under them. */
  FrozenMemtable[] frozen = NONE_FROZEN;

  RunList runs;

  /** That of the runs. */
  StoredRuns stored;

  /** What precedes the keys of its groups in those. */
  final byte[] prefix;

  /** What it goes over to once no call runs aside on its layers. */
  StoredRuns nextStored;

  /** How many of its oldest memtables that has taken in. */
  int flushed;

  /** Where {@link ChangedLayers} has it, or -1. */
  int placeAmongChanged = -1;

  /** The part of the active memtable that the worker has counted. */
  long chargedBytes;

  /** A read of the running call that failed, which the service may have caught. */
  DiskStore.@Nullable Failure failure;

  /** A failed read that the loop has yet to hear of. */
  DiskStore.@Nullable Failure untold;

  /** Whether a read may end the running call with a {@link ColdRead}. */
  private boolean mayMiss;

  /** What has been fetched for that call's earlier runs, if anything. */
  private @Nullable FetchedBlocks fetched;

  /**
   * Whether a note has been left in the cache. Until then a get need not look for one. A read
   * thread may set it, and either value will do.
   */
  boolean hasNotes;

  /** Whose its rows in the {@link RowCache} are, or 0 while it has none there. */
  public long cacheOwner;

  /** Whether it gets calls, and so would have rows in that cache. */
  boolean isCalled;

  /** Set by the loop, once an operator has given up the stored request ids. */
  volatile byte @Nullable [] replacedIds;

  private final Position found;
  private @Nullable PartitionMachine machine;
  private boolean hasFetchedIds;
  private @Nullable String damage;

  /** Stretches of deleted rows that the running call has stepped over. */
  private @Nullable List<Runnable> shortcuts;

  Layers(RunState state, Position found, @Nullable String damage) {
    this.state = state;
    this.found = found;
    this.damage = damage;
    worker = state.shard.worker;
    partition = state.partition;
    stored = state.shard.stored();
    nextStored = stored;
    runs = stored.runs();
    prefix = stored.prefixOf(partition);
  }

  @Override
  public PartitionMachine machine() {
    return machine == null ? open(true) : machine;
  }

  @Override
  public @Nullable Miss missOfMachine() {
    try {
      if (machine == null && !hasFetchedIds) {
        open(false);
      }
      return null;
    } catch (CachedReader.Uncached uncached) {
      hasFetchedIds = true;
      return new ColdRead(
          this,
          null,
          newest ->
              new ColdRead.Read(
                  newest.runsWithIdsOf(partition),
                  reader -> newest.idsOf(partition, reader.directory)),
          // The ids of all partitions have a share of the heap to themselves.
          Integer.MAX_VALUE);
    }
  }

  private PartitionMachine open(boolean waits) {
    byte[] ids = stored.isShared() && found.index() == 0 ? NO_IDS : storedIds(waits);
    machine = worker.host.machine(() -> this, found, ids);
    return machine;
  }

  private byte[] storedIds(boolean waits) {
    CachedReader reader = worker.readers.take(waits);
    try {
      return stored.idsOf(partition, reader.directory);
    } catch (BadRead bad) {
      if (goesWithout(stored.isShared() ? bad.ofIds(partition, found) : bad)) {
        return Objects.requireNonNull(replacedIds);
      }
      throw bad;
    } finally {
      reader.close();
    }
  }

  /** Any thread may ask. */
  boolean goesWithout(BadRead place) {
    return place.isOfIds() && replacedIds != null;
  }

  @Override
  public @Nullable PartitionMachine machineAtHand() {
    return machine;
  }

  @Override
  public void listParts(List<Object> parts) {
    parts.add(this);

    if (active != null) {
      parts.addAll(List.of(active, active.arena, active.order));
    }
  }

  @Override
  public Rows rows(byte[] name) {
    return new GroupRows(this, name);
  }

  @Override
  public void apply(ChangeCursor changes) {
    GroupRows.apply(this, changes);
  }

  @Override
  public List<byte[]> names(byte[] prefix, int limit) {
    return new GroupListing(this, prefix, limit).names();
  }

  /** The memtable that takes changes. */
  Memtable changing() {
    if (shortcuts != null) {
      shortcuts = null;
    }
    if (active == null) {
      active = worker.begin(this);
    }
    return active;
  }

  /** Has a change that no call could tell from none made once the running call has ended. */
  void afterThisCall(Runnable shortcut) {
    shortcuts = shortcuts == null ? new ArrayList<>() : shortcuts;
    shortcuts.add(shortcut);
  }

  @Override
  public void beforeCall(boolean mayMissNow, @Nullable Miss lastMiss) {
    mayMiss = mayMissNow;
    isCalled = true;
    worker.hasDescended = false;
    if (lastMiss instanceof ColdRead read) {
      fetched = read.blocks;
    }
  }

  @Override
  public void fetchAhead(byte[] name) {
    if (name.length > 0 && name.length <= RowLimits.MAX_KEY_BYTES && worker.hasRoomToFetch()) {
      GroupRows group = new GroupRows(this, name);
      new ColdRead(this, StoredGroup.rows(group, KeyRange.START, null, false, 1)).fetch(() -> {});
    }
  }

  @Override
  public boolean hasDescended() {
    return worker.hasDescended;
  }

  CachedReader readerForCall() {
    return worker.readers.take(!mayMiss).using(fetched);
  }

  ColdRead missFor(CachedReader.Uncached uncached, ColdRead.Plan plan) {
    FetchedBlocks blocks = fetched == null ? new FetchedBlocks() : fetched;
    return new ColdRead(this, blocks, plan, blocks.onMiss(uncached));
  }

  @Override
  public void afterCall() {
    mayMiss = false;
    if (fetched != null) {
      fetched = null;
    }
    // A service that catches everything would go on without a row.
    DiskStore.Failure failed = failure;
    if (failed != null) {
      failure = null;
      shortcuts = null;
      throw failed;
    }
    List<Runnable> due = shortcuts;
    if (due != null) {
      shortcuts = null;
      due.forEach(Runnable::run);
      worker.charge(this);
    }
  }

  /** A backup would only pay for keeping them up to date. */
  @Override
  public void afterLastCall() {
    cacheOwner = 0;
    isCalled = false;
  }

  @Override
  public void afterApplying(Entry entry) {
    changing();
    worker.charge(this);
  }

  /** Whether the active memtable hides more than it holds, by the sizes of the lowest run. */
  boolean hasDeleted() {
    return active != null
        && !runs.isEmpty()
        && runs.lowest().hiddenBytes(active.deletions, active.coveredBytes) > active.bytes();
  }

  /** Null if nothing has changed. */
  @Nullable FrozenMemtable frozenMemtable() {
    Memtable table = active;
    if (table == null) {
      return null;
    }
    active = null;

    FrozenMemtable made =
        new FrozenMemtable(state, table, machine().position(), machine().encodeIds());
    FrozenMemtable[] more = new FrozenMemtable[frozen.length + 1];
    System.arraycopy(frozen, 0, more, 1, frozen.length);
    more[0] = made;
    frozen = more;
    return made;
  }

  void useNextRuns() {
    stored = nextStored;
    runs = stored.runs();
    if (flushed == 0) {
      return;
    }
    // A closed one has let go of them already.
    int left = Math.max(0, frozen.length - flushed);
    flushed = 0;
    for (int i = left; i < frozen.length; i++) {
      worker.onLeft(frozen[i]);
      frozen[i].table().release();
    }
    frozen = left == 0 ? NONE_FROZEN : Arrays.copyOf(frozen, left);
  }

  @Override
  public boolean onCallFailed(DiskStore.Failure failed) {
    failure = null;
    untold = failed;
    return state.health.failsCalls();
  }

  @Override
  public DiskStore.@Nullable Failure takeFailedRead() {
    DiskStore.Failure taken = untold;
    if (taken != null) {
      untold = null;
    }
    return taken;
  }

  @Override
  public void onFailedRead(DiskStore.Failure failed) {
    state.onFailedRead("a call", failed);
  }

  @Override
  public @Nullable Miss pauseFor(DiskStore.Failure failed) {
    failure = null;
    return failed instanceof BadRead read && isWorthWaitingFor(read)
        ? new ReadRetryPause(worker.host.env(), () -> state.onPaused(read))
        : null;
  }

  /** Rows outlast their ids, except in a standby, which can fetch both anew. */
  private boolean isWorthWaitingFor(BadRead place) {
    return !place.isDamage()
        || !place.run.isBeyondMending
        || (place.isOfIds() && worker.host.events().role().source() == null);
  }

  @Override
  public void onFailure(DiskStore.Failure failed) {
    if (!failed.isDamage()) {
      // An entry may be half applied, but what is stored is sound. A restart replays the log.
      throw failed;
    }
    damage = "a read of the disk store failed: " + failed.getMessage();
    worker.forget(this);
  }

  void requireSound() {
    if (damage != null) {
      throw new DiskStore.Failure(true, new IOException(damage));
    }
  }

  @Override
  public @Nullable String damage() {
    return damage;
  }

  @Override
  public void onDamaged(String reason) {
    state.onDamaged(reason);
  }

  /** A flush may still be reading the frozen memtables, so they are left to the collector. */
  void close() {
    worker.forget(this);
    Arrays.stream(frozen).forEach(worker::onLeft);
    frozen = NONE_FROZEN;
    if (machine != null) {
      machine.close();
    }
  }
}
