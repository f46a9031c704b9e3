package dev.understudy.api;

/**
 * Implemented by a service that keeps its state in ordinary objects. There is one instance for each
 * partition. After each write, or several that waited together, the framework saves the whole
 * state, and goes on with a new instance that has loaded it.
 *
 * <p>So a write costs more the larger the partition is. {@link KeyState} is faster, unless keys
 * must share something.
 *
 * @param <S> any type that a method could return
 */
public interface HeapState<S> {
  /**
   * All of the state. It is encoded before the next call, so it need not be a copy.
   *
   * <p>A call must not change what a later one returns.
   */
  S save();

  /**
   * Gives a new instance what {@link #save} returned. Its collections are mutable and its own. A
   * write is dropped unless this instance then saves exactly that state. So take the time in a
   * write and not in {@code save}, and save a hash table as a {@code Set} or {@code Map}.
   */
  void load(S state);
}
