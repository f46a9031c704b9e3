package dev.understudy.state.runs.compaction;

import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunFile;
import dev.understudy.state.runs.file.Tier;
import java.util.ArrayList;
import java.util.List;

/**
 * What one shard of a full node writes, with tiers that are only sizes. The real {@link MergeRule}
 * says what is merged, when, in pieces of what size, and what is compressed. Merges take no time.
 * Parity adds a 64th. The log and the list are not counted.
 */
public final class MergeModel {
  private static final int SHARDS = 225;
  private static final int LOOPS = 8;
  private static final int ROW_BYTES = 300;
  private static final int DAY = 24;
  private static final int DAYS = 240;

  /** A piece is between a quarter of the full size and all of it. */
  private static final double USUAL_PIECE_SHARE = 0.7;

  private enum Load {
    /** 30 TB in 30 days, and a row dies for each that is written. */
    BUSY(45, 30e12 / 30 / 86_400 / SHARDS * 45),
    /** A message an hour for each shard, which also overwrites its inbox's summary. */
    SPARSE(3600, ROW_BYTES);

    final double flushHours;
    final long flushBytes;

    Load(int flushSeconds, double flushBytes) {
      flushHours = flushSeconds / 3600.0;
      this.flushBytes = (long) flushBytes;
    }
  }

  private final Load load;
  private final double coldShare;
  private final long liveBytes;
  private final long storeBytes;
  private final double diskShare;
  private final List<Tier> tiers = new ArrayList<>();

  private double hour;
  private double written;
  private double tierHours;
  private int mostTiers;
  private double longestDeadHours;

  /**
   * @param coldShare what compression leaves of a block
   * @param diskShare how much of the disk the live rows take
   */
  private MergeModel(Load load, double coldShare, long nodeBytes, double diskShare) {
    this.load = load;
    this.coldShare = coldShare;
    this.diskShare = diskShare;
    liveBytes = nodeBytes / SHARDS;
    storeBytes = (long) (nodeBytes * coldShare / LOOPS);
    tiers.add(tier(liveBytes, coldShare, 0));
  }

  public static void main(String[] arguments) {
    System.out.println(
        "load, share left by compression, share of the disk, a node's GB of rows,"
            + " written for a byte, GB a day, mean and most tiers, most hours dead");
    for (Load load : Load.values()) {
      for (double coldShare : new double[] {1, 0.5}) {
        for (long gigabytes : new long[] {100, 1_000, 6_000, 30_000}) {
          new MergeModel(load, coldShare, gigabytes * 1_000_000_000, 0.5).print();
        }
        if (load == Load.BUSY) {
          new MergeModel(load, coldShare, 30_000_000_000_000L, 0.8).print();
        }
      }
    }
  }

  private void print() {
    while (hour < DAYS * DAY) {
      step();
    }
    System.out.printf(
        "%-7s %4.1f %5.2f %7.0f %12.1f %9.1f %6.1f %3d %5.0f%n",
        load,
        coldShare,
        diskShare,
        liveBytes * SHARDS / 1e9,
        written / (hour / load.flushHours * load.flushBytes),
        written * SHARDS / DAYS / 1e9,
        tierHours / hour,
        mostTiers,
        longestDeadHours);
  }

  private void step() {
    hour += load.flushHours;
    write(tier(load.flushBytes, 1, (long) hour), 1);
    for (int due; (due = MergeRule.due(7, tiers, conditions())) > 0; ) {
      merge(due);
    }
    tierHours += tiers.size() * load.flushHours;
    mostTiers = Math.max(mostTiers, tiers.size());
  }

  /** The other shards are taken to be halfway to their next merge of everything. */
  private MergeRule.Conditions conditions() {
    long lowestBytes = tiers.get(tiers.size() - 1).bytes;
    long usedBytes = (long) (storeBytes * (1 + (Tier.bytesOf(tiers) - lowestBytes) / 2.0 / lowestBytes));
    long freeBytes = (long) (storeBytes / diskShare) - usedBytes;
    return new MergeRule.Conditions(
        (long) hour,
        MergeRule.staleHours((long) (usedBytes / coldShare)),
        Long.MAX_VALUE,
        MergeRule.spareShare(freeBytes, usedBytes, false),
        MergeRule.pieceBytes(usedBytes, freeBytes, false));
  }

  private void merge(int count) {
    boolean isLowest = count == tiers.size();
    double share = MergeRule.isCold(isLowest, Tier.bytesOf(tiers.subList(0, count))) ? coldShare : 1;
    List<Tier> uppers = tiers.subList(0, isLowest ? count - 1 : count);
    long rows = uppers.stream().mapToLong(tier -> tier.tally().rows()).sum();
    long since = uppers.stream().mapToLong(tier -> tier.tally().sinceHour()).min().orElseThrow();
    tiers.subList(0, count).clear();
    if (!isLowest) {
      write(tier(rows * ROW_BYTES, share, since), 1);
      return;
    }
    // Each row lies on a random piece, and the first has the request ids of a lone partition.
    double pieces = liveBytes * share / USUAL_PIECE_SHARE / MergeRule.pieceBytes(storeBytes, storeBytes, false);
    write(tier(liveBytes, share, (long) hour), Math.min(1, 1 / pieces - Math.expm1(-rows / pieces)));
    longestDeadHours = Math.max(longestDeadHours, hour - since);
  }

  private void write(Tier tier, double rewrittenShare) {
    written += tier.bytes * rewrittenShare * (1 + 1 / 64.0);
    tiers.add(0, tier);
  }

  private static Tier tier(long plainBytes, double share, long sinceHour) {
    RunFile file = new RunFile(1);
    var tally = new Run.Tally(plainBytes / ROW_BYTES, 0, 0, sinceHour, false);
    return Tier.of(new Run(file, 0, (long) (plainBytes * share), 0, 0, tally, Run.Seal.in(file, 0)));
  }
}
