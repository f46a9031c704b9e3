package dev.understudy.state.machine;

import dev.understudy.service.rows.SystemRows;

/** Reads a {@link JobProgress}. */
public record ReadJob(long job) implements SystemCommand {
  public byte[] runOn(SystemRows rows) {
    return JobProgress.CODEC.toBytes(JobProgress.in(rows, job));
  }
}
