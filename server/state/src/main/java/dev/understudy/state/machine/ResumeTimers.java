package dev.understudy.state.machine;

import dev.understudy.service.Setbacks;
import dev.understudy.service.SystemRows;

/** An operator ends the pause in which a restore has left a partition's due work. */
public record ResumeTimers() implements SystemCommand {
  /** The result is empty unless there was a pause. */
  public byte[] runOn(SystemRows store) {
    if (!Setbacks.isPaused(store)) {
      return new byte[0];
    }
    store.system(Setbacks.group()).delete(Setbacks.pauseKey());
    return new byte[] {1};
  }
}
