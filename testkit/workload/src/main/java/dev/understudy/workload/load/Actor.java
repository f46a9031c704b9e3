package dev.understudy.workload.load;

import dev.understudy.api.Cursor;
import dev.understudy.workload.scenario.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * What one piece of an {@link Application} works with, on the thread that it is given to. A
 * client's actors take turns, so a seed replays as long as they wait for nothing but this.
 *
 * <p>An actor dies where it waits if its client is killed, or if its call gets no answer. That call
 * may still take effect. An {@link Error} then unwinds its stack, and no further call is sent.
 *
 * @param <S> the service's interface
 */
public interface Actor<S> {
  /**
   * The service. A call returns once it is answered, and is recorded and checked like any other.
   */
  S service();

  /** The same for any service of the deployment. */
  <T> T service(Class<T> type);

  /** The key of the user that acts. */
  String key();

  /** The key of any user, drawn as the acting ones are. It may be this user's. */
  String anyKey();

  /** The keys of all users, the busiest first. */
  List<String> keys();

  /** Which of the application's {@linkplain Application#mix kinds of action} this is. */
  String operation();

  /** The only source of randomness that keeps a run replayable. */
  RandomGenerator random();

  /** Text with a length within {@code body_bytes}. */
  String body();

  /** The scenario's {@code [workload]} table. */
  Traffic traffic();

  /**
   * Waits for a key's events behind a cursor, and gives a consumer those that have come.
   *
   * @return the cursor behind them
   * @throws IllegalStateException if the cursor is too old or lost
   */
  <E> Cursor awaitEvents(String key, Cursor after, Class<E> type, Consumer<E> consumer);

  /** Waits, which in the emulator takes no real time. */
  void sleep(Duration time);
}
