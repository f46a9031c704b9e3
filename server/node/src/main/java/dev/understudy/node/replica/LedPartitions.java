package dev.understudy.node.replica;

import dev.understudy.node.replica.protocol.PrimaryPartitions;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A primary's partitions, as calls and the node's own work reach them. */
sealed interface LedPartitions extends PrimaryPartitions permits LonePartition, LedStream {
  /** Null if it is none of them. */
  @Nullable LedPartition get(int partition);

  /** The state can take more work. {@link #onApplied} follows. */
  default void onReady() {}

  /** It brings the idle ones into use too. */
  void forEach(Consumer<LedPartition> action);
}
