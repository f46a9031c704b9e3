package dev.understudy.state.runs.compaction;

import dev.understudy.state.runs.file.Run;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Says how many of a partition's newest runs are to become one. A run is rewritten once those on it
 * outweigh it, so a row is written four times where a partition is 70 times its memtable, and nine
 * times where it is 30,000 times that. It has about as many runs.
 */
public final class MergeRule {
  private static final long LEAST_STALE_HOURS = 12;

  /** Rewriting a whole store to meet its deadline takes 18 MB/s at most. */
  private static final long BYTES_FOR_A_STALE_HOUR = 64_000_000_000L;

  /** How many times its size must lie on a run that is not the lowest. */
  private static final double UPPER_FACTOR = 2;

  private static final int FEWEST_UPPER = 4;

  /** The same for the lowest. Partitions differ, or under an even load all would be due at once. */
  private static final double LEAST_LOWEST_FACTOR = 0.5;

  private static final double LOWEST_FACTOR_SPREAD = 0.4;

  /** The lowest is also rewritten if that shrinks the partition by this share of it. */
  private static final double SHRINKING_SHARE = 0.25;

  /** An {@link GarbageEstimate} may be off by this share of a partition, as a divisor. */
  private static final int APPRAISAL_ERROR = 16;

  /** This {@link #surplus} comes only of merges that are behind, or of sizes that fall steadily. */
  public static final int MANY_RUNS = 7;

  private MergeRule() {}

  /**
   * What the rule knows of the whole store.
   *
   * @param staleHours how long a change may leave an older value in its partition's runs, and again
   *     in a shared file
   * @param roomBytes what one merge may write, since its inputs are freed only at its end
   * @param spareShare how much of its lowest run a partition may waste, given the free space
   */
  public record Conditions(long nowHour, long staleHours, long roomBytes, double spareShare) {
    boolean isShortOfSpace() {
      return spareShare < LEAST_LOWEST_FACTOR;
    }
  }

  /** The number of runs beyond one for each doubling from the newest's size to that of all. */
  public static int surplus(List<Run> runs) {
    long times = runs.isEmpty() ? 1 : Run.bytesOf(runs) / runs.get(0).bytes();
    return runs.size() - (Long.SIZE - 1 - Long.numberOfLeadingZeros(times));
  }

  static long staleHours(long storeBytes) {
    return Math.max(LEAST_STALE_HOURS, storeBytes / BYTES_FOR_A_STALE_HOUR);
  }

  /** How long a store of that size may take over rewriting itself, however soon that is wanted. */
  static long rewriteNanos(long storeBytes) {
    return storeBytes * (TimeUnit.HOURS.toNanos(1) / BYTES_FOR_A_STALE_HOUR);
  }

  /** Whether the hours in the runs see to it that a deleted row is gone within that time. */
  static boolean purgesWithin(long nanos) {
    return TimeUnit.NANOSECONDS.toHours(nanos) >= 2 * LEAST_STALE_HOURS;
  }

  /**
   * It is 0 if none is due. Runs that are flawed or being merged, and those under them, are left
   * alone.
   */
  static int due(int partition, List<Run> runs, Conditions now) {
    return dueBelow(Long.MAX_VALUE, partition, runs, now);
  }

  /** The same, for a merge that reads less than so much. */
  static int dueBelow(long limitBytes, int partition, List<Run> runs, Conditions now) {
    int free = 0;
    long leftBytes = limitBytes;
    while (free < runs.size()
        && !runs.get(free).isMerging
        && !runs.get(free).isFlawed
        && runs.get(free).bytes() < leftBytes) {
      leftBytes -= runs.get(free++).bytes();
    }
    while (free > 0 && mergedBytes(runs.subList(0, free)) > now.roomBytes) {
      free--;
    }
    if (free == runs.size() && free > 1 && isLowestDue(partition, runs, now)) {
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
    return surplus(runs.subList(0, free)) > MANY_RUNS ? Math.max(due, free / 2) : due;
  }

  private static boolean isLowestDue(int partition, List<Run> runs, Conditions now) {
    long lowestBytes = runs.get(runs.size() - 1).treeBytes;
    long above = 0;
    for (Run run : runs.subList(0, runs.size() - 1)) {
      if (Math.abs(now.nowHour - run.tally.sinceHour()) >= now.staleHours) {
        return true;
      }
      above += run.treeBytes;
    }
    long deleted = Math.max(deletedFromLast(runs), appraisedAsDead(runs));
    double place = ((partition * 0x9E3779B9) >>> 16) / 65_536.0;
    return above >= (LEAST_LOWEST_FACTOR + LOWEST_FACTOR_SPREAD * place) * lowestBytes
        || deleted - above >= SHRINKING_SHARE * lowestBytes
        || Math.max(above, deleted) >= now.spareShare * lowestBytes;
  }

  /** An estimate. The runs must be a partition's newest. */
  static long mergedBytes(List<Run> runs) {
    long bytes = Run.bytesOf(runs);
    return bytes - Math.max(deletedFromLast(runs), appraisedAsDead(runs) - bytes / APPRAISAL_ERROR);
  }

  private static long appraisedAsDead(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.deadBytes).sum();
  }

  private static long deletedFromLast(List<Run> runs) {
    Run last = runs.get(runs.size() - 1);
    long deleted = 0;
    for (Run run : runs.subList(0, runs.size() - 1)) {
      deleted += last.hiddenBytes(run.tally.deletions(), run.tally.coveredBytes());
    }
    return Math.min(deleted, last.treeBytes);
  }
}
