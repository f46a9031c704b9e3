package dev.understudy.protocol;

/** How long some commits took, each counted from when its oldest write came to the primary. */
public record CommitWaits(long commits, long totalMicros, long longestMicros) {
  public static final CommitWaits NONE = new CommitWaits(0, 0, 0);

  public CommitWaits plus(CommitWaits other) {
    return new CommitWaits(
        commits + other.commits,
        totalMicros + other.totalMicros,
        Math.max(longestMicros, other.longestMicros));
  }
}
