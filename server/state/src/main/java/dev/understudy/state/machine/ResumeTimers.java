package dev.understudy.state.machine;

import dev.understudy.service.rows.OverdueCounts;
import dev.understudy.service.rows.SystemRows;

/**
 * An operator ends the pause in which a restore or a forced switch has left a partition's due work.
 */
public record ResumeTimers() implements SystemCommand {
  /** The result is empty unless there was a pause. */
  public byte[] runOn(SystemRows store) {
    if (!OverdueCounts.isPaused(store)) {
      return new byte[0];
    }
    store.system(OverdueCounts.group()).delete(OverdueCounts.pauseKey());
    return new byte[] {1};
  }
}
