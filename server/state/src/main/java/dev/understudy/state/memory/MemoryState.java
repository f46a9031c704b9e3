package dev.understudy.state.memory;

import dev.understudy.env.Completion;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.PartitionState.Completed;
import dev.understudy.state.Stop;
import dev.understudy.state.calls.StoreCalls;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.snapshot.HeapImage;
import dev.understudy.state.work.Track;
import dev.understudy.state.work.Turns;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One partition's state on the heap. It is busy while it loads. */
final class MemoryState implements LiveState {
  private static final byte[] NOTHING = {};
  private static final long REREAD_NANOS = 5_000_000_000L;

  /** A checkpoint is not replaced to free less than this share of it, as a divisor, or a block. */
  private static final int LEAST_FREED_SHARE = 50;

  private static final int LEAST_FREED_BYTES = 4 << 10;

  private final MemoryEngine engine;
  private final int partition;
  private long appliedIndex;
  private Position durable;
  private long checkpointBytes;
  private long unsavedBytes;
  private long savedRowBytes;
  private @Nullable Contents contents;

  /** Null until the contents have loaded. */
  private @Nullable StoreCalls calls;

  private final Runnable onReady = this::onReady;

  /** Work that came while the state was busy. It is null exactly when the state is not. */
  private @Nullable ArrayDeque<Runnable> held;

  /** Set while the checkpoint fails to load. */
  private @Nullable Stop unreadable;

  /** What was loaded in place of contents, if anything. */
  private @Nullable HeapImage releasedHeap;

  private boolean checkpointing;
  private boolean closed;

  /** The empty state, or that of a checkpoint, which starts to load. */
  MemoryState(MemoryEngine engine, int partition, Position position) {
    this(engine, partition, position, null, 0);
    startFromCheckpoint();
  }

  MemoryState(
      MemoryEngine engine,
      int partition,
      Position position,
      @Nullable Contents contents,
      long checkpointBytes) {
    this.engine = engine;
    this.partition = partition;

    if (contents != null) {
      keep(contents);
    }
    this.checkpointBytes = checkpointBytes;
    appliedIndex = position.index();
    durable = position;
  }

  private void keep(Contents whole) {
    contents = whole.keptIn(engine);
    savedRowBytes = whole.rowBytes();
    engine.loaded.add(this);
    calls = new StoreCalls(engine.callHost, partition, new Track(), whole);
  }

  private void onReady() {
    if (!closed) {
      engine.host.events().onReady(partition);
    }
  }

  @Override
  public long appliedIndex() {
    return appliedIndex;
  }

  @Override
  public void listParts(List<Object> found) {
    found.add(this);
    if (calls != null) {
      calls.listLoopParts(found);
    }
  }

  @Override
  public boolean isBusy() {
    return held != null || engine.busy.holdsBack(onReady);
  }

  @Override
  public boolean isBehind() {
    return engine.behind.holdsBack(onReady);
  }

  @Override
  public long queueNanos() {
    return engine.queue.openNanos();
  }

  @Override
  public long laterCallNanos() {
    return engine.queue.laterCallNanos();
  }

  @Override
  public long ownQueueNanos() {
    return calls == null ? 0 : engine.queue.backlogNanos(calls.track);
  }

  @Override
  public boolean canRunAfter(long index) {
    return held == null && appliedIndex >= index;
  }

  @Override
  public void run(Entry draft, Completed then) {
    if (calls == null) {
      then.accept(draft);
    } else {
      calls.run(draft, then);
    }
  }

  @Override
  public void endTerm() {
    if (calls != null) {
      calls.endTerm();
    }
  }

  @Override
  public void apply(Entry entry, @Nullable Answer answer) {
    appliedIndex = entry.index();
    unsavedBytes += entry.weightBytes();
    if (held != null) {
      held.add(() -> applyNow(entry, answer));
    } else {
      applyNow(entry, answer);
    }
  }

  @Override
  public void apply(Entries run) {
    if (calls == null) {
      for (Entry entry : run.decode()) {
        apply(entry, null);
      }
    } else {
      appliedIndex = run.lastIndex();
      unsavedBytes += run.weightBytes();
      calls.apply(run);
    }
  }

  private void applyNow(Entry entry, @Nullable Answer answer) {
    if (calls != null) {
      calls.apply(entry, answer);

    } else if (answer != null) {
      answer.accept(Status.UNCERTAIN, NOTHING);
    }
  }

  @Override
  public @Nullable Stop stop() {
    return unreadable;
  }

  @Override
  public @Nullable HeapImage releasedHeap() {
    return releasedHeap;
  }

  @Override
  public void read(byte[] command, Answer answer) {
    if (held == null) {
      readNow(command, answer);
    } else {
      held.add(() -> readNow(command, answer));
    }
  }

  private void readNow(byte[] command, Answer answer) {
    if (calls == null) {
      answer.accept(Status.NOT_PRIMARY, NOTHING);
    } else {
      calls.read(command, answer);
    }
  }

  long rowBytes() {
    return contents == null ? 0 : contents.rowBytes();
  }

  boolean isSaving() {
    return checkpointing;
  }

  /** Whether a new checkpoint would give space back. */
  boolean hasShrunk() {
    return savedRowBytes - rowBytes()
        >= Math.max(LEAST_FREED_BYTES, savedRowBytes / LEAST_FREED_SHARE);
  }

  @Override
  public void checkpoint() {
    if (appliedIndex == durable.index() && (calls == null || !engine.files.isSpoilt(partition))) {
      engine.host.events().onDurable(partition, durable, checkpointBytes);
    } else if (!checkpointing) {
      checkpointing = true;
      boolean small = calls != null && checkpointBytes + unsavedBytes < SaveQueue.LARGE_BYTES;
      unsavedBytes = 0;
      if (small) {
        engine.smallFreezes.take(this::saveSmall);
      } else {
        engine.saves.take(() -> freeze(this::save, failure -> onNotFrozen(failure, engine.saves)));
      }
    }
  }

  /**
   * Freezing takes a trip to the worker, which many must make together if they are to share a file.
   */
  private void saveSmall() {
    freeze(
        frozen ->
            engine.saves.take(
                () -> {
                  engine.smallFreezes.release();
                  if (closed) {
                    frozen.release().run();
                    onNotFrozen(new IOException("the state was dropped"), engine.saves);
                  } else {
                    save(frozen);
                  }
                }),
        failure -> onNotFrozen(failure, engine.smallFreezes));
  }

  private void save(Frozen frozen) {
    Completion saved =
        failure -> {
          if (failure == null && !closed) {
            durable = frozen.snapshot().position();
            savedRowBytes = frozen.rowBytes();
            checkpointBytes = engine.files.current(partition).bytes;
            engine.host.events().onDurable(partition, durable, checkpointBytes);
          }
          onSaveEnded(failure);
        };
    engine.files.save(partition, frozen, engine.saves::release, saved);
  }

  private void onNotFrozen(IOException failure, Turns taken) {
    onSaveEnded(failure);
    taken.release();
  }

  private void onSaveEnded(@Nullable IOException failure) {
    checkpointing = false;
    if (!closed) {
      engine.onSaveEnded(partition, failure);
    }
  }

  @Override
  public void export(Consumer<Snapshots.@Nullable Export> then) {

    freeze(
        frozen -> then.accept(new MemoryExport(engine.host.env(), frozen)),
        failure -> then.accept(null));
  }

  @Override
  public void close() {
    closed = true;
    if (contents != null && calls != null) {
      calls.close();
      engine.queue.add(calls.track, contents::end);
    }
    calls = null;
    dropContents();
    resume();
  }

  private void dropContents() {
    if (contents != null) {
      engine.loaded.remove(this);
      contents.machine.close();
      contents = null;
    }
  }

  /** Freezes the state after the work given so far. */
  private void freeze(Consumer<Frozen> then, Consumer<IOException> failed) {
    if (held == null) {
      freezeNow(then, failed);
    } else {
      held.add(() -> freezeNow(then, failed));
    }
  }

  private void freezeNow(Consumer<Frozen> then, Consumer<IOException> failed) {
    if (contents == null || calls == null) {
      failed.accept(new IOException("the state was dropped"));
    } else {
      freezeRows(contents, calls.track, then, failed);
    }
  }

  private void freezeRows(
      Contents whole, Track track, Consumer<Frozen> then, Consumer<IOException> failed) {
    engine.queue.add(
        track,
        () -> Frozen.of(engine.host, partition, whole),
        frozen -> {
          Runnable release = () -> engine.queue.add(track, frozen.release());
          if (closed) {
            release.run();
            failed.accept(new IOException("the state was dropped"));
          } else {
            then.accept(
                new Frozen(frozen.snapshot(), frozen.estimatedBytes(), frozen.rowBytes(), release));
          }
        });
  }

  /** Runs the work that was held while the state loaded. */
  private void resume() {
    ArrayDeque<Runnable> work = held;
    held = null;
    if (work != null) {
      work.forEach(Runnable::run);
      onReady();
    }
  }

  private void startFromCheckpoint() {
    if (durable.index() == 0) {
      keep(new Contents(engine.host, engine.tableSeed));
    } else {
      held = new ArrayDeque<>(0);
      engine.loads.take(this::load);
    }
  }

  private void load() {
    if (closed) {
      engine.loads.release();
      return;
    }
    CheckpointLoad.Outcome outcome =
        new CheckpointLoad.Outcome() {
          @Override
          public void onLoaded(Contents loaded, long fileBytes) {
            take(() -> keep(loaded), fileBytes);
          }

          @Override
          public void onReleasedHeap(HeapImage image, long fileBytes) {
            take(() -> releasedHeap = image, fileBytes);
          }

          private void take(Runnable keeping, long fileBytes) {
            engine.loads.release();
            if (!closed) {
              unreadable = null;
              keeping.run();
              checkpointBytes = fileBytes;
              engine.host.events().onDurable(partition, durable, fileBytes);
              resume();
            }
          }

          @Override
          public void onDamaged(String reason) {
            engine.loads.release();
            if (!closed) {
              engine.files.setAside(partition);
              engine.host.events().onDamaged(partition, reason);
            }
          }

          @Override
          public void onUnreadable(String reason) {
            engine.loads.release();
            if (closed) {
              return;
            }
            unreadable = Stop.unreadable(reason);
            onReady();
            engine
                .host
                .env()
                .schedule(REREAD_NANOS, () -> engine.loads.take(MemoryState.this::load));
          }
        };

    new CheckpointLoad(engine.host, engine.files.packs, engine.files.current(partition), outcome)
        .start();
  }
}
