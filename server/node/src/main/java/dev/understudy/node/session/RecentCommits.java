package dev.understudy.node.session;

import dev.understudy.protocol.CommitWaits;

/** Sums up a loop's latest commits for its reports. */
final class RecentCommits {
  /** Reports are frequent after a failure, and its long wait must stay until a dashboard asks. */
  private static final long SHOWN_NANOS = 2_000_000_000L;

  private CommitWaits earlier = CommitWaits.NONE;
  private long sinceNanos;
  private long commits;
  private long totalNanos;
  private long longestNanos;

  RecentCommits(long nowNanos) {
    sinceNanos = nowNanos;
  }

  void add(long waitedNanos) {
    commits++;
    totalNanos += waitedNanos;
    longestNanos = Math.max(longestNanos, waitedNanos);
  }

  CommitWaits report(long nowNanos) {
    CommitWaits latest = new CommitWaits(commits, totalNanos / 1000, longestNanos / 1000);
    if (nowNanos - sinceNanos < SHOWN_NANOS) {
      return earlier.plus(latest);
    }
    earlier = latest;
    sinceNanos = nowNanos;
    commits = 0;
    totalNanos = 0;
    longestNanos = 0;
    return latest;
  }
}
