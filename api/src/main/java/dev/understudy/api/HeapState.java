package dev.understudy.api;

/**
 * Implemented by a service that keeps its state in ordinary objects. The framework encodes the
 * state for checkpoints and copies.
 *
 * @param <S> any type that a method could return
 */
public interface HeapState<S> {
  /**
   * All of the state. It is encoded before the next call, so it need not be a copy.
   *
   * <p>Replicas call it at different moments, so a call must not change what a later one returns.
   */
  S save();

  /**
   * Gives a new instance what {@link #save} returned. Its collections are mutable and its own.
   * Spare instances may be loaded as a check, also with lists in another order, so it must change
   * nothing but its instance.
   */
  void load(S state);
}
