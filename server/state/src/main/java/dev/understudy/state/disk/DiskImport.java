package dev.understudy.state.disk;

import static dev.understudy.env.Completion.orFail;

import dev.understudy.env.Completion;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.DiskStore;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.machine.Position;
import dev.understudy.state.snapshot.SnapshotReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts a copy's rows in the store: a small one's as one batch, and a large one's as one load, which
 * is made and added beside the worker. Until its last block a load's area is stored at the empty
 * position, and what a crash leaves of such an area is erased at the next start.
 */
final class DiskImport implements Snapshots.Import {
  /**
   * A small state is not worth files of its own, each of which costs the store several syncs. This
   * divides the limit on changed rows.
   */
  private static final int BATCHED_SHARE = 16;

  private static final long MOST_BATCHED_BYTES = 1 << 20;

  private final DiskEngine engine;
  private final int area;
  private final Position position;
  private final Consumer<LiveState> built;
  private final SnapshotReader reader;
  private final int storeLife;

  /**
   * The first blocks, until it is clear whether there will be a load. Rows that went ahead of one
   * would lead to tables that span its keys, and it would then have to be merged into them.
   */
  private final List<byte[]> held = new ArrayList<>();

  private long batchedBytesLeft;
  private DiskStore.@Nullable Load load;
  private byte[] lastKey = {};
  private boolean marking;
  private @Nullable Runnable afterMarking;
  private @Nullable IOException markingFailure;
  private boolean ended;

  /** Guarded by this object's lock, so that no load is committed behind the area's erasure. */
  private boolean erased;

  DiskImport(DiskEngine engine, int area, Position position, Consumer<LiveState> built) {
    this.engine = engine;
    this.area = area;
    this.position = position;
    this.built = built;
    reader = new SnapshotReader(engine.host.identity(Keys.partitionOf(area), position));
    storeLife = engine.storeLife();
    batchedBytesLeft =
        engine.host.env().rarely("a small copy is loaded")
            ? 1
            : Math.min(MOST_BATCHED_BYTES, engine.host.settings().writeBackBytes() / BATCHED_SHARE);
  }

  @Override
  public void add(byte[] block, Completion done) {
    if (load != null) {
      addToLoad(List.of(block), done);
      return;
    }
    held.add(block);
    batchedBytesLeft -= block.length;
    if (batchedBytesLeft > 0) {
      engine.host.env().atEndOfTurn(() -> unlessEnded(done).onComplete(null));
    } else {
      write(
          batch -> batch.put(Keys.position(area), Keys.encode(Position.EMPTY, engine.owner)),
          orFail(() -> startLoad(done), done));
    }
  }

  /** A load can outlive earlier batches, so the mark of an unfinished import is flushed first. */
  private void startLoad(Completion done) {
    load = engine.store.load();
    marking = true;
    engine.flusher.flush(
        failure -> {
          marking = false;
          markingFailure = failure;
          if (afterMarking != null && !ended) {
            afterMarking.run();
          }
        });
    addToLoad(List.copyOf(held), done);
    held.clear();
  }

  private void addToLoad(List<byte[]> blocks, Completion done) {
    DiskStore.Load rows = Objects.requireNonNull(load);
    besideWorker(() -> blocks.forEach(block -> read(block, rows::put)), done);
  }

  private void read(byte[] block, BiConsumer<byte[], byte[]> rows) {
    reader.add(
        block,
        0,
        block.length,
        (name, count, bytes) -> {
          byte[] group = Keys.group(area, name);
          return (key, value) -> {
            byte[] row = Keys.row(group, key);
            if (Arrays.compareUnsigned(row, lastKey) <= 0) {
              throw new MalformedException("its rows are out of order");
            }
            lastKey = row;
            rows.accept(row, value);
          };
        });
  }

  @Override
  public void finish(Completion done) {
    if (load == null) {
      commit(done);
    } else {
      besideWorker(load::seal, orFail(() -> commit(done), done));
    }
  }

  private void commit(Completion done) {
    if (marking) {
      afterMarking = () -> commit(done);
    } else {
      Runnable flush = () -> engine.flusher.flush(unlessEnded(failure -> onFlushed(failure, done)));
      Runnable write = () -> write(this::addLast, orFail(flush, done));
      Runnable next =
          load == null ? write : () -> besideWorker(this::commitLoad, orFail(write, done));
      unlessEnded(orFail(next, done)).onComplete(markingFailure);
    }
  }

  private synchronized void commitLoad() {
    if (!erased) {
      Objects.requireNonNull(load).commit();
    }
  }

  private synchronized int erase() {
    erased = true;
    engine.writeBack.erase(area);
    return area;
  }

  private void addLast(DiskStore.Batch batch) {
    held.forEach(block -> read(block, batch::put));
    byte[] ids = reader.ids();
    if (ids.length > 0) {
      // Malformed ids are refused now, and not at the partition's first write.
      RequestIds.decode(ids, engine.host.settings().idWindowMillis());
    }
    batch.put(Keys.ids(area), ids);
    batch.put(Keys.position(area), Keys.encode(position, engine.owner));
  }

  private void onFlushed(@Nullable IOException failure, Completion done) {
    if (failure == null) {
      ended = true;
      engine.install(area, position, built);
    }
    done.onComplete(failure);
  }

  @Override
  public void abandon() {
    if (!ended) {
      ended = true;
      engine.queue.add(
          this::erase,
          unused -> {
            if (load != null) {
              besideWorker(load::discard, harmless -> {});
            }
          });
    }
  }

  private void besideWorker(Runnable work, Completion done) {
    engine
        .host
        .env()
        .offloadBulk(
            () ->
                failureOf(
                    () -> {
                      work.run();
                      return true;
                    }),
            failure -> unlessEnded(done).onComplete(failure.orElse(null)));
  }

  private void write(Consumer<DiskStore.Batch> changes, Completion done) {
    engine.queue.add(
        () -> failureOf(() -> engine.writeBack.write(changes)),
        failure -> unlessEnded(done).onComplete(failure.orElse(null)));
  }

  private static Optional<IOException> failureOf(BooleanSupplier writing) {
    try {
      return writing.getAsBoolean()
          ? Optional.empty()
          : Optional.of(new IOException("the disk store takes no writes"));
    } catch (MalformedException | SnapshotReader.Unsupported | DiskStore.Failure e) {
      return Optional.of(new IOException(e.getMessage(), e));
    }
  }

  private Completion unlessEnded(Completion done) {
    return failure -> {
      if (!ended) {
        done.onComplete(
            storeLife == engine.storeLife() ? failure : new IOException("the store was replaced"));
      }
    };
  }
}
