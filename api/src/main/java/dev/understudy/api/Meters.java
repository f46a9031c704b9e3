package dev.understudy.api;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * A service's own counters and timers, which appear in its node's {@code /metrics}. A service asks
 * for this in its constructor, and may use it in any method.
 *
 * <p>Nothing can be read back, so no call can depend on them. A run that is dropped, or begun again
 * once its rows have been read from the disk, records nothing. A write that a failover makes run
 * again is recorded by both nodes.
 *
 * <p>A name has 1 to 100 characters, or the method throws {@link IllegalArgumentException}. A node
 * keeps 200 names of each kind, and adds the rest up under {@code (other)}. So put no key in one.
 */
public interface Meters {
  /**
   * Adds to a counter.
   *
   * @throws IllegalArgumentException if the amount is negative
   */
  void count(String name, long amount);

  /** Adds 1 to a counter. */
  default void count(String name) {
    count(name, 1);
  }

  /** Adds a time that the service knows, such as a message's age. A negative one counts as 0. */
  void record(String name, Duration time);

  /** Does the work, and records how long it took on the node's own clock. */
  <T> T time(String name, Supplier<T> work);
}
