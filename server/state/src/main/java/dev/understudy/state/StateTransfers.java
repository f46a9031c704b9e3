package dev.understudy.state;

import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.streams.PartitionRepair;
import dev.understudy.state.streams.StreamEngine;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives a node's copies the states to send, and takes those that they receive. */
final class StateTransfers implements Snapshots {
  private final NodeStates node;

  StateTransfers(NodeStates node) {
    this.node = node;
  }

  @Override
  public void export(int partition, long minIndex, Consumer<@Nullable Export> then) {
    PartitionHandle handle = holderOf(partition);
    if (handle == null) {
      then.accept(null);
    } else if (handle.partition == partition) {
      handle.export(minIndex, then);
    } else {
      new StreamPartition(handle, partition).export(minIndex, then);
    }
  }

  @Override
  public @Nullable Forgone forgone(int partition) {
    return node.partition(partition).forgone();
  }

  @Override
  public void exportAsItIs(
      int partition, long minIndex, Forgone forgone, Consumer<@Nullable Export> then) {
    PartitionHandle handle = holderOf(partition);
    if (handle != null && handle.partition == partition && handle.mayExport(minIndex)) {
      handle.live().exportAsItIs(forgone, then);
    } else {
      export(partition, minIndex, then);
    }
  }

  /** A backup, and a mending of rows, name a partition although it is in a stream. */
  private @Nullable PartitionHandle holderOf(int number) {
    return node.partitions.get(
        node.engine instanceof StreamEngine streams ? streams.numberOf(number) : number);
  }

  @Override
  public void exportPart(
      int partition, long minIndex, byte[] part, Consumer<@Nullable Export> then) {
    PartitionHandle handle = holderOf(partition);
    if (handle == null) {
      then.accept(null);
    } else {
      handle.exportPart(partition, minIndex, part, then);
    }
  }

  @Override
  public boolean hasRoomForCopy(int partition, long bytes, long allBytes) {
    return node.space.hasRoomToCopy(bytes, allBytes)
        || (bytes < node.partition(partition).storedBytes()
            && node.space.hasRoomToShrink(allBytes));
  }

  @Override
  public boolean hasRoomToGoOn(int partition, long bytes, long excessBytes) {
    return node.space.hasRoomToLearn(0)
        || (bytes < node.partition(partition).storedBytes()
            && node.space.hasRoomToShrink(excessBytes));
  }

  @Override
  public boolean hasRoomToSpare(long allBytes) {
    return node.space.hasRoomToSpare(allBytes);
  }

  @Override
  public void reserve(long allBytes) {
    node.engine.reserve(allBytes);
  }

  @Override
  public void onImported(long bytes) {
    node.space.onImported(bytes);
  }

  @Override
  public byte @Nullable [] wantedPart(int partition) {
    PartitionRepair repair = node.partition(partition).partitionRepair();
    return repair == null ? null : repair.wantedPart();
  }

  @Override
  public @Nullable Held held(int partition) {
    return node.partition(partition).differences().held();
  }

  @Override
  public boolean keepsChangesFor(int partition, long minIndex, Held held) {
    PartitionHandle handle = node.partitions.get(partition);
    return handle != null && handle.differences().areKeptFor(minIndex, held);
  }

  @Override
  public void exportDifference(
      int partition, long minIndex, Held held, Consumer<@Nullable Export> then) {
    node.partition(partition).differences().export(minIndex, held, then);
  }

  @Override
  public @Nullable Import startDifference(int partition, long index, long term, long baseIndex) {
    return node.partition(partition)
        .differences()
        .startImport(new Position(index, term), baseIndex);
  }

  @Override
  public Import startImport(int partition, long index, long term) {
    Position position = new Position(index, term);
    PartitionRepair repair = node.partition(partition).partitionRepair();
    node.evictFor(partition);
    return repair != null
        ? repair.startImport(position)
        : node.engine.startImport(
            partition, position, built -> node.partition(partition).install(built, position));
  }
}
