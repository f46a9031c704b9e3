package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a partition with one member could go on from if that member were lost (R7).
 *
 * @param heirs the nodes that were dropped last
 * @param firstStandIn the one named as they were dropped while it is still in place, or {@link
 *     NodeIds#NONE}
 * @param hasServed whether any stand-in has been ready since
 */
record Estate(List<Integer> heirs, int firstStandIn, boolean hasServed) {
  /** Null with several members, and once the last one has had leave to serve by itself. */
  static @Nullable Estate after(@Nullable Estate estate, @Nullable Config before, Config config) {
    Config.StandIn standIn = config.standIn();
    if (before == null || config.members().size() > 1 || standIn == null) {
      return null;
    }
    int node = standIn.cover() == Config.Cover.PENDING ? NodeIds.NONE : standIn.member().node();
    if (before.members().size() > 1) {
      return new Estate(
          before.members().stream()
              .filter(member -> member.boot() != Member.LOST)
              .map(Member::node)
              .filter(dropped -> config.member(dropped) == null)
              .toList(),
          node,
          false);
    }
    if (estate == null) {
      return null;
    }
    boolean ready = standIn.cover() == Config.Cover.READY;
    Config.StandIn earlier = before.standIn();
    List<Integer> heirs = new ArrayList<>(estate.heirs);
    if (ready && estate.hasServed && earlier != null && earlier.cover() == Config.Cover.PENDING) {
      // An heir that stands in after missing writes may have a gap between its two logs.
      heirs.remove((Integer) node);
    }
    int first = estate.firstStandIn == node ? node : NodeIds.NONE;
    return new Estate(heirs, first, estate.hasServed || ready);
  }
}
