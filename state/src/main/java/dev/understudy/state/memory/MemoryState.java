package dev.understudy.state.memory;

import dev.understudy.env.Completion;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.PartitionState.Answers;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.engine.WorkQueue;
import dev.understudy.state.machine.Machine;
import dev.understudy.state.machine.Position;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One partition's state on the heap. It is busy while it loads, and while a heap service saves. */
final class MemoryState implements LiveState, WorkQueue.Waiter {
  private static final byte[] NOTHING = {};

  private final MemoryEngine engine;
  private final int partition;
  private long appliedIndex;
  private Position durable;
  private long checkpointBytes;
  private @Nullable Contents contents;

  /** Work that came while the state was busy. It is null exactly when the state is not. */
  private @Nullable ArrayDeque<Runnable> held;

  /** Whether the worker is saving the heap service. */
  private boolean lent;

  private boolean checkpointing;
  private boolean closed;

  /** The empty state, or that of a checkpoint, which starts to load. */
  MemoryState(MemoryEngine engine, int partition, Position position) {
    this(engine, partition, position, null, 0);
    if (position.index() == 0) {
      contents = new Contents(engine.host, engine.tableSeed).keptIn(engine.slabs);
    } else {
      held = new ArrayDeque<>(0);
      engine.loads.take(this::load);
    }
  }

  MemoryState(
      MemoryEngine engine,
      int partition,
      Position position,
      @Nullable Contents contents,
      long checkpointBytes) {
    this.engine = engine;
    this.partition = partition;
    this.contents = contents == null ? null : contents.keptIn(engine.slabs);
    this.checkpointBytes = checkpointBytes;
    appliedIndex = position.index();
    durable = position;
  }

  @Override
  public long appliedIndex() {
    return appliedIndex;
  }

  @Override
  public boolean isBusy() {
    return held != null || engine.queue.isFull(this);
  }

  @Override
  public boolean isBehind() {
    return engine.queue.isLong(this);
  }

  @Override
  public void onReady() {
    if (!closed) {
      engine.host.events().onReady(partition);
    }
  }

  @Override
  public void apply(Entries run, long lastIndex, Answers answers) {
    long firstIndex = appliedIndex + 1;
    appliedIndex = lastIndex;
    if (held == null) {
      applySoon(run, firstIndex, lastIndex, answers);
    } else {
      List<@Nullable Answer> known = new ArrayList<>();
      LongStream.rangeClosed(firstIndex, lastIndex).forEach(index -> known.add(answers.of(index)));
      held.add(
          () ->
              applySoon(
                  run, firstIndex, lastIndex, index -> known.get((int) (index - firstIndex))));
    }
  }

  private void applySoon(Entries run, long firstIndex, long lastIndex, Answers answers) {
    if (contents != null) {
      engine.queue.add(new Applying(this, contents, run, firstIndex, lastIndex, answers));
      return;
    }
    for (long index = firstIndex; index <= lastIndex; index++) {
      Answer answer = answers.of(index);
      if (answer != null) {
        answer.accept(Status.UNCERTAIN, NOTHING);
      }
    }
  }

  boolean isWatched() {
    return engine.host.observer().watchesApplies();
  }

  void onApplied(Entry entry, Status status, byte[] result) {
    if (!closed) {
      engine.host.observer().onApplied(partition, entry, status, result);
    }
  }

  @Override
  public void read(byte[] command, Answer answer) {
    if (held == null) {
      readSoon(command, answer);
    } else {
      held.add(() -> readSoon(command, answer));
    }
  }

  private void readSoon(byte[] command, Answer answer) {
    if (contents == null) {
      answer.accept(Status.NOT_PRIMARY, NOTHING);
    } else {
      engine.queue.add(new Reading(contents.machine, command, answer));
    }
  }

  private static final class Reading implements WorkQueue.Task {
    private final Machine machine;
    private final byte[] command;
    private final Answer answer;
    private byte[] result = NOTHING;

    Reading(Machine machine, byte[] command, Answer answer) {
      this.machine = machine;
      this.command = command;
      this.answer = answer;
    }

    @Override
    public void run() {
      result = machine.read(command);
    }

    @Override
    public void finish() {
      answer.accept(Status.OK, result);
    }

    @Override
    public int weightBytes() {
      return 128 + command.length;
    }
  }

  @Override
  public void checkpoint() {
    if (appliedIndex == durable.index()) {
      engine.host.events().onDurable(partition, durable, checkpointBytes);
    } else if (!checkpointing) {
      checkpointing = true;
      engine.saves.take(() -> freeze(this::save, this::onNotFrozen));
    }
  }

  private void save(Frozen frozen) {
    Completion saved =
        failure -> {
          if (failure == null && !closed) {
            durable = frozen.snapshot().position();
            checkpointBytes = engine.files.current(partition).bytes;
            engine.host.events().onDurable(partition, durable, checkpointBytes);
          }
          onSaveEnded(failure);
        };
    engine.files.save(partition, frozen, engine.saves::release, saved);
  }

  private void onNotFrozen(IOException failure) {
    onSaveEnded(failure);
    engine.saves.release();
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
    if (contents != null) {
      engine.queue.add(contents::end);
    }
    contents = null;
    resume();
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
    if (contents == null) {
      failed.accept(new IOException("the state was dropped"));
    } else if (engine.host.service().usesStore()) {
      Frozen.of(engine, partition, contents, frozen -> unlessClosed(frozen, then, failed), failed);
    } else {
      Contents saved = contents;
      if (held == null) {
        held = new ArrayDeque<>(0);
      }
      lent = true;
      engine.queue.drain();
      Frozen.of(
          engine,
          partition,
          saved,
          frozen -> onReturned(() -> then.accept(frozen), failed),
          failure -> onReturned(() -> failed.accept(failure), failed));
    }
  }

  private void unlessClosed(Frozen frozen, Consumer<Frozen> then, Consumer<IOException> failed) {
    if (closed) {
      frozen.release().run();
      failed.accept(new IOException("the state was dropped"));
    } else {
      then.accept(frozen);
    }
  }

  private void onReturned(Runnable next, Consumer<IOException> failed) {
    lent = false;
    if (closed) {
      failed.accept(new IOException("the state was dropped"));
    } else {
      next.run();
      resume();
    }
  }

  /** Runs the work that was held, unless some of it makes the state busy again. */
  private void resume() {
    while (held != null && (closed || !lent)) {
      Runnable next = held.poll();
      if (next != null) {
        next.run();
      } else {
        held = null;
        onReady();
      }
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
            engine.loads.release();
            if (!closed) {
              contents = loaded.keptIn(engine.slabs);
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
        };
    new CheckpointLoad(engine.host, engine.files.packs, engine.files.current(partition), outcome)
        .start();
  }
}
