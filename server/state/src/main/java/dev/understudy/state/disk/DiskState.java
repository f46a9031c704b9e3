package dev.understudy.state.disk;

import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.PartitionState.Completed;
import dev.understudy.state.calls.StoreCalls;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The loop's side of one partition's state in the disk store. All work goes to the worker. */
final class DiskState implements LiveState {

  private final DiskEngine engine;
  private final int partition;
  private final StoredPartition stored;
  private final StoreCalls calls;
  private final Runnable onReady = this::onReady;
  private long appliedIndex;
  private Position durable;

  DiskState(DiskEngine engine, int area, Position position) {
    this.engine = engine;
    partition = Keys.partitionOf(area);
    stored = new StoredPartition(this, area, position, engine);
    calls = new StoreCalls(engine.callHost, partition, stored.track, stored);
    appliedIndex = position.index();
    durable = position;
  }

  /** For the worker only. */
  StoredPartition stored() {
    return stored;
  }

  /** Tells of damage that the worker has found outside any call. */
  void reportAnyDamage() {
    engine.queue.add(
        stored.track,
        () -> Optional.ofNullable(stored.damage()),
        found -> found.ifPresent(this::onDamaged));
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
    return engine.busy.holdsBack(onReady);
  }

  @Override
  public boolean isBehind() {
    return engine.behind.holdsBack(onReady);
  }

  @Override
  public long queueNanos() {
    return engine.queue.lastingNanos();
  }

  @Override
  public long ownQueueNanos() {
    return engine.queue.backlogNanos(calls.track);
  }

  @Override
  public void apply(Entry entry, @Nullable Answer answer) {
    appliedIndex = entry.index();
    calls.apply(entry, answer);
  }

  @Override
  public void apply(Entries run) {
    appliedIndex = run.lastIndex();
    calls.apply(run);
  }

  @Override
  public boolean canRunAfter(long index) {
    return appliedIndex >= index;
  }

  @Override
  public void run(Entry draft, Completed then) {
    calls.run(draft, then);
  }

  @Override
  public void endTerm() {
    calls.endTerm();
  }

  @Override
  public void read(byte[] command, Answer answer) {
    calls.read(command, answer);
  }

  @Override
  public void checkpoint() {
    if (appliedIndex == durable.index()) {
      onDurable(durable);
    } else {
      engine.queue.add(
          stored.track, () -> engine.writeBack.writeBack(stored), unused -> engine.flusher.flushSoon());
    }
  }

  @Override
  public void export(Consumer<Snapshots.@Nullable Export> then) {
    DiskExport.open(engine, this, stored, then);
  }

  @Override
  public void close() {
    calls.close();
    engine.queue.add(stored.track, stored::close);
  }

  /** Any thread may ask. */
  boolean isClosed() {
    return calls.isClosed();
  }

  void onDurable(Position position) {
    if (!isClosed()) {
      durable = position;
      engine.host.events().onDurable(partition, position, 0);
    }
  }

  private void onReady() {
    if (!isClosed()) {
      engine.host.events().onReady(partition);
    }
  }

  void onDamaged(String reason) {
    if (!isClosed()) {
      engine.host.events().onDamaged(partition, reason);
    }
  }
}
