package dev.understudy.state.machine;

import dev.understudy.api.Rows;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.SystemGroups;
import dev.understudy.service.SystemRows;
import org.jspecify.annotations.Nullable;

/**
 * How far a job over all keys has come in one partition. The row stays when the job ends, so that a
 * call which was delayed on its way does not run again.
 *
 * @param run counts the times that the same job was begun
 * @param lastKey null before the first. Keys are visited in their natural order.
 * @param failed how many of the run's calls have thrown or were dropped
 * @param hasEnded partition 0 says so for all, and last. Another does if it had failures to forget.
 */
public record JobProgress(long run, @Nullable String lastKey, long failed, boolean hasEnded) {
  public static final Codec<JobProgress> CODEC = Records.growing(JobProgress.class);
  static final byte[] GROUP = SystemGroups.ofPartition(SystemGroups.Space.JOBS);

  static JobProgress in(SystemRows rows, long job) {
    byte[] value = rows.system(GROUP).get(Rows.key(job));
    return value == null ? new JobProgress(0, null, 0, false) : CODEC.fromBytes(value);
  }

  void saveIn(SystemRows rows, long job) {
    rows.system(GROUP).put(Rows.key(job), CODEC.toBytes(this));
  }

  /** As that run finds it. */
  public JobProgress asOf(long laterRun) {
    return laterRun > run ? new JobProgress(laterRun, null, 0, false) : this;
  }

  public boolean hasPassed(String key) {
    return lastKey != null && key.compareTo(lastKey) <= 0;
  }
}
