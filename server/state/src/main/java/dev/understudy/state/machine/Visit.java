package dev.understudy.state.machine;

import dev.understudy.api.ServiceException;
import dev.understudy.service.call.CallPeek;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.rows.SystemRows;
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
    return pass(store, null);
  }

  /** What the call threw, or null if it returned. */
  public static @Nullable String failureIn(byte[] result) {
    ServiceException thrown = CallPeek.thrownIn(result);
    return thrown == null ? null : String.valueOf(thrown.getMessage());
  }

  /** Returns whether it is the next key, which it no longer is afterwards. */
  public boolean pass(SystemRows rows, @Nullable String failure) {
    JobProgress before = JobProgress.in(rows, job).asOf(run);
    boolean isNext =
        before.run() == run
            && !before.hasEnded()
            && !before.hasPassed(key)
            && (previous == null || before.hasPassed(previous));
    if (isNext) {
      long failed = before.failed();
      if (failure != null) {
        ListJobFailures.keep(rows, job, run, new ListJobFailures.Failed(failed++, key, failure));
      }
      new JobProgress(run, key, failed).saveIn(rows, job);
    }
    return isNext;
  }
}
