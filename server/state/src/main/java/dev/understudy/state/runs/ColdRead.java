package dev.understudy.state.runs;

import dev.understudy.env.Environment;
import dev.understudy.state.DiskStore;
import dev.understudy.state.rows.Miss;
import dev.understudy.state.runs.block.CachedReader;
import dev.understudy.state.runs.block.FetchedBlocks;
import dev.understudy.state.runs.file.Catalog;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.StoredRuns;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a read that has missed the cache once more, beside the worker, which brings its blocks in.
 * The partition goes on meanwhile, so it reads only runs, whose files it holds. It brings no
 * answer: the call runs again on the layers of that moment.
 */
@SuppressWarnings("serial") // It never leaves the process.
final class ColdRead extends Miss {
  /** Waking a thread costs as much as several reads that turn out to be cached. */
  private static final int READS_IN_A_ROW = 6;

  /** Null if what it reads is only to be cached. */
  final @Nullable FetchedBlocks blocks;

  private final Layers layers;
  private final List<Plan> plans = new ArrayList<>(1);
  private final int largeBytes;
  private int partsLeft;
  private boolean hasFailed;

  /** Work for a read thread, and all the runs that it may touch. */
  record Read(Run[] runs, Consumer<CachedReader> work) {}

  /** Says, on the loop, what to read of the newest runs. */
  interface Plan {
    Read in(StoredRuns stored);

    /** For a get, what reads the highest rows of its group. */
    default @Nullable Plan descent() {
      return null;
    }
  }

  /** One of the usual size, for no call. */
  ColdRead(Layers layers, Plan plan) {
    this(layers, null, plan, 0);
  }

  ColdRead(Layers layers, @Nullable FetchedBlocks blocks, Plan plan, int largeBytes) {
    this.largeBytes = largeBytes;
    this.blocks = blocks;
    this.layers = layers;
    plans.add(plan);
  }

  @Override
  public void expect(byte[] name, byte[] key) {
    GroupRows group = new GroupRows(layers, name);
    if (!group.isAtHand(key)) {
      plans.add(StoredGroup.row(group, key));
    }
  }

  @Override
  public void expectDescent() {
    Plan descent = plans.get(0).descent();
    if (descent != null) {
      plans.add(descent);
    }
  }

  @Override
  public void fetch(Runnable done) {
    RunWorker worker = layers.worker;
    Environment env = worker.host.env();
    if (layers.state.isClosed()) {
      // Its files may be gone.
      env.schedule(0, done);
      return;
    }
    env.reached("a call waits aside for the disk");
    if (blocks != null) {
      blocks.beforeFetch();
    }
    Long startNanos = env.nanos();
    worker.fetchingSince.add(startNanos);
    for (int first = 0; first < plans.size(); first += READS_IN_A_ROW) {
      partsLeft++;
      start(
          plans.subList(first, Math.min(plans.size(), first + READS_IN_A_ROW)),
          first == 0 ? largeBytes : 0,
          () -> {
            if (--partsLeft == 0) {
              worker.fetchingSince.remove(startNanos);
              done.run();
            }
          });
    }
  }

  @Override
  public int heldBytes() {
    return blocks == null ? 0 : blocks.bytes();
  }

  @Override
  public int largeBytes() {
    return largeBytes;
  }

  @Override
  public boolean hasFailed() {
    return hasFailed;
  }

  /** The first of the part may read so much more than usual. */
  private void start(List<Plan> part, int moreBytes, Runnable done) {
    Shard shard = layers.state.shard;
    Catalog catalog = shard.engine.catalog;
    List<Read> reads = new ArrayList<>(part.size());
    for (Plan plan : part) {
      Read read = plan.in(shard.stored());
      reads.add(read);
      for (Run run : read.runs) {
        catalog.hold(run.file);
      }
    }
    Environment env = layers.worker.host.env();
    env.offloadRead(
        () -> makeAll(reads, moreBytes),
        isSound -> {
          hasFailed |= !isSound;
          for (Read read : reads) {
            for (Run run : read.runs) {
              catalog.release(run.file);
            }
          }
          done.run();
        });
  }

  /** Returns whether all were sound. After a failure it makes no more. */
  private boolean makeAll(List<Read> reads, int moreBytes) {
    for (int i = 0; i < reads.size(); i++) {
      long mostBytes = FetchedBlocks.USUAL_FETCH_BYTES + (i == 0 ? moreBytes : 0L);
      CachedReader reader = layers.worker.readers.take(true).upTo(mostBytes);
      try {
        reads.get(i).work.accept(blocks == null ? reader : reader.filling(blocks));
      } catch (CachedReader.Uncached beyondItsLimit) {
        // If the call does need that block, its next miss asks for the room.
      } catch (DiskStore.Failure forTheCallToFind) {
        return false;
      } finally {
        reader.close();
      }
    }
    return true;
  }
}
