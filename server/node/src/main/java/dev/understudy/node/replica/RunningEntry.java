package dev.understudy.node.replica;

import dev.understudy.protocol.Entry;
import dev.understudy.state.Growth;
import dev.understudy.state.PartitionState;

/** Takes an entry back from the state, where it may give up its index to wait for the disk. */
abstract class RunningEntry implements PartitionState.Completed, PartitionState.Movable {
  final Writes writes;

  RunningEntry(Writes writes) {
    this.writes = writes;
  }

  @Override
  public final Growth growth() {
    return writes.growth();
  }

  @Override
  public final PartitionState.Movable movable() {
    return this;
  }

  @Override
  public final void acceptStandIn(Entry standIn) {
    writes.onCompleted(standIn);
  }
}
