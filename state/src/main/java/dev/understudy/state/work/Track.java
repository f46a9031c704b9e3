package dev.understudy.state.work;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The order of one partition's tasks. It belongs to the worker. */
public final class Track {
  /** The tasks behind a call that runs aside, or null if none does. */
  @Nullable List<WorkQueue.Task> parked;

  /**
   * Whether a call has the partition's state on a thread of its own, so that no other may touch it.
   */
  public boolean isAside() {
    return parked != null;
  }
}
