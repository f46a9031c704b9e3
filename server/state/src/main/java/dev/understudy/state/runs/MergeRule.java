package dev.understudy.state.runs;

import java.util.List;

/**
 * Says how many of a partition's newest runs are to become one. A run is rewritten once those on it
 * outweigh it, so a row is written about four times, and a partition has about four runs.
 */
final class MergeRule {
  /** For this long, a change may leave an older value on the disk, and again in a shared file. */
  static final long LONGEST_HOURS = 72;

  /** How many times its size must lie on a run that is not the lowest. */
  private static final double UPPER_FACTOR = 2.5;

  private static final int FEWEST_UPPER = 4;

  /** The same for the lowest. Partitions differ, or under an even load all would be due at once. */
  private static final double LEAST_LOWEST_FACTOR = 0.5;

  private static final double LOWEST_FACTOR_SPREAD = 0.4;

  /** The lowest is also rewritten if that shrinks the partition by this share of it. */
  private static final double SHRINKING_SHARE = 0.25;

  /** Sizes that fall steadily would otherwise let runs pile up. */
  static final int MANY_RUNS = 10;

  private MergeRule() {}

  /** It is 0 if none is due. Runs that are being merged, and those under them, are left alone. */
  static int due(int partition, List<Run> runs, long nowHour) {
    int free = 0;
    while (free < runs.size() && !runs.get(free).isMerging) {
      free++;
    }
    if (free == runs.size() && free > 1 && isLowestDue(partition, runs, nowHour)) {
      return free;
    }
    int due = 0;
    long above = 0;
    for (int i = 0; i < free; i++) {
      Run run = runs.get(i);
      boolean outweighed = i + 1 >= FEWEST_UPPER && above >= UPPER_FACTOR * run.treeBytes;
      due = outweighed || run.file.isDoomed ? i + 1 : due;
      above += run.treeBytes;
    }
    return free > MANY_RUNS ? Math.max(due, free / 2) : due;
  }

  private static boolean isLowestDue(int partition, List<Run> runs, long nowHour) {
    Run lowest = runs.get(runs.size() - 1);
    long above = 0;
    long deleted = 0;
    for (Run run : runs.subList(0, runs.size() - 1)) {
      if (Math.abs(nowHour - run.tally.sinceHour()) >= LONGEST_HOURS) {
        return true;
      }
      above += run.treeBytes;
      deleted += lowest.hiddenBytes(run.tally.deletions(), run.tally.coveredBytes());
    }
    double place = ((partition * 0x9E3779B9) >>> 16) / 65_536.0;
    return above >= (LEAST_LOWEST_FACTOR + LOWEST_FACTOR_SPREAD * place) * lowest.treeBytes
        || deleted - above >= SHRINKING_SHARE * lowest.treeBytes;
  }
}
