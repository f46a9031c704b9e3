package dev.understudy.state;

import dev.understudy.state.heap.Note;
import dev.understudy.state.heap.Stop;
import org.jspecify.annotations.Nullable;

/** A state that runs logged calls itself, as a heap service's does, and so may have to stop. */
public interface Rerun {
  /**
   * Why the state cannot go on, or null if it can. A stopped state still takes entries, but only to
   * look for a {@link Note.Resumption}. {@link NodeState.Listener#onReady} tells of a change.
   */
  @Nullable Stop stop();

  /** Whether it has failed at an entry whose outcome nobody has seen, which a primary will skip. */
  default boolean awaitsSkip() {
    return false;
  }

  /** Runs an entry again at which it has failed, if that is due. Returns whether it does. */
  default boolean tryAgain() {
    return false;
  }

  /** The last entry that has been dealt with, be it by passing over it. */
  long finishedIndex();

  /** Tells those who wait for entries behind the stop that it will not end soon. */
  void releaseWaiting();
}
