package dev.understudy.raft;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The valid frames at the start of a log file.
 *
 * @param damaged whether something that was synced is missing. Only the last write can be torn, so
 *     a valid frame after an invalid one proves it.
 */
record LogFileContents(List<LogBatch> batches, boolean damaged) {
  static final LogFileContents ABSENT = new LogFileContents(List.of(), false);

  static LogFileContents parse(byte[] bytes) {
    List<LogBatch> batches = new ArrayList<>();
    int offset = 0;
    for (Frame.Found<LogBatch> found = at(bytes, 0); found != null; found = at(bytes, offset)) {
      batches.add(found.value());
      offset += found.length();
    }
    boolean damaged = batches.isEmpty() || batches.get(batches.size() - 1).continued();
    while (!damaged && ++offset < bytes.length) {
      damaged = at(bytes, offset) != null;
    }
    return new LogFileContents(batches, damaged);
  }

  @Nullable LogBatch last() {
    return batches.isEmpty() ? null : batches.get(batches.size() - 1);
  }

  /** The index of the snapshot that the entries follow. */
  long baseIndex() {
    return batches.isEmpty() ? 0 : batches.get(0).previousIndex();
  }

  /** The log that goes on from a snapshot, which may be newer than this file. */
  RaftLog logAfter(RaftSnapshot snapshot) {
    RaftLog log = new RaftLog();
    log.restartAt(snapshot);
    if (batches.isEmpty() || baseIndex() > snapshot.index()) {
      return log;
    }
    List<LogEntry> entries = new ArrayList<>();
    long commitIndex = 0;
    for (LogBatch batch : batches) {
      entries.subList((int) (batch.previousIndex() - baseIndex()), entries.size()).clear();
      entries.addAll(batch.entries());
      commitIndex = batch.commitIndex();
    }
    long covered = snapshot.index() - baseIndex();
    if (covered == 0
        || (covered <= entries.size()
            && entries.get((int) covered - 1).term() == snapshot.term())) {
      entries.subList((int) covered, entries.size()).forEach(log::append);
      log.commitThrough(commitIndex);
    }
    return log;
  }

  private static Frame.@Nullable Found<LogBatch> at(byte[] bytes, int offset) {
    return Frame.decode(LogBatch.CODEC, bytes, offset, offset);
  }
}
