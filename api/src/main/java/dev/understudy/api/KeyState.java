package dev.understudy.api;

/**
 * Implemented by a service that keeps each {@link Key}'s state in ordinary objects. There is one
 * instance for each key, which is loaded when it is needed. After each write the framework saves
 * it, and goes on with a new instance that has loaded what was saved.
 *
 * <p>A key's state may take 1 MiB when encoded. For more than a few kilobytes, a {@link Store} is
 * faster.
 *
 * @param <T> any type that a method could return. If that is optional and a new instance saves
 *     nothing, a key that saves nothing takes no room.
 */
public interface KeyState<T> {
  /** All of the key's state. It need not be a copy, and must leave the state as it is. */
  T save();

  /**
   * Gives a new instance what {@link #save} returned. Its collections are mutable and its own. A
   * write is dropped unless this instance then saves exactly that state. So take the time in a
   * write and not in {@code save}, and save a hash table as a {@code Set} or {@code Map}.
   */
  void load(T state);
}
