package dev.understudy.state.machine;

import dev.understudy.service.rows.SystemRows;

/**
 * Notes in partition 0 that a run of a job has begun, which comes before any of its calls, or in
 * each partition that it is over.
 */
public record MarkJob(long job, long run, boolean ends) implements SystemCommand {
  public byte[] runOn(SystemRows rows) {
    JobProgress before = JobProgress.in(rows, job).asOf(run);
    if (before.run() == run) {
      new JobProgress(run, before.lastKey(), before.failed(), ends || before.hasEnded(), true)
          .saveIn(rows, job);
      if (ends) {
        ListJobFailures.forget(rows, job, run);
      }
    }
    return new byte[0];
  }
}
