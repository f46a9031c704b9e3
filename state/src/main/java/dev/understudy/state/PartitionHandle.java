package dev.understudy.state;

import dev.understudy.env.Address;
import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Entry;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A partition's state across its lives: it exists, is dropped, and comes back by a copy. */
final class PartitionHandle implements PartitionState {
  private final NodeStates node;
  private final int partition;

  /** Where the state is durable, or null if it does not exist. */
  private @Nullable Position durable;

  /** Null until the state is first used. */
  private @Nullable LiveState live;

  PartitionHandle(NodeStates node, int partition, @Nullable Position durable) {
    this.node = node;
    this.partition = partition;
    this.durable = durable;
  }

  @Override
  public boolean exists() {
    return durable != null;
  }

  @Override
  public long appliedIndex() {
    return live != null ? live.appliedIndex() : durable != null ? durable.index() : 0;
  }

  @Override
  public boolean isBusy() {
    return durable != null && live().isBusy();
  }

  @Override
  public boolean isBehind() {
    return durable != null && live().isBehind();
  }

  @Override
  public void apply(Entry entry, @Nullable Answer answer) {
    live().apply(entry, answer);
  }

  @Override
  public void read(byte[] command, Answer answer) {
    live().read(command, answer);
  }

  @Override
  public void checkpoint() {
    if (live != null) {
      live.checkpoint();
    } else if (durable != null) {
      onDurable(durable, 0);
    }
  }

  @Override
  public void copy(long minIndex, Supplier<List<Address>> sources, boolean urgent) {
    drop();

    node.copies.receive(partition, minIndex, sources, urgent, () -> node.onReady(partition));
  }

  @Override
  public void discard() {
    node.copies.cancel(partition);
    drop();
  }

  /** Ends the state, and makes the log keep every entry that the next one may need. */
  void drop() {
    node.log.partition(partition).checkpointed(0);
    end();
  }

  /** Ends the state, if it exists. */
  void end() {
    LiveState ended = live;
    if (durable != null) {
      durable = null;
      live = null;
      if (ended != null) {
        ended.close();
      }
      node.engine.erase(partition);
    }
  }

  void export(long minIndex, Consumer<Snapshots.@Nullable Export> then) {
    if (durable != null && appliedIndex() >= minIndex) {
      live().export(then);
    } else {
      then.accept(null);
    }
  }

  void install(LiveState copied, Position position) {
    live = copied;
    durable = position;
    copied.checkpoint();
  }

  void onDurable(Position position, long costBytes) {
    durable = position;
    PartitionLog log = node.log.partition(partition);
    if (costBytes > 0) {
      log.checkpointCost(costBytes);
    }
    // A copy may be ahead of the log, which asks again when it wants to drop entries.
    if (position.isIn(log)) {

      log.checkpointed(position.index());
    }
  }

  private LiveState live() {
    if (live == null) {
      if (durable == null) {
        throw new IllegalStateException("partition " + partition + " has no state here");
      }
      live = node.engine.attach(partition, durable);
    }
    return live;
  }
}
