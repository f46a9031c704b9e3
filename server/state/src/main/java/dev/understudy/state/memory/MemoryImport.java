package dev.understudy.state.memory;

import dev.understudy.env.Completion;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.engine.WorkResult;
import dev.understudy.state.machine.Position;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds a state from a copy, and makes it durable as an ordinary checkpoint. */
final class MemoryImport implements Snapshots.Import {
  private final MemoryEngine engine;
  private final int partition;
  private final Position position;
  private final ContentsBuilder builder;
  private final Consumer<LiveState> built;
  private boolean saving;
  private boolean ended;

  MemoryImport(MemoryEngine engine, int partition, Position position, Consumer<LiveState> built) {
    this.engine = engine;
    this.partition = partition;
    this.position = position;
    this.built = built;
    builder = new ContentsBuilder(engine.host, partition, position);
  }

  @Override
  public void add(byte[] block, Completion done) {
    onWorker(
        () -> {
          builder.add(block, 0, block.length);
          return block;
        },
        unused -> done.onComplete(null),
        done);
  }

  @Override
  public void finish(Completion done) {
    onWorker(
        builder::build,
        contents -> save(contents, Frozen.of(engine.host, partition, contents), done),
        done);
  }

  @Override
  public void abandon() {
    if (!ended && saving) {
      engine.files.eraseUnsaved(partition, position);
    }
    ended = true;
  }

  private void save(Contents contents, Frozen frozen, Completion done) {
    if (ended) {
      return;
    }
    Completion saved =
        failure -> {
          if (failure == null && !ended) {
            ended = true;
            long bytes = engine.files.current(partition).bytes;
            built.accept(new MemoryState(engine, partition, position, contents, bytes));
            done.onComplete(null);
          } else {
            complete(done, failure);
          }
        };
    saving = true;
    engine.files.save(partition, frozen, () -> {}, saved);
  }

  private <T> void onWorker(Supplier<T> work, Consumer<T> then, Completion done) {
    WorkResult.offload(
        engine.host.env(),
        work,
        result -> {
          if (!ended) {
            then.accept(result);
          }
        },
        failure -> complete(done, new IOException(failure.getMessage(), failure)));
  }

  private void complete(Completion done, @Nullable IOException failure) {
    if (!ended) {
      done.onComplete(failure);
    }
  }
}
