package dev.understudy.state.machine;

import dev.understudy.service.SystemRows;

/**
 * Notes in partition 0 that a run of a job is over, so that the next begins with the first keys.
 */
public record EndJob(long job, long run) implements SystemCommand {
  public byte[] runOn(SystemRows rows) {
    JobProgress before = JobProgress.in(rows, job).asOf(run);
    if (before.run() == run) {
      new JobProgress(run, before.lastKey(), before.failed(), true).saveIn(rows, job);
    }
    return new byte[0];
  }
}
