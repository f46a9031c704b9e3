package dev.understudy.api;

import java.time.Instant;
import java.util.function.Consumer;

/**
 * Has the service call itself later. A timer belongs to the key of the write that sets it, and is
 * set or cancelled together with that write's other changes.
 *
 * <p>It fires once, as a write to its key, whatever fails meanwhile. It may be late, but the {@code
 * Clock} of that write is never before its time.
 *
 * @param <S> the service's interface
 */
public interface Timers<S> {
  /**
   * Sets a timer, in place of any that the key has under that name.
   *
   * @param call runs at once, on a stand-in that only notes the arguments. It must call one write
   *     method, with the key of the running call.
   */
  void set(String name, Instant at, Consumer<S> call);

  /** Removes the key's timer of that name, if it has one. */
  void cancel(String name);
}
