package dev.understudy.state.runs.compaction;

import dev.understudy.manager.Policy;
import dev.understudy.state.copy.CopySettings;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * A day of one surviving node among 60 of 30 TB, in which a node is lost and a zone is away for an
 * hour. Each of its shards is a {@link MergeModel}, at its own point between two merges of
 * everything. The limits on copies are the product's, and their speeds are assumed.
 */
public final class DayModel {
  private static final int NODES_OF_A_ZONE = 20;
  private static final long NODE_BYTES = 30_000_000_000_000L;
  private static final int NODE_IS_LOST_HOUR = 2;
  private static final int ZONE_LEAVES_HOUR = 12;

  /** What one copy reached for each core, and half of a link of 10 Gbit/s. */
  private static final double COPY_BYTES_PER_SECOND = 400e6;

  private static final double NODE_BYTES_PER_SECOND = 625e6;

  /** The log keeps this share of the free space for absent members, as a divisor. */
  private static final int LOG_SHARE = 12;

  private final List<MergeModel> shards = new ArrayList<>();

  private DayModel(double coldShare, double diskShare) {
    for (int number = 0; number < MergeModel.SHARDS; number++) {
      MergeModel shard = new MergeModel(MergeModel.Load.BUSY, coldShare, NODE_BYTES, diskShare);
      shard.runFor(5 * 24 * (1 + (double) number / MergeModel.SHARDS));
      shards.add(shard);
    }
  }

  public static void main(String[] arguments) {
    for (double[] shares : new double[][] {{0.5, 0.5}, {1, 0.8}}) {
      System.out.printf("%nCompression leaves %.1f, and the live rows take %.1f of the disk%n", shares[0], shares[1]);
      new DayModel(shares[0], shares[1]).printDay();
      System.out.println("hours away, GB changed, GB sent, shards sent whole, most tiers");
      new DayModel(shares[0], shares[1]).printLongerAbsences();
    }
  }

  private void printDay() {
    double repairHours = repairHours();
    System.out.printf("A lost node's %.1f TB are copied in %.1f h%n", storedBytes() / 1e12, repairHours);
    System.out.println("hour, MB/s of flushes and merges, most tiers, GB of log kept and allowed");
    int peers = NODES_OF_A_ZONE;
    double logBytes = 0;
    for (int hour = 0; hour < 24; hour++) {
      boolean isRepairing = hour >= NODE_IS_LOST_HOUR && hour < NODE_IS_LOST_HOUR + repairHours;
      for (int number = 0; number < shards.size(); number++) {
        shards.get(number).setAbsent(hour == ZONE_LEAVES_HOUR || (isRepairing && number % peers == 0));
      }
      double before = written();
      shards.forEach(shard -> shard.runFor(1));
      // All of a loop's streams share its log, so one absent member keeps all of it.
      logBytes = isRepairing || hour == ZONE_LEAVES_HOUR ? logBytes + changedBytes(1) : 0;
      System.out.printf(
          "%4d %7.0f %4d %6.0f %6.0f%s%n",
          hour,
          (written() - before) / 3600e6,
          mostTiers(),
          logBytes / 1e9,
          shards.get(0).freeBytesOfNode() / 1e9 / LOG_SHARE,
          isRepairing ? "  a node is lost" : hour == ZONE_LEAVES_HOUR ? "  a zone is away" : "");
    }
    double spareBytesPerSecond = NODE_BYTES_PER_SECOND - changedBytes(1) / 3600;
    System.out.printf(
        "A returning node gets %.0f GB from the logs, which takes its link %.1f min%n",
        changedBytes(1) / 1e9, changedBytes(1) / spareBytesPerSecond / 60);
  }

  /** As if the log reached nowhere, and nobody replaced the node. */
  private void printLongerAbsences() {
    shards.forEach(shard -> shard.setAbsent(true));
    int passed = 0;
    for (int hours : new int[] {1, 6, 24, 72, 120}) {
      int more = hours - passed;
      passed = hours;
      shards.forEach(shard -> shard.runFor(more));
      System.out.printf(
          "%4d %7.0f %7.0f %4d %4d%n",
          hours,
          changedBytes(hours) / 1e9,
          shards.stream().mapToDouble(MergeModel::differenceBytes).sum() / 1e9,
          shards.stream().filter(MergeModel::hasLostFloor).count(),
          mostTiers());
    }
  }

  /** The rest of its zone takes its shards, each node so many at a time. */
  private double repairHours() {
    int atOnce = Math.min(Policy.DEFAULTS.copiesPerNode(), CopySettings.DEFAULTS.concurrency());
    double rate = Math.min(COPY_BYTES_PER_SECOND, NODE_BYTES_PER_SECOND / atOnce);
    PriorityQueue<Double> freeAt = new PriorityQueue<>();
    IntStream.range(0, (NODES_OF_A_ZONE - 1) * atOnce)
        .forEach(slot -> freeAt.add(Policy.DEFAULTS.copyDelayNanos() / 1e9));
    shards.forEach(shard -> freeAt.add(freeAt.remove() + shard.storedBytes() / rate));
    return freeAt.stream().mapToDouble(seconds -> seconds).max().orElseThrow() / 3600;
  }

  private static double changedBytes(int hours) {
    MergeModel.Load load = MergeModel.Load.BUSY;
    return hours / load.flushHours * load.flushBytes * MergeModel.SHARDS;
  }

  private double storedBytes() {
    return shards.stream().mapToDouble(MergeModel::storedBytes).sum();
  }

  private double written() {
    return shards.stream().mapToDouble(shard -> shard.written).sum();
  }

  private int mostTiers() {
    return shards.stream().mapToInt(MergeModel::takeMostTiers).max().orElseThrow();
  }
}
