package dev.understudy.state.disk;

import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.DiskStore;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.rows.RowSource;
import dev.understudy.state.snapshot.Identity;
import dev.understudy.state.snapshot.SnapshotWriter;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands a frozen view of one partition's rows to a copy, without holding them in memory. The view
 * is read beside the worker, since a block takes many times as long as a write.
 */
final class DiskExport implements Snapshots.Export {
  private final DiskEngine engine;
  private final DiskState state;
  private final DiskStore.View view;
  private final SnapshotWriter snapshot;
  private final long estimatedBytes;
  private final int storeLife;
  private final Encoder block = new Encoder(256);
  private boolean closed;

  /** What the worker made, or why it could not. With neither, there is nothing to give. */
  private record Outcome<T>(@Nullable T value, DiskStore.@Nullable Failure failure) {
    static <T> Outcome<T> of(Supplier<@Nullable T> work) {
      try {
        return new Outcome<>(work.get(), null);
      } catch (DiskStore.Failure e) {
        return new Outcome<>(null, e);
      }
    }

    void reportDamage(DiskState state) {
      if (failure != null && failure.isDamage()) {
        state.onDamaged("a read for a copy failed: " + failure.getMessage());
      }
    }
  }

  static void open(
      DiskEngine engine,
      DiskState state,
      StoredPartition stored,
      Consumer<Snapshots.@Nullable Export> then) {
    int life = engine.storeLife();
    engine.queue.add(
        stored.track,
        () ->
            Outcome.<DiskExport>of(
                () ->
                    engine.writeBack.writeBack(stored)
                        ? new DiskExport(engine, stored, life)
                        : null),
        outcome -> {
          outcome.reportDamage(state);
          then.accept(outcome.value);
        });
  }

  /** Runs on the worker. */
  private DiskExport(DiskEngine engine, StoredPartition stored, int storeLife) {
    this.engine = engine;
    this.storeLife = storeLife;
    state = stored.state;
    int area = stored.area;
    byte[] ids = stored.machine().encodeIds();
    view = engine.store.view(Keys.beforeRows(area), Keys.beforeRows(area + 1));
    Identity identity = engine.host.identity(Keys.partitionOf(area), stored.written());
    snapshot = new SnapshotWriter(identity, ids, this::giveRows);
    estimatedBytes = ids.length + view.estimatedBytes();
  }

  private boolean giveRows(RowSource.Taker taker) {
    byte[][] group = {{}};
    return view.resume(
        (row, value) -> {
          int start = Keys.groupLength(row);
          if (!Arrays.equals(row, 0, start, group[0], 0, group[0].length)) {
            group[0] = Arrays.copyOf(row, start);
            taker.group(Keys.nameOf(row));
          }
          taker.row(row, start, row.length - start, value, 0, value.length);
          return !taker.isFull();
        });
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
  public long estimatedBytes() {
    return estimatedBytes;
  }

  @Override
  public void next(Consumer<byte @Nullable []> then, Runnable failed) {
    if (storeLife != engine.storeLife()) {
      failed.run();
      return;
    }
    engine
        .host
        .env()
        .offloadBulk(
            () -> Outcome.<byte[]>of(this::nextBlock),
            outcome -> {
              outcome.reportDamage(state);
              if (closed) {
                return;
              }
              if (outcome.failure == null) {
                then.accept(outcome.value);
              } else {
                failed.run();
              }
            });
  }

  private byte @Nullable [] nextBlock() {
    if (!snapshot.hasNext()) {
      return null;
    }
    block.clear();
    snapshot.appendNext(block);
    return block.toBytes();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      engine
          .host
          .env()
          .offloadBulk(
              () -> {
                view.close();
                return view;
              },
              unused -> {});
    }
  }
}
