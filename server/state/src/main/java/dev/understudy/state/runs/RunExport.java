package dev.understudy.state.runs;

import dev.understudy.env.BlockingReads;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.DiskStore;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.RowSource;
import dev.understudy.state.runs.block.GroupKeys;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.SharedKeys;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.memtable.FrozenMemtable;
import dev.understudy.state.runs.repair.Holes;
import dev.understudy.state.runs.shipping.FileExport;
import dev.understudy.state.runs.shipping.FrozenPartition;
import dev.understudy.state.snapshot.SnapshotId;
import dev.understudy.state.snapshot.SnapshotWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Hands a partition's layers to a copy. It writes nothing, so it works on a full disk too. */
final class RunExport implements FrozenPartition.Holder {
  /** A trip to the bulk worker takes a turn of the loop, so several blocks share one. */
  private static final int BYTES_A_TRIP = 800 << 10;

  private final RunEngine engine;
  private final RunState state;
  private final BlockingReads reads;
  private final RunList runs;
  private final FrozenPartition whole;
  private final byte[] prefix;
  private final SnapshotWriter snapshot;
  private final Encoder block = new Encoder(256);
  private final ArrayDeque<byte[]> ready = new ArrayDeque<>();

  /** Null if all rows are wanted. */
  private final @Nullable Holes part;

  private final Scope scope;

  private long estimatedBytes;
  private @Nullable GroupWalk walk;
  private boolean reading;
  private boolean closed;

  /**
   * @param part null if all rows are wanted
   * @param hasBadPlaces whether it goes in spite of them, which it can only as files
   */
  record Scope(@Nullable Holes part, @Nullable Position streamEnd, boolean hasBadPlaces) {
    static final Scope ALL = new Scope(null, null, false);
    static final Scope AS_IT_IS = new Scope(null, null, true);
  }

  /** What was made, or why it could not be. With neither, there is nothing to give. */
  private record Outcome<T>(@Nullable T value, DiskStore.@Nullable Failure failure) {
    static <T> Outcome<T> of(Supplier<@Nullable T> work) {
      try {
        return new Outcome<>(work.get(), null);
      } catch (DiskStore.Failure e) {
        return new Outcome<>(null, e);
      }
    }

    void reportDamage(RunState state, Scope scope) {
      if (failure != null) {
        state.onFailedExport(failure, scope.part != null);
      }
    }
  }

  static void open(
      RunEngine engine,
      RunWorker worker,
      Layers layers,
      Scope scope,
      Consumer<Snapshots.@Nullable Export> then) {
    long storedBytes = layers.state.storedBytes();
    worker.queue.add(
        layers.track,
        () ->
            Outcome.<RunExport>of(
                () ->
                    layers.state.isClosed()
                        ? null
                        : new RunExport(engine, worker, layers, storedBytes, scope)),
        outcome -> {
          if (outcome.value != null) {
            engine.catalog.hold(outcome.value.runs);
          }
          outcome.reportDamage(layers.state, scope);
          then.accept(outcome.value);
        });
  }

  /** Runs on the worker. */
  private RunExport(
      RunEngine engine, RunWorker worker, Layers layers, long storedBytes, Scope scope) {
    this.engine = engine;
    prefix = layers.prefix;
    this.scope = scope;
    part = scope.part == null ? null : scope.part.under(prefix);
    state = layers.state;
    reads = worker.readers.reads;
    layers.requireSound();
    // The ids may be what is lost. Until a machine has read them, the runs have all of the state.
    PartitionMachine machine = scope.hasBadPlaces ? layers.machineAtHand() : layers.machine();
    Position position =
        machine == null
            ? layers.stored.positions().positionOf(state.partition)
            : machine.position();
    worker.freeze(layers);
    for (FrozenMemtable frozen : layers.frozen) {
      frozen.table().isExported = true;
      estimatedBytes += frozen.table().bytes();
    }
    runs = layers.runs;
    byte[] ids = machine == null ? new byte[0] : machine.encodeIds();
    whole = new FrozenPartition(state, position, List.of(layers.frozen), layers.stored, ids);
    estimatedBytes += ids.length + storedBytes;
    SnapshotId identity = engine.host.identity(state.partition, position);
    snapshot = new SnapshotWriter(identity, ids, this::giveRows);
  }

  private GroupWalk newWalk() {
    Holes holes = part;
    TierWalk.Choice choice = holes == null ? null : (run, group, item) -> holes.touch(group, item);
    return whole.walk(runs.tiers, reads, choice);
  }

  private boolean giveRows(RowSource.Taker taker) {
    GroupWalk from = walk == null ? newWalk() : walk;
    walk = from;
    do {
      boolean named = false;
      for (MergedCursor items = from.items(); items.next(); ) {
        Item item = items.item();
        if (item.kind == Item.ROW && (part == null || part.touch(from.group, item))) {
          if (!named) {
            taker.group(GroupKeys.nameOf(SharedKeys.inside(prefix, from.group).key()));
            named = true;
          }
          int valueLength = item.end - item.bodyAt;
          taker.row(item.bytes, item.low.at, item.low.length, item.bytes, item.bodyAt, valueLength);
          if (taker.isFull()) {
            return true;
          }
        }
      }
    } while (from.nextGroup());
    return false;
  }

  @Override
  public long index() {
    return snapshot.position().index();
  }

  @Override
  public long term() {
    return snapshot.position().term();
  }

  @Override
  public @Nullable EntryId streamEnd() {
    Position end = scope.streamEnd;
    return end == null ? null : new EntryId(end.term(), end.index());
  }

  @Override
  public boolean hasBadPlaces() {
    return scope.hasBadPlaces;
  }

  @Override
  public long estimatedBytes() {
    return estimatedBytes;
  }

  @Override
  public List<FrozenPartition> frozen() {
    return List.of(whole);
  }

  @Override
  public Snapshots.@Nullable Export asFiles(byte[] atHand) {
    return part == null ? FileExport.of(this, List.of(whole), identity(), false, atHand) : null;
  }

  @Override
  public byte[] identity() {
    return SnapshotBlocks.identityOf(state.partition, whole.position());
  }

  @Override
  public void next(Consumer<byte @Nullable []> then, Runnable failed) {
    if (scope.hasBadPlaces) {
      failed.run();
      return;
    } else if (!ready.isEmpty() || !snapshot.hasNext()) {
      then.accept(ready.poll());
      return;
    }
    reading = true;
    engine
        .host
        .env()
        .offloadBulk(
            () -> Outcome.<byte[]>of(this::nextBlocks),
            outcome -> {
              reading = false;
              boolean wasClosed = closed;
              outcome.reportDamage(state, scope);
              if (wasClosed) {
                engine.catalog.release(runs);
              } else if (!closed && outcome.failure == null) {
                then.accept(outcome.value);
              } else if (!closed) {
                failed.run();
              }
            });
  }

  /** Returns the first. */
  private byte[] nextBlocks() {
    for (int bytes = 0; bytes < BYTES_A_TRIP && snapshot.hasNext(); bytes += block.length()) {
      block.clear();
      snapshot.appendNext(block);
      ready.add(block.toBytes());
    }
    return ready.remove();
  }

  @Override
  public void close() {
    if (!closed && !reading) {
      engine.catalog.release(runs);
    }
    closed = true;
  }
}
