package dev.understudy.api;

/**
 * Tells those who watch a key what has happened to it. An event belongs to the key of the write
 * that emits it, and is saved together with that write's other changes. Nobody sees it before.
 *
 * <p>Events are kept for a day, unless the constructor's parameter is marked {@link KeepFor}.
 *
 * @param <E> any type that a {@link Codec} can store. A service has one.
 */
public interface Events<E> {
  /** Adds an event to those of the running write's key. Encoded, it may take 256 KiB. */
  void emit(E event);
}
