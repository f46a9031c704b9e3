package dev.understudy.state.runs.compaction;

import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.file.Positions;
import dev.understudy.state.runs.difference.Floor;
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
  static final int SHARDS = 225;
  private static final int LOOPS = 8;
  private static final int ROW_BYTES = 300;
  private static final int DAY = 24;
  private static final int DAYS = 240;

  /** A piece is between a quarter of the full size and all of it. */
  private static final double USUAL_PIECE_SHARE = 0.7;

  enum Load {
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
  double written;
  private long flushes;

  /** Null unless a member is absent. */
  private Floor floor;

  private double tierHours;
  private int mostTiers;
  private double longestDeadHours;

  /**
   * @param coldShare what compression leaves of a block
   * @param diskShare how much of the disk the live rows take
   */
  MergeModel(Load load, double coldShare, long nodeBytes, double diskShare) {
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
    runFor(DAYS * DAY);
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

  void runFor(double hours) {
    for (long left = Math.round(hours / load.flushHours); left > 0; left--) {
      step();
    }
  }

  void setAbsent(boolean isAbsent) {
    if (!isAbsent) {
      floor = null;
    } else if (floor == null) {
      floor = new Floor(flushes, Positions.of(7, new Position(1, 1)), null);
    }
  }

  boolean hasLostFloor() {
    return floor.isLost();
  }

  long differenceBytes() {
    return floor.isLost() ? storedBytes() : Tier.bytesOf(tiers.subList(0, floor.tiersAbove(tiers)));
  }

  long storedBytes() {
    return Tier.bytesOf(tiers);
  }

  long freeBytesOfNode() {
    return (long) (storeBytes / diskShare - storeBytes * 1.1) * LOOPS;
  }

  int takeMostTiers() {
    int most = mostTiers;
    mostTiers = 0;
    return most;
  }

  private List<Tier> due() {
    int apart = floor == null || floor.isLost() ? 0 : floor.tiersAbove(tiers);
    return List.copyOf(MergeRule.choose(Long.MAX_VALUE, 7, tiers, apart, conditions()));
  }

  private void step() {
    hour += load.flushHours;
    write(0, tier(load.flushBytes, 1, (long) hour), ++flushes, 1);
    for (List<Tier> due = due(); !due.isEmpty(); due = due()) {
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

  private void merge(List<Tier> due) {
    int first = tiers.indexOf(due.get(0));
    int count = due.size();
    boolean isLowest = first + count == tiers.size();
    long flushNumber = due.get(0).pieces.get(0).run().flushNumber;
    if (isLowest && floor != null) {
      floor.onDeletionsDropped(due);
    }
    double share = MergeRule.isCold(isLowest, Tier.bytesOf(due)) ? coldShare : 1;
    List<Tier> uppers = due.subList(0, isLowest ? count - 1 : count);
    long rows = uppers.stream().mapToLong(tier -> tier.tally().rows()).sum();
    long since = uppers.stream().mapToLong(tier -> tier.tally().sinceHour()).min().orElseThrow();
    tiers.removeAll(due);
    if (!isLowest) {
      write(first, tier(rows * ROW_BYTES, share, since), flushNumber, 1);
      return;
    }
    // Each row lies on a random piece, and the first has the request ids of a lone partition.
    double pieces = liveBytes * share / USUAL_PIECE_SHARE / MergeRule.pieceBytes(storeBytes, storeBytes, false);
    write(first, tier(liveBytes, share, (long) hour), flushNumber, Math.min(1, 1 / pieces - Math.expm1(-rows / pieces)));
    longestDeadHours = Math.max(longestDeadHours, hour - since);
  }

  private void write(int place, Tier tier, long flushNumber, double rewrittenShare) {
    tier.pieces.get(0).run().flushNumber = flushNumber;
    written += tier.bytes * rewrittenShare * (1 + 1 / 64.0);
    tiers.add(place, tier);
  }

  private static Tier tier(long plainBytes, double share, long sinceHour) {
    RunFile file = new RunFile(1);
    var tally = new Run.Tally(plainBytes / ROW_BYTES, 0, 0, sinceHour, false);
    return Tier.of(new Run(file, 0, (long) (plainBytes * share), 0, 0, tally, Run.Seal.in(file, 0)));
  }
}
