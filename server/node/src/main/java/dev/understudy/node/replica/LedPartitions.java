package dev.understudy.node.replica;

import dev.understudy.node.replica.protocol.PrimaryPartitions;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A primary's partitions, as calls and the node's own work reach them. */
public sealed interface LedPartitions extends PrimaryPartitions permits LonePartition, LedStream {
  /** Brings a partition into use. It is null if it is none of them. */
  @Nullable LedPartition get(int partition);

  /** Does that to those in use. The others will be looked at, and find the work by themselves. */
  void onNewWork(Consumer<LedPartition> action);

  /** As {@link Writes#trySetIdWindow}, for all of them, though perhaps not at once. */
  int trySetIdWindow(int millis);

  /** Adds those that are not in use, and are known to have nothing to do now. */
  default void addResting(BitSet partitions) {}
}
