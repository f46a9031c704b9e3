package dev.understudy.state.memory;

import dev.understudy.env.Completion;
import dev.understudy.env.Environment;
import dev.understudy.env.Space;
import dev.understudy.log.StoredDeadline;
import dev.understudy.state.calls.CallHost;
import dev.understudy.state.calls.Prefetch;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.Slabs;
import dev.understudy.state.work.Backpressure;
import dev.understudy.state.work.ProcessDamage;
import dev.understudy.state.work.Turns;
import dev.understudy.state.work.WorkQueue;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps each partition's state on the heap, and makes the state durable as a checkpoint file. */
public final class MemoryEngine implements Engine {
  private static final int SAVES_AT_ONCE = 2;
  private static final int LOADS_AT_ONCE = 4;
  private static final long REVIEW_GAP_NANOS = 1_000_000_000L;

  final Host host;
  final CheckpointFiles files;
  final Turns saves = new Turns(SAVES_AT_ONCE);
  final Turns smallFreezes = new Turns(Pack.SLOTS);
  final Turns loads = new Turns(LOADS_AT_ONCE);
  final Set<MemoryState> loaded = new LinkedHashSet<>();

  /** For the worker only. */
  final Slabs slabs = new Slabs();

  /** So is this, the size of the rows of the states that have applied an entry. */
  long rowBytes;

  final long tableSeed;
  final WorkQueue queue;
  final CallHost callHost;
  final Backpressure busy;
  final Backpressure behind;
  private boolean failing;
  private long toldRowBytes;
  private long reviewAtNanos;

  public MemoryEngine(Host host) {
    this.host = host;

    files = new CheckpointFiles(host.env(), host.events());
    tableSeed = host.env().random().nextLong();
    queue = new WorkQueue(host.env(), host.settings().calls().timeNanos(), new AroundBatches());
    callHost = new CallHost(host, queue, tableSeed);
    busy = new Backpressure(queue::isFull);
    behind = new Backpressure(queue::isLong);
  }

  @Override
  public void open(Consumer<TreeMap<Integer, Position>> then) {
    files.open(then);
    new CheckpointScrubber(host, files).start();
  }

  @Override
  public LiveState attach(int partition, Position position) {
    return new MemoryState(this, partition, position);
  }

  @Override
  public Snapshots.Import startImport(int partition, Position position, Consumer<LiveState> built) {
    return new MemoryImport(this, partition, position, built);
  }

  @Override
  public void erase(int partition) {
    files.erase(partition);
  }

  @Override
  public void eraseRivalsOf(int partition, Position copy) {
    files.eraseRivalsOf(partition, copy);
  }

  @Override
  public void syncErasures(Completion done) {
    files.packs.syncRemovals(done);
  }

  @Override
  public long storedBytes(int partition) {
    return files.currentBytes(partition);
  }

  @Override
  public long bytesOnceSaved() {
    return toldRowBytes;
  }

  @Override
  public void giveBackSpace() {
    files.giveBackSpace();
    if (host.env().nanos() >= reviewAtNanos) {
      reviewAtNanos = host.env().nanos() + REVIEW_GAP_NANOS;
      saveShrunkStates();
    }
  }

  /** A file that is in use at one purge is cleared by the next. */
  @Override
  public void purgeWithin(long ageNanos) {
    StoredDeadline.keep(host.env(), DEADLINE_FILE, () -> ageNanos / 4, files);
  }

  /** The log asks for checkpoints only as it grows, which it does not on a nearly full disk. */
  private void saveShrunkStates() {
    Space space = host.env().disk().space();
    // An old checkpoint goes only once the new one is whole.
    long roomBytes = space == null ? Long.MAX_VALUE : space.freeBytes() / 2;
    roomBytes -=
        loaded.stream().filter(MemoryState::isSaving).mapToLong(MemoryState::rowBytes).sum();
    for (MemoryState state : loaded.stream().filter(MemoryState::hasShrunk).toList()) {
      if (!state.isSaving() && state.rowBytes() <= roomBytes) {
        roomBytes -= state.rowBytes();
        state.checkpoint();
      }
    }
  }

  @Override
  public long queueNanos() {
    return queue.lastingNanos();
  }

  @Override
  public boolean isSaturated() {
    return queue.isFull();
  }

  @Override
  public @Nullable ProcessDamage processDamage() {
    return queue.processDamage();
  }

  /** A slow checkpoint holds up no write; the log speaks for the disk. */
  @Override
  public long stalledNanos() {
    return 0;
  }

  /** Warns once for each spell of failing checkpoints. The log keeps asking for them. */
  void onSaveEnded(int partition, @Nullable IOException failure) {
    if (failure != null && !failing) {
      host.env()
          .log(
              Environment.Level.WARN,
              "A checkpoint of partition %d failed, so the log cannot shrink: %s"
                  .formatted(partition, failure.getMessage()));
    }
    failing = failure != null;
    if (failing) {
      host.events().onNotStored();
    }
  }

  private final class AroundBatches implements WorkQueue.Batches {
    private final Prefetch prefetch = new Prefetch(Contents::warm);

    @Override
    public void lookAhead(List<WorkQueue.Task> tasks, int next) {
      prefetch.before(tasks, next);
    }

    @Override
    public Runnable end() {
      long bytes = rowBytes;
      return () -> {
        toldRowBytes = bytes;
        busy.wake();
        behind.wake();
      };
    }
  }
}
