package dev.understudy.raft;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import java.util.List;

/**
 * One frame of the log file. Each repeats all of the small state, so the last one alone gives it.
 *
 * @param witnessed the other managers' marks
 * @param previousIndex the entries replace whatever followed this index
 * @param continued whether the file was renamed into place with more frames after this one
 */
record LogBatch(
    Promises promises,
    long sequence,
    List<DiskMark> witnessed,
    long commitIndex,
    long previousIndex,
    long previousTerm,
    List<LogEntry> entries,
    boolean continued,
    LogOrigin lineage) {
  static final Codec<LogBatch> CODEC = Records.codec(LogBatch.class);
}
