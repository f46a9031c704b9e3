package dev.understudy.state.runs.file;

import dev.understudy.state.runs.block.KeyRange;

/**
 * The groups of a run that count. A merge or an erasure narrows the range, and rewrites nothing.
 *
 * @param bytes about how much of the run lies in the range
 */
public record Piece(Run run, KeyRange range, long bytes) {
  /** The range must hold all of the run's groups. */
  public Piece(Run run, KeyRange range) {
    this(run, range, run.bytes());
  }

  /** Whether its run may have groups that no longer count. */
  public boolean isCut() {
    return bytes < run.bytes();
  }

  /** Its part of one of its run's counts. */
  public long share(long ofRun) {
    return isCut() ? (long) ((double) ofRun * bytes / run.bytes()) : ofRun;
  }

  public Piece cutTo(KeyRange narrower, long estimatedBytes) {
    return new Piece(run, narrower, Math.max(1, Math.min(estimatedBytes, run.bytes() - 1)));
  }
}
