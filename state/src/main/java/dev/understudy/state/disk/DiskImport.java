package dev.understudy.state.disk;

import dev.understudy.env.Completion;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.DiskStore;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.machine.Position;
import dev.understudy.state.snapshot.SnapshotReader;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a copy's rows straight into the store. Until the last block the partition is stored at the
 * empty position, and what a crash leaves of such a partition is erased at the next start.
 */
final class DiskImport implements Snapshots.Import {
  private final DiskEngine engine;
  private final int partition;
  private final Position position;
  private final Consumer<LiveState> built;
  private final SnapshotReader reader;
  private final int storeLife;
  private boolean ended;

  DiskImport(DiskEngine engine, int partition, Position position, Consumer<LiveState> built) {
    this.engine = engine;
    this.partition = partition;
    this.position = position;
    this.built = built;
    reader = new SnapshotReader(engine.host.identity(partition, position));
    storeLife = engine.storeLife();
  }

  @Override
  public void add(byte[] block, Completion done) {
    write(
        batch -> {
          batch.put(Keys.position(partition), Keys.encode(Position.EMPTY));
          reader.add(
              block,
              0,
              block.length,
              (name, count, bytes) -> {
                byte[] group = Keys.group(partition, name);
                return (key, value) -> batch.put(Keys.row(group, key), value);
              });
        },
        done);
  }

  @Override
  public void finish(Completion done) {
    write(
        batch -> {
          byte[] ids = reader.ids();
          if (ids.length > 0) {
            // Malformed ids are refused now, and not at the partition's first write.
            RequestIds.decode(ids, engine.host.settings().idWindowMillis());
          }
          batch.put(Keys.ids(partition), ids);
          batch.put(Keys.position(partition), Keys.encode(position));
        },
        failure -> {
          if (failure == null) {
            engine.flusher.flush(unlessEnded(flushed -> onFlushed(flushed, done)));
          } else {
            done.onComplete(failure);
          }
        });
  }

  private void onFlushed(@Nullable IOException failure, Completion done) {
    if (failure == null) {
      ended = true;
      built.accept(engine.attach(partition, position));
    }
    done.onComplete(failure);
  }

  @Override
  public void abandon() {
    if (!ended) {
      ended = true;
      engine.queue.add(() -> engine.writeBack.erase(partition));
    }
  }

  private void write(Consumer<DiskStore.Batch> changes, Completion done) {
    engine.queue.add(
        () -> {
          try {
            return engine.writeBack.write(changes)
                ? Optional.<IOException>empty()
                : Optional.of(new IOException("the disk store takes no writes"));
          } catch (MalformedException | SnapshotReader.Unsupported e) {
            return Optional.of(new IOException(e.getMessage(), e));
          }
        },
        failure -> unlessEnded(done).onComplete(failure.orElse(null)));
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
