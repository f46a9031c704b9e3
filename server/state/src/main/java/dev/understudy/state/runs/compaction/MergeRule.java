package dev.understudy.state.runs.compaction;

import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.Tier;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Says how many of a shard's newest tiers are to become one. A tier is rewritten once those on it
 * outweigh it, so a row is written four times where a shard is 70 times its memtable, and nine
 * times where it is 30,000 times that. It has about as many tiers.
 */
public final class MergeRule {
  /** How long rows that no longer count may stay in a file that others still use. */
  static final long SHARED_FILE_HOURS = 12;

  /** A deleted row is gone within so many hours, or one for each so many bytes of plain rows. */
  private static final long LEAST_PURGE_HOURS = 24;

  private static final long BYTES_FOR_A_PURGE_HOUR = 32_000_000_000L;

  /** How many times its size must lie on a tier that is not the lowest. */
  private static final double UPPER_FACTOR = 2;

  private static final int FEWEST_UPPER = 4;

  /** The same for the lowest. Shards differ, or under an even load all would be due at once. */
  private static final double LEAST_LOWEST_FACTOR = 0.5;

  private static final double LOWEST_FACTOR_SPREAD = 0.4;

  /** The lowest is also rewritten if that shrinks the shard by this share of it. */
  private static final double SHRINKING_SHARE = 0.25;

  /** Where a tier's items are longer than this on average, that is taken to come of its rows. */
  private static final int MOST_DELETION_BYTES = 64;

  /** An {@link GarbageEstimate} may be off by this share of a shard, as a divisor. */
  private static final int APPRAISAL_ERROR = 16;

  /** This {@link #surplus} comes only of merges that are behind, or of sizes that fall steadily. */
  public static final int MANY_RUNS = 7;

  /** A piece is this share of the store, as a divisor, within the bounds that follow. */
  private static final int PIECE_SHARE = 128;

  /** A merge needs room for several, so one is at most this share of what is free. */
  private static final int FREE_SHARE = 32;

  private static final long LEAST_PIECE_BYTES = 4 << 20;
  private static final long LEAST_CRAMPED_PIECE_BYTES = 256 << 10;
  private static final long TINY_PIECE_BYTES = 2 << 10;
  private static final long MOST_PIECE_BYTES = 256 << 20;

  /** Below this share of the full size, as a divisor, a piece is joined with the next. */
  private static final int SMALL_SHARE = 4;

  /** A smaller merge of upper tiers is soon merged again. */
  private static final long COLD_BYTES = 64 << 20;

  /** The disk is short of space with less than this share of the store free, as a divisor. */
  private static final int SHORT_SHARE = 5;

  /** Then no shard is rewritten for less than this share of it, however little is free. */
  private static final double LEAST_SPARE_SHARE = 0.02;

  private MergeRule() {}

  /**
   * What the rule knows of the whole store.
   *
   * @param staleHours how long a change may leave an older value in its shard's runs
   * @param roomBytes by how much one merge may make the store grow for a while
   * @param spareShare how much of its lowest tier a shard may waste, given the free space
   * @param pieceBytes what one step of a merge writes
   */
  public record Conditions(
      long nowHour, long staleHours, long roomBytes, double spareShare, long pieceBytes) {
    boolean isStale(Run run) {
      return run.isOverdue || Math.abs(nowHour - run.tally.sinceHour()) >= staleHours;
    }

    private Conditions withNothingToSpare() {
      return new Conditions(nowHour, staleHours, roomBytes, 0, pieceBytes);
    }

    boolean isShortOfSpace() {
      return spareShare < LEAST_LOWEST_FACTOR;
    }
  }

  /** The number of tiers beyond one for each doubling from the newest's size to that of all. */
  public static int surplus(List<Tier> tiers) {
    long times = tiers.isEmpty() ? 1 : Tier.bytesOf(tiers) / tiers.get(0).bytes;
    return tiers.size() - (Long.SIZE - 1 - Long.numberOfLeadingZeros(times));
  }

  static double spareShare(long freeBytes, long storeBytes, boolean isSpaceWanted) {
    return isSpaceWanted || freeBytes < storeBytes / SHORT_SHARE
        ? Math.max(LEAST_SPARE_SHARE, freeBytes / 2.0 / Math.max(1, storeBytes))
        : Double.POSITIVE_INFINITY;
  }

  static long staleHours(long plainBytes) {
    return Math.max(LEAST_PURGE_HOURS, plainBytes / BYTES_FOR_A_PURGE_HOUR) - SHARED_FILE_HOURS;
  }

  /** How long a store of that size may take over rewriting itself, however soon that is wanted. */
  static long rewriteNanos(long storeBytes) {
    return storeBytes * (TimeUnit.HOURS.toNanos(1) / (2 * BYTES_FOR_A_PURGE_HOUR));
  }

  /** Whether the hours in the runs see to it that a deleted row is gone within that time. */
  static boolean purgesWithin(long nanos) {
    return TimeUnit.NANOSECONDS.toHours(nanos) >= LEAST_PURGE_HOURS;
  }

  public static long pieceBytes(long storeBytes, long freeBytes, boolean mayBeTiny) {
    long usual =
        Math.max(mayBeTiny ? TINY_PIECE_BYTES : LEAST_PIECE_BYTES, storeBytes / PIECE_SHARE);
    return Math.min(MOST_PIECE_BYTES, Math.min(usual, crampedPieceBytes(freeBytes)));
  }

  static long crampedPieceBytes(long freeBytes) {
    return Math.max(LEAST_CRAMPED_PIECE_BYTES, freeBytes / FREE_SHARE);
  }

  public static boolean isSmall(long bytes, long pieceBytes) {
    return bytes < pieceBytes / SMALL_SHARE;
  }

  /** Whether a merge leaves a piece of its oldest tier alone, if nothing lies on it. */
  static boolean mayStay(Piece piece, boolean isLowest, long pieceBytes) {
    return !isSmall(piece.bytes(), pieceBytes)
        && !piece.isCut()
        && !piece.run().file.isDoomed
        && !(isLowest && piece.run().tally.hasDeletions());
  }

  /** Whether what a merge of so many bytes makes will stay long enough to be worth compressing. */
  static boolean isCold(boolean isLowest, long inputBytes) {
    return isLowest || inputBytes >= COLD_BYTES;
  }

  /**
   * It is 0 if none is due. Tiers that are flawed or being merged, and those under them, are left
   * alone.
   */
  static int due(int partition, List<Tier> tiers, Conditions now) {
    return dueBelow(Long.MAX_VALUE, partition, tiers, now);
  }

  /** The same, for a merge that reads less than so much. */
  static int dueBelow(long limitBytes, int partition, List<Tier> tiers, Conditions now) {
    return dueAmong(limitBytes, partition, tiers, 0, true, now);
  }

  /**
   * The tiers of such a merge. So many of the newest stay apart from the others for an absent
   * replica, unless the deadline for erasing, a large delete or the disk's space demands all.
   */
  static List<Tier> choose(
      long limitBytes, int partition, List<Tier> tiers, int apart, Conditions now) {
    List<Tier> upper = tiers.subList(0, apart);
    List<Tier> lower = tiers.subList(apart, tiers.size());
    if (upper.isEmpty()
        || lower.isEmpty()
        || upper.stream().anyMatch(tier -> tier.hasAny(now::isStale))
        // Only samples count. A busy queue has many deletions, but of rows that never lay lower.
        || shrinksBySamples(tiers)) {
      return tiers.subList(0, dueBelow(limitBytes, partition, tiers, now));
    }
    // The older tiers give their room back first, since that may be enough.
    boolean needsRoom = wastesRoom(tiers, now);
    int due =
        dueAmong(
            limitBytes,
            partition,
            lower,
            Tier.bytesOf(upper),
            true,
            needsRoom ? now.withNothingToSpare() : now);
    if (due > 0) {
      return lower.subList(0, due);
    }
    return needsRoom
        ? tiers.subList(0, dueBelow(limitBytes, partition, tiers, now))
        : upper.subList(0, dueAmong(limitBytes, partition, upper, 0, false, now));
  }

  /**
   * Takes neighbouring tiers, how much lies on them, and whether the last is the shard's lowest.
   */
  private static int dueAmong(
      long limitBytes,
      int partition,
      List<Tier> tiers,
      long onThemBytes,
      boolean hasLowest,
      Conditions now) {
    int free = 0;
    long leftBytes = limitBytes;
    while (free < tiers.size()
        && tiers.get(free).bytes < leftBytes
        && !tiers.get(free).hasAny(run -> run.isMerging || run.isFlawed)) {
      leftBytes -= tiers.get(free++).bytes;
    }
    while (free > 0 && !fits(tiers.subList(0, free), now)) {
      free--;
    }
    if (hasLowest && free == tiers.size() && free > 0 && isLowestDue(partition, tiers, now)) {
      return free;
    }
    int due = 0;
    long above = onThemBytes;
    for (int i = 0; i < free; i++) {
      Tier tier = tiers.get(i);
      boolean outweighed = i + 1 >= FEWEST_UPPER && above >= UPPER_FACTOR * tier.treeBytes();
      due = outweighed || tier.hasAny(run -> run.file.isDoomed) ? i + 1 : due;
      above += tier.treeBytes();
    }
    return surplus(tiers.subList(0, free)) > MANY_RUNS ? Math.max(due, free / 2) : due;
  }

  /** Beside the piece that is being written, each tier has one that is partly rewritten. */
  private static boolean fits(List<Tier> tiers, Conditions now) {
    if (Tier.bytesOf(tiers) <= now.roomBytes || mergedBytes(tiers) <= now.roomBytes) {
      return true;
    }
    long twiceBytes = 0;
    for (Tier tier : tiers) {
      twiceBytes += tier.pieces.stream().mapToLong(Piece::bytes).max().orElse(0);
    }
    return now.pieceBytes <= now.roomBytes - twiceBytes;
  }

  private static boolean isLowestDue(int partition, List<Tier> tiers, Conditions now) {
    Tier lowest = tiers.get(tiers.size() - 1);
    // It has deletions if an erasure took all that lay under it.
    if (lowest.hasAny(run -> run.tally.hasDeletions())) {
      return true;
    } else if (tiers.size() == 1) {
      return false;
    }
    long above = 0;
    for (Tier tier : tiers.subList(0, tiers.size() - 1)) {
      if (tier.hasAny(now::isStale)) {
        return true;
      }
      above += tier.treeBytes();
    }
    long lowestBytes = lowest.treeBytes();
    double place = ((partition * 0x9E3779B9) >>> 16) / 65_536.0;
    return above >= (LEAST_LOWEST_FACTOR + LOWEST_FACTOR_SPREAD * place) * lowestBytes
        || deadBytes(tiers) - above >= SHRINKING_SHARE * lowestBytes
        || shrinksBySamples(tiers)
        || wastesRoom(tiers, now);
  }

  /** Only rows are added to the lowest. Deletions go too, and may be as large as what they hide. */
  private static boolean shrinksBySamples(List<Tier> tiers) {
    long addedBytes = 0;
    for (Tier tier : tiers.subList(0, tiers.size() - 1)) {
      addedBytes += tier.treeBytes() - deletionBytes(tier);
    }
    return appraisedAsDead(tiers) - addedBytes
        >= SHRINKING_SHARE * tiers.get(tiers.size() - 1).treeBytes();
  }

  private static long deletionBytes(Tier tier) {
    Run.Tally tally = tier.tally();
    long itemBytes = tier.treeBytes() / Math.max(1, tally.rows() + tally.deletions());
    return tally.deletions() * Math.min(itemBytes, MOST_DELETION_BYTES);
  }

  private static boolean wastesRoom(List<Tier> tiers, Conditions now) {
    return now.spareShare != Double.POSITIVE_INFINITY
        && Math.max(bytesOnLast(tiers), deadBytes(tiers))
            >= now.spareShare * tiers.get(tiers.size() - 1).treeBytes();
  }

  private static long bytesOnLast(List<Tier> tiers) {
    long bytes = 0;
    for (Tier tier : tiers.subList(0, tiers.size() - 1)) {
      bytes += tier.treeBytes();
    }
    return bytes;
  }

  private static long deadBytes(List<Tier> tiers) {
    return Math.max(deletedFromLast(tiers), appraisedAsDead(tiers));
  }

  /** An estimate. The tiers must be a shard's newest. */
  static long mergedBytes(List<Tier> tiers) {
    long bytes = Tier.bytesOf(tiers);
    return bytes
        - Math.max(deletedFromLast(tiers), appraisedAsDead(tiers) - bytes / APPRAISAL_ERROR);
  }

  private static long appraisedAsDead(List<Tier> tiers) {
    long bytes = 0;
    for (Tier tier : tiers) {
      long dead = 0;
      for (Piece piece : tier.pieces) {
        dead += piece.share(piece.run().deadBytes);
      }
      bytes += Math.min(dead, tier.treeBytes());
    }
    return bytes;
  }

  private static long deletedFromLast(List<Tier> tiers) {
    long deletions = 0;
    long coveredBytes = 0;
    for (Tier tier : tiers.subList(0, tiers.size() - 1)) {
      Run.Tally tally = tier.tally();
      deletions += tally.deletions();
      coveredBytes += tally.coveredBytes();
    }
    Tier last = tiers.get(tiers.size() - 1);
    return Math.min(last.hiddenBytes(deletions, coveredBytes), last.treeBytes());
  }
}
