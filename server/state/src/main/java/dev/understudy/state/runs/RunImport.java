package dev.understudy.state.runs;

import static dev.understudy.env.Completion.orFail;

import dev.understudy.env.Completion;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.shipping.FileImport;
import dev.understudy.state.snapshot.SnapshotReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes a copy to files that are not listed until it is whole. */
public final class RunImport implements Snapshots.Import {
  /** Each trip to the bulk worker and the disk takes two turns of the loop, so blocks share one. */
  private static final int WAITING_BYTES = 1 << 20;

  private final RunEngine engine;
  private final Environment env;
  private final Blocks blocks;
  private final Ending<List<StoredRuns>> ending;
  private final ImportFiles output;
  private List<byte[]> waiting = new ArrayList<>();
  private int waitingBytes;

  /** How much the blocks that it has worked through have, and how much less they take. */
  private long takenBytes;

  private long savedBytes;

  private boolean working;
  private @Nullable IOException failed;

  /** What the open call does once the blocks at work are written. */
  private @Nullable Runnable afterWork;

  private boolean ended;
  private boolean hasBegun;

  /** Null unless the copy is one of runs. */
  private @Nullable FileImport files;

  /** Takes apart the blocks of a copy. */
  public interface Blocks {
    /** This and the next run on the bulk worker, and all others on the loop. */
    void read(byte[] block, ImportFiles into);

    /** Comes after the last block. */
    default void end(ImportFiles files) {}

    /** The copy, once its runs are synced. It is listed in this turn. */
    List<StoredRuns> shards() throws IOException;

    /** What a copy of runs must say of itself. */
    byte[] identity();

    /** Whether a shard that such a copy has brought is of the expected partitions. */
    boolean expects(StoredRuns shard);
  }

  /** Takes the runs once they are synced. Unless it lists or holds them, the file goes. */
  public interface Ending<T> {
    void onWritten(RunImport from, T made, Completion done);
  }

  public RunImport(RunEngine engine, Blocks blocks, Ending<List<StoredRuns>> ending) {
    this(engine, blocks, true, ending);
  }

  private RunImport(
      RunEngine engine, Blocks blocks, boolean isCut, Ending<List<StoredRuns>> ending) {
    this.engine = engine;
    this.blocks = blocks;
    this.ending = ending;
    env = engine.host.env();
    output = new ImportFiles(engine, isCut);
  }

  /** The blocks are those of one snapshot, and become one run. */
  public static RunImport ofPartition(
      RunEngine engine,
      int partition,
      Position position,
      boolean isShared,
      Ending<StoredRuns> ending) {
    return ofOneShard(
        engine, new SnapshotBlocks(engine.host, partition, position, isShared), false, ending);
  }

  static RunImport ofOneShard(
      RunEngine engine, Blocks blocks, boolean isCut, Ending<StoredRuns> ending) {
    return new RunImport(
        engine,
        blocks,
        isCut,
        (from, made, done) -> {
          if (made.size() != 1) {
            done.onComplete(new IOException("the snapshot ends early"));
          } else {
            ending.onWritten(from, made.get(0), done);
          }
        });
  }

  @Override
  public byte @Nullable [] piecesAtHand() {
    return engine.catalog.hasPieces() ? engine.catalog.arrived.names() : null;
  }

  @Override
  public boolean keepsItself(byte[] block) {
    return files != null || (!hasBegun && FileImport.takes(block) && engine.catalog.hasPieces());
  }

  @Override
  public long reusedBytes() {
    return files == null ? 0 : files.reusedBytes();
  }

  @Override
  public long savedBytes() {
    return savedBytes;
  }

  @Override
  public void add(byte[] block, Completion done) {
    files = files == null && keepsItself(block) ? new FileImport(engine, blocks.identity()) : files;
    hasBegun = true;
    if (files != null) {
      files.add(block, unlessEnded(done));
    } else if (failed != null) {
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
    List<byte[]> taken = waiting;
    waiting = new ArrayList<>();
    takenBytes += waitingBytes;
    output.expect(waitingBytes);
    waitingBytes = 0;
    besideLoop(
        () -> taken.forEach(block -> blocks.read(block, output)),
        () -> output.write(false, unlessEnded(this::onWorked)),
        this::onWorked);
  }

  private void onWorked(@Nullable IOException failure) {
    working = false;
    failed = failure;
    savedBytes = takenBytes - output.bytes();
    work();
    Runnable next = afterWork;
    afterWork = null;
    if (next != null) {
      next.run();
    }
  }

  @Override
  public void finish(Completion done) {
    if (files != null) {
      files.finish(shards -> onShipped(shards, done), unlessEnded(done));
      return;
    } else if (failed != null) {
      done.onComplete(failed);
      return;
    } else if (working) {
      afterWork = () -> finish(done);
      return;
    }
    Runnable written = () -> complete(done);
    besideLoop(
        () -> blocks.end(output),
        () -> output.write(true, unlessEnded(orFail(written, done))),
        done);
  }

  private void complete(Completion done) {
    List<StoredRuns> shards;
    try {
      shards = blocks.shards();
    } catch (IOException failure) {
      done.onComplete(failure);
      return;
    }
    ending.onWritten(this, shards, done);
  }

  private void onShipped(List<StoredRuns> shards, Completion done) {
    if (ended) {
      return;
    }
    if (shards.stream().allMatch(blocks::expects)) {
      env.reached("copy: runs are shipped as they are");
      ending.onWritten(this, shards, done);
    } else {
      done.onComplete(new IOException("it has brought other partitions"));
    }
  }

  private void closeFiles() {
    output.close();
    if (files != null) {
      files.close();
    }
  }

  /** Installs what the ending has listed, once that is durable. */
  public void endOnceListed(Runnable install, Completion done) {
    Runnable end =
        () -> {
          ended = true;
          closeFiles();
          install.run();
          done.onComplete(null);
        };
    engine.catalog.sync(unlessEnded(orFail(end, done)));
  }

  @Override
  public void abandon() {
    if (!ended) {
      ended = true;
      engine.catalog.unlist(this);
      closeFiles();
    }
  }

  public boolean hasEnded() {
    return ended;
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
