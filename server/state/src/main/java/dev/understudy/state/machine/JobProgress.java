package dev.understudy.state.machine;

import dev.understudy.api.Rows;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemRows;
import org.jspecify.annotations.Nullable;

/**
 * How far a job over all keys has come in one partition. The row stays when the job ends, so that a
 * call which was delayed on its way does not run again.
 *
 * @param run counts the times that the same job was begun
 * @param lastKey null before the first. Keys are visited in their natural order.
 * @param failed how many of the run's calls have thrown or were dropped
 * @param isEndOwn false where an earlier release has noted the end, in partition 0 for all
 */
public record JobProgress(
    long run, @Nullable String lastKey, long failed, boolean hasEnded, boolean isEndOwn) {
  public static final Codec<JobProgress> CODEC = Records.growing(JobProgress.class);
  static final byte[] GROUP = SystemGroups.ofPartition(SystemGroups.Space.JOBS);

  /** One that has not ended. */
  JobProgress(long run, @Nullable String lastKey, long failed) {
    this(run, lastKey, failed, false, true);
  }

  static JobProgress in(SystemRows rows, long job) {
    byte[] value = rows.system(GROUP).get(Rows.key(job));
    return value == null ? new JobProgress(0, null, 0) : CODEC.fromBytes(value);
  }

  void saveIn(SystemRows rows, long job) {
    rows.system(GROUP).put(Rows.key(job), CODEC.toBytes(this));
  }

  /** As that run finds it. */
  public JobProgress asOf(long laterRun) {
    return laterRun > run ? new JobProgress(laterRun, null, 0) : this;
  }

  public boolean hasPassed(String key) {
    return lastKey != null && key.compareTo(lastKey) <= 0;
  }
}
