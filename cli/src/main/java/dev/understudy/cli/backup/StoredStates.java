package dev.understudy.cli.backup;

import dev.understudy.api.ServiceException;
import dev.understudy.cli.support.Failure;
import dev.understudy.process.support.Json;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.Service;
import dev.understudy.service.call.CallPeek;
import dev.understudy.service.schema.UpgradeRules;
import dev.understudy.state.archive.ChangesSinceSave;
import dev.understudy.state.machine.CheckStates;
import dev.understudy.state.machine.RestoreStep.Standing;
import dev.understudy.state.saved.HeapRows;
import dev.understudy.state.saved.SavedStateFinder;
import dev.understudy.state.saved.Saving;
import dev.understudy.state.work.Invocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a service could write to every saved state of a backup or a cluster, before it
 * has to. Each check throws a {@link Failure} at the first state whose writes would be dropped, and
 * otherwise returns how many there are.
 */
public final class StoredStates {
  /** A node checks so many bytes of states in one call. */
  private static final int BATCH_BYTES = 64 << 10;

  private StoredStates() {}

  /**
   * What a check demands beyond a write that finds the state and leaves it as it is.
   *
   * @param callNanos the nodes' {@code call_time}
   * @param foresees whether it also objects to an order that only a later write would change
   */
  public record Demands(long callNanos, boolean foresees) {}

  private interface Rows {
    void readInto(ChangesSinceSave.RowTaker taker) throws IOException;
  }

  private interface Judge {
    /** Why a write to one of those states would be dropped, or null. */
    @Nullable String objectionTo(List<byte[]> states, int partition);
  }

  /** Checks a backup as of the end of its archive, with code that runs in this process. */
  public static long check(SavedBackup backup, Service code, Demands demands) {
    String objection = UpgradeRules.objectionToRestore(code.schema(), backup.manifest.schema());
    if (objection != null) {
      throw new Failure("this service could not read the backup: " + objection);
    }
    backup.aimAt(null, false);
    long roomBytes = Runtime.getRuntime().maxMemory() / 4;
    return sum(
        new PartitionSweep(backup.manifest.parts().size()),
        1,
        at ->
            new OfPartition(at, judgeWith(code, demands))
                .check(
                    rows -> backup.readThrough(at, backup.cut(at, null).index(), roomBytes, rows)));
  }

  /** Checks copies of a running cluster's partitions, with code that runs in this process. */
  public static long check(Partitions cluster, Service code, Demands demands, Path scratch) {
    return checkCopies(cluster, judgeWith(code, demands), scratch);
  }

  /** Has a standby's own nodes check its keys. */
  static long checkOnNodes(Partitions standby, Path scratch) {
    standby.requireLevel(Levels.THIRD);
    Judge judge =
        (states, partition) -> {
          byte[] result = standby.read(partition, new CheckStates(states));
          ServiceException dropped = result.length == 0 ? null : CallPeek.thrownIn(result);
          return dropped == null ? null : dropped.detail();
        };
    return checkCopies(standby, judge, scratch);
  }

  private static Judge judgeWith(Service code, Demands demands) {
    return (states, partition) -> {
      AtomicLong beganNanos = new AtomicLong(System.nanoTime());
      Runnable writes =
          () -> {
            for (byte[] state : states) {
              beganNanos.set(System.nanoTime());
              rehearse(code, state, demands);
            }
          };
      CompletableFuture<?> check = Waiting.inBackground("check", Executors.callable(writes));
      // The limit is for one state, since a batch may have thousands.
      while (!check
          .handle((none, failure) -> true)
          .completeOnTimeout(false, 1, TimeUnit.SECONDS)
          .join()) {
        if (System.nanoTime() - beganNanos.get() > Partitions.USUAL_PATIENCE.toNanos()) {
          throw new Failure(
              "the service's load or save has not ended after %d s, in partition %d"
                  .formatted(Partitions.USUAL_PATIENCE.toSeconds(), partition));
        }
      }
      Throwable dropped = check.handle((none, failure) -> failure).join();
      return dropped == null ? null : "a write " + Invocation.describe(dropped);
    };
  }

  private static void rehearse(Service code, byte[] state, Demands demands) {
    Saving.rehearseWrite(code, state, demands.callNanos, System::nanoTime);
    if (demands.foresees) {
      HashOrder.requireUnsaved(code, state);
    }
  }

  private static long checkCopies(Partitions cluster, Judge judge, Path scratch) {
    PartitionSweep sweep = new PartitionSweep(cluster.count);
    int atOnce = cluster.usualCopiesAtOnce();
    try (Fetcher fetcher = new Fetcher(cluster, scratch, atOnce, sweep)) {
      AtomicLong count = new AtomicLong();
      fetcher.forEach(
          "checking the stored states",
          cluster.standings(cluster.all()).stream().map(Standing::position).toList(),
          copy -> count.addAndGet(new OfPartition(copy.partition(), judge).check(copy::read)));
      return count.get();
    }
  }

  private static long sum(PartitionSweep sweep, int atOnce, PartitionSweep.Job<Long> job) {
    return sweep.run("checking the stored states", atOnce, job).stream().reduce(0L, Long::sum);
  }

  private static final class OfPartition {
    private final int partition;
    private final Judge judge;
    private final List<String> owners = new ArrayList<>();
    private final List<byte[]> states = new ArrayList<>();
    private long batchBytes;
    private long count;

    OfPartition(int partition, Judge judge) {
      this.partition = partition;
      this.judge = judge;
    }

    long check(Rows rows) throws IOException {
      SavedStateFinder finder =
          new SavedStateFinder((key, state) -> add("the key " + Json.escaped(key), state));
      rows.readInto(finder::take);
      HeapRows.Saved heap = finder.heapState();
      if (heap != null) {
        add("partition " + partition, heap.state());
      }
      judgeBatch();
      return count;
    }

    private void add(String owner, byte[] state) {
      owners.add(owner);
      states.add(state);
      batchBytes += owner.length() + state.length;
      if (batchBytes >= BATCH_BYTES) {
        judgeBatch();
      }
    }

    /** A batch may also fail for its length, so only a single state's verdict counts. */
    private void judgeBatch() {
      boolean isInDoubt = states.size() < 2 || judge.objectionTo(states, partition) != null;
      for (int i = 0; isInDoubt && i < states.size(); i++) {
        String objection = judge.objectionTo(List.of(states.get(i)), partition);
        if (objection != null) {
          throw new Failure(
              "the service would drop the writes to %s: %s".formatted(owners.get(i), objection));
        }
      }
      count += states.size();
      owners.clear();
      states.clear();
      batchBytes = 0;
    }
  }
}
