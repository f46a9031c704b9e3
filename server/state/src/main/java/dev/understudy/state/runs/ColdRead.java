package dev.understudy.state.runs;

import dev.understudy.env.Environment;
import dev.understudy.state.DiskStore;
import dev.understudy.state.rows.Miss;
import dev.understudy.state.runs.block.CachedReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a read that has missed the cache once more, beside the worker, which brings its blocks in.
 * The partition's tasks wait meanwhile, so its layers stay as they are.
 */
@SuppressWarnings("serial") // It never leaves the process.
final class ColdRead extends Miss {
  /** Waking a thread costs as much as several reads that turn out to be cached. */
  private static final int READS_IN_A_ROW = 6;

  final GroupRows group;

  /** What the call wanted, if that was its first read and of one row. */
  final byte @Nullable [] firstKey;

  /** 1 if the call ascended, -1 if it descended, and 0 if it wanted one row. */
  final int step;

  private final RunWorker worker;

  /** The call's own, and then the guesses. */
  private final List<Read> reads = new ArrayList<>();

  /** The hashes of the groups that it reads, changed for each of their ends. */
  private final Set<Integer> covered = new HashSet<>();

  private int partsLeft;

  ColdRead(GroupRows group, byte @Nullable [] firstKey, int step, Consumer<CachedReader> read) {
    this.group = group;
    this.firstKey = firstKey;
    this.step = step;
    worker = group.layers.worker;
    reads.add(new Read(read));
    covered.add(step < 0 ? ~group.hash : group.hash);
  }

  @Override
  public void expect(byte[] name, byte[] key) {
    expect(name, key, false, false);
  }

  /** Also reads that row of one of the partition's groups, and perhaps its ends. */
  void expect(byte[] name, byte @Nullable [] key, boolean lowest, boolean highest) {
    GroupRows other = new GroupRows(group.layers, name);
    if (key != null && covered.add(other.hash)) {
      reads.add(new Read(source -> other.fetchRow(key, source)));
    }
    if (lowest && covered.add(other.hash >>> 1)) {
      reads.add(new Read(other::fetchLowest));
    }
    if (highest && covered.add(~other.hash)) {
      int rows = worker.likelyRows(true);
      reads.add(new Read(source -> other.fetchHighest(rows, source)));
    }
  }

  @Override
  public void fetch(Runnable done) {
    Environment env = worker.host.env();
    env.reached("a call waits aside for the disk");
    Long startNanos = env.nanos();
    worker.fetchingSince.add(startNanos);
    for (int first = 0; first < reads.size(); first += READS_IN_A_ROW) {
      List<Read> part = reads.subList(first, Math.min(reads.size(), first + READS_IN_A_ROW));
      partsLeft++;
      env.offloadRead(
          () -> endAll(part),
          unused -> {
            if (--partsLeft == 0) {
              worker.fetchingSince.remove(startNanos);
              done.run();
            }
          });
    }
  }

  /** After a failure it makes no more, but must still wait for those that others are making. */
  private static boolean endAll(List<Read> part) {
    boolean isSound = true;
    for (Read read : part) {
      isSound &= read.end(isSound);
    }
    return isSound;
  }

  @Override
  public List<? extends Runnable> reads() {
    return reads;
  }

  /** The partition goes on once each has been run, so a second thread waits for the first. */
  private final class Read implements Runnable {
    private final Consumer<CachedReader> read;
    private boolean isDone;

    Read(Consumer<CachedReader> read) {
      this.read = read;
    }

    @Override
    public void run() {
      end(true);
    }

    synchronized boolean end(boolean isWanted) {
      boolean isDue = isWanted && !isDone;
      isDone = true;
      if (!isDue) {
        return true;
      }
      CachedReader reader = worker.readers.take(true);
      try {
        read.accept(reader);
      } catch (DiskStore.Failure forTheCallToFind) {
        return false;
      } finally {
        reader.close();
      }
      return true;
    }
  }
}
