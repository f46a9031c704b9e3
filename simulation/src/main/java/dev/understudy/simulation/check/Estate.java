package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a partition with one member could go on from if that member were lost (R7).
 *
 * @param heirs the nodes that were dropped last
 * @param recalled the nodes named to stand in after one had served. An heir among them may have a
 *     gap between its two logs, from when it is aligned, which is before it is ready
 * @param firstStandIn the one named as they were dropped, while it is in place or is the only one
 *     that has served, or {@link NodeIds#NONE}
 * @param hasServed whether any stand-in has been ready since
 * @param awaitedSinceNanos when the partition last came to await a stand-in
 * @param wasRushed whether the last member got leave to go on alone before it had waited
 */
record Estate(
    List<Integer> heirs,
    Set<Integer> recalled,
    int firstStandIn,
    boolean hasServed,
    long awaitedSinceNanos,
    boolean wasRushed) {
  /** What the managers wait, less the time that a slow commit may take. */
  private static final long LEAST_WAIT_NANOS = 3_000_000_000L;

  /**
   * Null with several members, after a recovery, and once the last one has waited and then gone on
   * alone.
   */
  static @Nullable Estate after(
      @Nullable Estate estate, @Nullable Config before, Config config, long nowNanos) {
    if (before == null || config.members().size() > 1 || config.forcedAt() != before.forcedAt()) {
      return null;
    }
    Config.StandIn standIn = config.standIn();
    int node = nodeUnlessPending(standIn);
    if (before.members().size() > 1) {
      List<Integer> dropped =
          before.members().stream()
              .filter(member -> member.boot() != Member.LOST)
              .map(Member::node)
              .filter(each -> config.member(each) == null)
              .toList();
      return new Estate(dropped, Set.of(), node, false, nowNanos, config.alone());
    }
    if (estate == null) {
      return null;
    }
    Config.StandIn earlier = before.standIn();
    long since = before.alone() || isReady(earlier) ? nowNanos : estate.awaitedSinceNanos;
    if (config.alone() && nowNanos - since >= LEAST_WAIT_NANOS) {
      return null;
    }
    boolean ready = isReady(standIn);
    Set<Integer> recalled = new TreeSet<>(estate.recalled);
    if (estate.hasServed && standIn != null && standIn.cover() == Config.Cover.PENDING) {
      recalled.add(standIn.member().node());
    }
    boolean firstCounts =
        node == NodeIds.NONE ? estate.hasServed : node == nodeUnlessPending(earlier);
    return new Estate(
        estate.heirs,
        recalled,
        firstCounts ? estate.firstStandIn : NodeIds.NONE,
        estate.hasServed || ready,
        since,
        estate.wasRushed || config.alone());
  }

  private static boolean isReady(Config.@Nullable StandIn standIn) {
    return standIn != null && standIn.cover() == Config.Cover.READY;
  }

  private static int nodeUnlessPending(Config.@Nullable StandIn standIn) {
    return standIn == null || standIn.cover() == Config.Cover.PENDING
        ? NodeIds.NONE
        : standIn.member().node();
  }
}
