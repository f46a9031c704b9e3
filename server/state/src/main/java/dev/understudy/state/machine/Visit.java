package dev.understudy.state.machine;

import dev.understudy.service.KeyedStore;
import dev.understudy.service.SystemRows;
import org.jspecify.annotations.Nullable;

/**
 * Runs a job's call for one key, if that key is the next. Otherwise its result is empty.
 *
 * @param previous the key before it, or null if all earlier ones are known to be passed
 */
public record Visit(long job, long run, @Nullable String previous, String key, byte[] call)
    implements SystemCommand {
  @Override
  public boolean claim(KeyedStore store) {
    return pass(store, 0);
  }

  /** Returns whether it is the next key, which it no longer is afterwards. */
  public boolean pass(SystemRows rows, int failures) {
    JobProgress before = JobProgress.in(rows, job).asOf(run);
    boolean isNext =
        before.run() == run
            && !before.hasEnded()
            && !before.hasPassed(key)
            && (previous == null || before.hasPassed(previous));
    if (isNext) {
      new JobProgress(run, key, before.failed() + failures, false).saveIn(rows, job);
    }
    return isNext;
  }
}
