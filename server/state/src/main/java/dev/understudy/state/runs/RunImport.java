package dev.understudy.state.runs;

import static dev.understudy.env.Completion.orFail;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunOutput;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.snapshot.SnapshotReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes a copy as one run in a file of its own, which no manifest lists until it is whole. */
public final class RunImport implements Snapshots.Import {
  /** Each trip to the bulk worker and the disk takes two turns of the loop, so blocks share one. */
  private static final int WAITING_BYTES = 1 << 20;

  private final RunEngine engine;
  private final Environment env;
  private final int partition;
  private final Position position;
  private final Ending ending;
  private final SnapshotReader reader;
  private final RunOutput output;
  private List<byte[]> waiting = new ArrayList<>();
  private int waitingBytes;
  private boolean working;
  private @Nullable IOException failed;

  /** What the open call does once the blocks at work are written. */
  private @Nullable Runnable afterWork;

  private boolean ended;

  // These belong to the bulk worker.
  private final OrderedRows rows;
  private @Nullable Run made;

  /** Takes the run once it is synced. Unless it lists or holds that, the file goes. */
  public interface Ending {
    void onWritten(RunImport from, Run made, Completion done);
  }

  /** The run becomes the partition's state. */
  RunImport(RunEngine engine, int partition, Position position, Consumer<LiveState> built) {
    this(engine, partition, position, (from, made, done) -> from.commit(made, built, done));
  }

  public RunImport(RunEngine engine, int partition, Position position, Ending ending) {
    this.engine = engine;
    this.partition = partition;
    this.position = position;
    this.ending = ending;
    env = engine.host.env();
    reader = new SnapshotReader(engine.host.identity(partition, position));
    output = new RunOutput(env, engine.catalog, Lane.BULK, new Encoder(0));
    rows = new OrderedRows(output.builder);
  }

  @Override
  public void add(byte[] block, Completion done) {
    if (failed != null) {
      done.onComplete(failed);
    } else if (waitingBytes >= WAITING_BYTES) {
      afterWork = () -> add(block, done);
    } else {
      waiting.add(block);
      waitingBytes += block.length;
      work();
      env.atEndOfTurn(() -> unlessEnded(done).onComplete(null));
    }
  }

  private void work() {
    if (working || waiting.isEmpty() || failed != null) {
      return;
    }
    working = true;
    List<byte[]> blocks = waiting;
    waiting = new ArrayList<>();
    waitingBytes = 0;
    besideLoop(() -> blocks.forEach(this::read), this::writeIfWorthIt, this::onWorked);
  }

  private void read(byte[] block) {
    reader.add(block, 0, block.length, (name, count, bytes) -> rowsOf(name));
  }

  private void writeIfWorthIt() {
    if (output.builder.output().length() < Snapshots.BLOCK_BYTES / 4) {
      onWorked(null);
    } else {
      output.write(false, unlessEnded(this::onWorked));
    }
  }

  private void onWorked(@Nullable IOException failure) {
    working = false;
    failed = failure;
    work();
    Runnable next = afterWork;
    afterWork = null;
    if (next != null) {
      next.run();
    }
  }

  private BiConsumer<byte[], byte[]> rowsOf(byte[] name) {
    rows.group(name);
    return rows::row;
  }

  @Override
  public void finish(Completion done) {
    if (failed != null) {
      done.onComplete(failed);
      return;
    } else if (working) {
      afterWork = () -> finish(done);
      return;
    }
    long hour = engine.hour();
    Runnable written = () -> ending.onWritten(this, Objects.requireNonNull(made), done);
    besideLoop(
        () -> endRun(hour), () -> output.write(true, unlessEnded(orFail(written, done))), done);
  }

  private void endRun(long hour) {
    byte[] ids = reader.ids();
    if (ids.length > 0) {
      // Malformed ids are refused now, and not at the partition's first write.
      RequestIds.decode(ids, engine.host.settings().idWindowMillis());
    }
    made = rows.end(ids, hour);
  }

  private void commit(Run run, Consumer<LiveState> built, Completion done) {
    run.throughIndex = position.index();
    StoredRuns stored = new StoredRuns(partition, position, List.of(run));
    engine.catalog.list(this, stored, () -> {});
    Runnable install =
        () -> {
          ended = true;
          output.close();
          engine.install(this, stored, built);
          done.onComplete(null);
        };
    engine.catalog.sync(unlessEnded(orFail(install, done)));
  }

  @Override
  public void abandon() {
    if (!ended) {
      ended = true;
      engine.catalog.unlist(this);
      output.close();
    }
  }

  private void besideLoop(Runnable work, Runnable next, Completion done) {
    env.offloadBulk(
        () -> failureOf(work),
        failure -> unlessEnded(orFail(next, done)).onComplete(failure.orElse(null)));
  }

  private static Optional<IOException> failureOf(Runnable work) {
    try {
      work.run();
      return Optional.empty();
    } catch (MalformedException | SnapshotReader.Unsupported e) {
      return Optional.of(new IOException(e.getMessage(), e));
    }
  }

  private Completion unlessEnded(Completion done) {
    return failure -> {
      if (!ended) {
        done.onComplete(failure);
      }
    };
  }
}
