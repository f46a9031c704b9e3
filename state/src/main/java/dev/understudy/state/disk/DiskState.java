package dev.understudy.state.disk;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.state.DiskStore;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.PartitionState.Answers;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.engine.WorkQueue;
import dev.understudy.state.machine.Machine;
import dev.understudy.state.machine.Position;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The loop's side of one partition's state in the disk store. All work goes to the worker. */
final class DiskState implements LiveState, WorkQueue.Waiter {
  private static final byte[] NOTHING = {};

  private final DiskEngine engine;
  private final int partition;
  private final StoredPartition stored;
  private long appliedIndex;
  private Position durable;
  private boolean closed;

  DiskState(DiskEngine engine, int area, Position position) {
    this.engine = engine;
    partition = Keys.partitionOf(area);
    stored = new StoredPartition(this, area, position, engine);
    appliedIndex = position.index();
    durable = position;
  }

  int area() {
    return stored.area;
  }

  @Override
  public long appliedIndex() {
    return appliedIndex;
  }

  @Override
  public boolean isBusy() {
    return engine.queue.isFull(this);
  }

  @Override
  public boolean isBehind() {
    return engine.queue.isLong(this);
  }

  @Override
  public void apply(Entries run, long lastIndex, Answers answers) {
    Decoder in = run.at(appliedIndex + 1);
    while (appliedIndex < lastIndex) {
      engine.queue.add(new Call(Entry.view(in), NOTHING, answers.of(++appliedIndex)));
    }
  }

  @Override
  public void read(byte[] command, Answer answer) {
    engine.queue.add(new Call(null, command, answer));
  }

  @Override
  public void checkpoint() {
    if (appliedIndex == durable.index()) {
      onDurable(durable);
    } else {
      engine.queue.add(() -> engine.writeBack.writeBack(stored), unused -> engine.flusher.flush());
    }
  }

  @Override
  public void export(Consumer<Snapshots.@Nullable Export> then) {
    DiskExport.open(engine, this, stored, then);
  }

  @Override
  public void close() {
    closed = true;
    engine.queue.add(() -> engine.writeBack.forget(stored));
  }

  void onDurable(Position position) {
    if (!closed) {
      durable = position;
      engine.host.events().onDurable(partition, position, 0);
    }
  }

  @Override
  public void onReady() {
    if (!closed) {
      engine.host.events().onReady(partition);
    }
  }

  void onDamaged(String reason) {
    if (!closed) {
      engine.host.events().onDamaged(partition, reason);
    }
  }

  /** A write, or else a read. */
  final class Call implements WorkQueue.Task {
    private final @Nullable Entry entry;
    private final byte[] command;
    private final @Nullable Answer answer;
    private @Nullable Status status;
    private byte[] result = NOTHING;
    private @Nullable String damage;

    Call(@Nullable Entry entry, byte[] command, @Nullable Answer answer) {
      this.entry = entry;
      this.command = command;
      this.answer = answer;
    }

    /** Fetches what it will read. Runs on the worker, shortly before {@link #run}. */
    void announce() {
      Write write = entry == null ? null : entry.write();
      if (write == null) {
        engine.lookAhead.fetch(stored, command, 0, command.length, true);
      } else {
        engine.lookAhead.fetch(stored, write.bytes(), write.offset(), write.length(), false);
      }
    }

    @Override
    public void run() {
      try {
        if (stored.damage == null) {
          call(stored.machine());
        }
      } catch (DiskStore.Failure failure) {
        if (!failure.isDamage()) {
          // The write is half applied, but what is stored is sound. A restart replays the log.
          throw failure;
        }
        stored.damage = "a read of the disk store failed: " + failure.getMessage();
        engine.writeBack.forget(stored);
      }
      damage = stored.damage;
    }

    private void call(Machine machine) {
      Write write = entry == null ? null : entry.write();
      if (write != null && write.length() > 0) {
        engine.lookAhead.onCall(write.bytes()[write.offset()]);
      } else if (command.length > 0) {
        engine.lookAhead.onCall(command[0]);
      }
      int readsBefore = stored.storeReads();
      result = entry == null ? machine.read(command) : machine.apply(entry);
      stored.requireReadsSucceeded();
      status = entry == null ? Status.OK : machine.status();
      engine.writeBack.onCalled(stored);
      if (entry != null) {
        engine.writeBack.onApplied(stored, entry.weightBytes(), stored.storeReads() - readsBefore);
      }
    }

    @Override
    public void finish() {
      if (damage != null) {
        onDamaged(damage);
      }
      if (status == null || closed) {
        if (answer != null) {
          answer.accept(entry == null ? Status.NOT_PRIMARY : Status.UNCERTAIN, NOTHING);
        }
        return;
      }
      if (entry != null) {
        engine.host.observer().onApplied(partition, entry, status, result);
      }
      if (answer != null) {
        answer.accept(status, result);
      }
    }

    @Override
    public int weightBytes() {
      return 256 + (entry == null ? command.length : entry.weightBytes());
    }
  }
}
