package dev.understudy.state.disk;

import dev.understudy.protocol.Entry;
import dev.understudy.state.DiskStore;
import dev.understudy.state.cache.RowCache;
import dev.understudy.state.cache.Warming;
import dev.understudy.state.calls.StoreCalls;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.Position;
import dev.understudy.state.work.Track;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The worker's side of one partition's state. Its constructor runs on the loop. */
final class StoredPartition implements StoreCalls.Backing {
  private static final byte[] NO_IDS = {};

  /** The loop's side, which the worker only passes back. */
  final DiskState state;

  final int area;
  final Track track = new Track();
  private final DiskEngine engine;
  private Position written;
  private long unwrittenBytes;
  private @Nullable CachedRows rows;
  private @Nullable PartitionMachine machine;

  /** The total of applied bytes when the first change since the last write-back was made, or -1. */
  long changedAt = -1;

  /** When that change was made. */
  long changedNanos;

  /** The part of the cache that this partition is charged with. */
  long chargedBytes;

  /** Why the state is of no more use, if it is not. */
  private @Nullable String damage;

  StoredPartition(DiskState state, int area, Position written, DiskEngine engine) {
    this.state = state;
    this.area = area;
    this.written = written;
    this.engine = engine;
  }

  /** The position that the store has, though perhaps not yet durably. */
  Position written() {
    return written;
  }

  @Override
  public PartitionMachine machine() {
    if (machine == null) {
      byte[] ids = written.index() == 0 ? NO_IDS : engine.store.get(Keys.ids(area));
      if (ids == null) {
        throw new DiskStore.Failure(true, new IOException("its request ids are missing"));
      }
      machine = engine.host.machine(this::rows, written, ids);
    }
    return machine;
  }

  @Override
  public @Nullable PartitionMachine machineAtHand() {
    return machine;
  }

  /** A {@link dev.understudy.state.calls.Prefetch.GroupWarmer}. */
  static int warm(StoreCalls.Backing[] backings, byte[][] names, int count) {
    RowCache[] caches = new RowCache[count];
    for (int i = 0; i < count; i++) {
      caches[i] = ((StoredPartition) backings[i]).rows().cache;
    }
    return Warming.ofGroups(caches, names, count);
  }

  @Override
  public void beforeCall(boolean mayMiss) {
    rows().mayMiss = mayMiss;
  }

  @Override
  public void afterCall() {
    // A service that catches everything would go on without a row.
    DiskStore.Failure failure = rows().failure;
    if (failure != null) {
      throw failure;
    }
    rows().afterCall();
  }

  @Override
  public void afterApplying(Entry entry) {
    unwrittenBytes += entry.weightBytes();
    engine.writeBack.onApplied(this, entry.weightBytes());
  }

  @Override
  public void onFailure(DiskStore.Failure failure) {
    if (!failure.isDamage()) {
      // An entry may be half applied, but what is stored is sound. A restart replays the log.
      throw failure;
    }
    damage = "a read of the disk store failed: " + failure.getMessage();
    engine.writeBack.forget(this);
  }

  @Override
  public @Nullable String damage() {
    return damage;
  }

  @Override
  public void onDamaged(String reason) {
    state.onDamaged(reason);
  }

  void close() {
    engine.writeBack.forget(this);
    if (machine != null) {
      machine.close();
    }
  }

  /** Whether enough has been applied since the last write-back to pay for storing all ids again. */
  boolean isWorthWritingBack() {
    return unwrittenBytes >= idBytes() / 2;
  }

  long idBytes() {
    return machine == null ? 0 : machine.idBytes();
  }

  long dirtyBytes() {
    return rows == null ? 0 : rows.dirtyBytes();
  }

  /** The rows, the request ids and the position go into one batch, so a crash keeps all or none. */
  void addChangesTo(DiskStore.Batch batch) {
    batch.put(Keys.ids(area), machine().encodeIds());
    batch.put(Keys.position(area), Keys.encode(machine().position(), engine.owner));
    rows().addChangesTo(batch);
  }

  void onWrittenBack() {
    written = machine().position();
    unwrittenBytes = 0;
    rows().onWrittenBack();
  }

  CachedRows rows() {
    if (rows == null) {
      boolean isStored = written.index() > 0;
      rows = new CachedRows(new RowCache(engine.arena, engine.tableSeed, !isStored), new StoredRows(engine.store, area, isStored), engine.fetches);
    }
    return rows;
  }
}
