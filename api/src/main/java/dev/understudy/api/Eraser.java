package dev.understudy.api;

/**
 * Erases a key. A {@link Store} is one, and a {@link KeyState} may ask for one in its constructor.
 */
public interface Eraser {
  /**
   * Removes all that the running write's key owns: its rows, saved state, timers and events, and
   * the messages that wait at it since they have failed or were put off. From then on a write to
   * that key is dropped if it was made before this one. So that clocks can tell, this write's
   * caller gets its answer 2 s late, and others' writes that are made meanwhile may be dropped too.
   *
   * <p>Messages that the key has sent are still delivered. Rows, timers and events that this write
   * adds afterwards stay, but the fields of a {@link KeyState} are not saved.
   *
   * @throws IllegalStateException if the partition has groups of {@link Store#rows} and the class
   *     is not marked {@link GroupsAreKeys}. Nothing is erased then.
   */
  void eraseKey();
}
