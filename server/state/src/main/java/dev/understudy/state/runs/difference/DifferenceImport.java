package dev.understudy.state.runs.difference;

import dev.understudy.env.Completion;
import dev.understudy.env.Environment;
import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.ShardedState;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Readies a shelved state for a difference, and then imports that. The state applies its own log
 * through the difference's base, which the sender has seen committed, and stores all that it has.
 */
public final class DifferenceImport implements Snapshots.Import {
  private static final long LOOK_NANOS = 5_000_000;

  private final Environment env;
  private final int number;
  private final Shelved shelved;
  private final ShardedState state;
  private final long baseIndex;
  private Snapshots.@Nullable Import rows;
  private boolean isFlushing;
  private boolean isAbandoned;

  /** The state that a difference is to lie on. */
  public interface Shelved {
    /** Null unless it is fit for one. */
    @Nullable ShardedState state();

    /** The log that goes on from it. */
    PartitionLog ownLog();

    /** Begins the import of a difference that lies on those partitions. */
    Snapshots.Import startImport(List<RunState> under);

    /** It is better replaced whole. */
    void onUnfit();
  }

  public DifferenceImport(Environment env, int number, Shelved shelved, long baseIndex) {
    this.env = env;
    this.number = number;
    this.shelved = shelved;
    this.baseIndex = baseIndex;
    state = Objects.requireNonNull(shelved.state());
  }

  @Override
  public void add(byte[] block, Completion done) {
    whenReady(ready -> ready.add(block, notingMisfits(done)), done);
  }

  @Override
  public long savedBytes() {
    return rows == null ? 0 : rows.savedBytes();
  }

  @Override
  public void finish(Completion done) {
    whenReady(ready -> ready.finish(notingMisfits(done)), done);
  }

  /** A failure of the disk is worth another attempt, and a difference that does not fit is not. */
  private Completion notingMisfits(Completion done) {
    return failure -> {
      if (failure != null && failure.getCause() instanceof MalformedException) {
        env.log(
            Environment.Level.WARN,
            "Partition " + number + " takes a full copy: " + failure.getMessage());
        shelved.onUnfit();
      }
      done.onComplete(failure);
    };
  }

  private void whenReady(Consumer<Snapshots.Import> then, Completion failed) {
    Runnable again = () -> whenReady(then, failed);
    if (isAbandoned) {
      return;
    } else if (rows != null) {
      then.accept(rows);
    } else if (shelved.state() != state) {
      failed.onComplete(new IOException("the state here is no longer fit for a difference"));
    } else if (state.isBusy()) {
      env.schedule(LOOK_NANOS, again);
    } else if (state.appliedIndex() < baseIndex) {
      replay(again, failed);
    } else if (state.partitionStates().stream().allMatch(DifferenceImport::isStored)) {
      rows = shelved.startImport(state.partitionStates());
      again.run();
    } else {
      if (!isFlushing) {
        isFlushing = true;
        state.partitionStates().stream()
            .filter(each -> !isStored(each))
            .forEach(RunState::checkpoint);
      }
      env.schedule(LOOK_NANOS, again);
    }
  }

  private static boolean isStored(RunState partition) {
    return partition.storedPosition().index() == partition.appliedIndex();
  }

  private void replay(Runnable again, Completion failed) {
    PartitionLog log = shelved.ownLog();
    long next = state.appliedIndex() + 1;
    if (next <= log.baseIndex() || baseIndex > log.lastIndex()) {
      onRead(List.of(), again, failed);
    } else {
      log.readRuns(next, Snapshots.BLOCK_BYTES, null, runs -> onRead(runs, again, failed));
    }
  }

  private void onRead(List<Entries> runs, Runnable again, Completion failed) {
    if (isAbandoned || shelved.state() != state) {
      again.run();
      return;
    }
    long before = state.appliedIndex();
    for (Entries run : runs) {
      for (Entry entry : run.decode()) {
        // The first release logged calls, which only the replica's own replay may run.
        if (entry.index() == state.appliedIndex() + 1
            && entry.index() <= baseIndex
            && (entry.write() == null || entry.effect() != null)) {
          state.apply(entry, null);
        }
      }
    }
    if (state.appliedIndex() > before) {
      env.reached("copy: a shelved state applies its log for a difference");
      again.run();
    } else {
      shelved.onUnfit();
      failed.onComplete(new IOException("the log here does not lead to the difference"));
    }
  }

  @Override
  public void abandon() {
    isAbandoned = true;
    if (rows != null) {
      rows.abandon();
    }
  }
}
