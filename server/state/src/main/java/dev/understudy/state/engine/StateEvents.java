package dev.understudy.state.engine;

import dev.understudy.state.Stop;
import dev.understudy.state.machine.Position;
import org.jspecify.annotations.Nullable;

/** What an attached state tells its owner: the node, or the state of its partition's stream. */
public interface StateEvents {
  void onReady(int partition);

  /**
   * The state is durable at a position.
   *
   * @param costBytes what the next checkpoint will write at least
   */
  void onDurable(int partition, Position position, long costBytes);

  /** The state is of no more use. */
  void onDamaged(int partition, String reason);

  /** Some rows are out of use, or with null none is any more. The state goes on with the rest. */
  default void onHealth(int partition, @Nullable Stop stop) {
    if (stop != null && stop.lasts()) {
      onDamaged(partition, stop.reason());
    }
  }

  /** Its work waits for a place that cannot be read. */
  default void onPaused(int partition) {}

  /**
   * The store's next list will have other runs of it.
   *
   * @param hasAdvanced whether they hold later entries, and are not merely merged
   */
  default void onListed(long addedBytes, boolean hasAdvanced) {}
}
