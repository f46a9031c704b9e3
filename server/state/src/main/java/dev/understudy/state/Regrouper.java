package dev.understudy.state;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.report.Remnant;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes the states of partitions from one number to another. What a stream or a lone partition
 * still holds after it has ended is a <em>remnant</em>. That stays until the partitions' new stream
 * takes it over, gets a state of its own, or is removed. See journal/regrouping.md.
 */
public interface Regrouper {
  /** That of a store which holds no streams. */
  Regrouper NONE = new Regrouper() {};

  /** It takes no more entries and no copy. */
  default void end(int number) {}

  /**
   * Gives a stream its state and the base of its log, if what is here leads exactly to each
   * parent's end, or if a recovery has begun it from whatever is here. The stream must be the
   * owner.
   */
  default void inherit(Config child) {}

  /** The numbers under which there are remnants of the partitions of that owner. */
  default List<Integer> remnantsOf(int number) {
    return List.of();
  }

  /** What a recovery of that owner could take from them. */
  default @Nullable Remnant remnantOf(int number) {
    return null;
  }

  /** Whether a state under that number could be inherited. */
  default boolean mayEnd(int number) {
    return false;
  }

  /** The logs that any state needs, of those that have ended. */
  default IntPredicate neededLogs() {
    return number -> false;
  }

  /** Forgets a number that has ended, and whose log no state needs. */
  default void forget(int number) {}

  /** The partitions that the states of streams hold. */
  default Stream<PartitionRanges> held() {
    return Stream.empty();
  }

  default long storedBytes(int number) {
    return 0;
  }

  /** Those of that number's partitions which have no sound state here. */
  default List<Integer> lostPartitions(int number) {
    return List.of();
  }
}
