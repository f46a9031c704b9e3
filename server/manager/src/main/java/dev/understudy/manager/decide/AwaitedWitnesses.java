package dev.understudy.manager.decide;

import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The witnesses whose answers a partition lacks, while no sure member is up (rule 4).
 *
 * @param absent those that may yet give one
 * @param lost those that cannot
 */
public record AwaitedWitnesses(List<Integer> absent, List<Integer> lost) {
  private static final AwaitedWitnesses NOBODY = new AwaitedWitnesses(List.of(), List.of());

  /** By the committed records. A partition with no member waits for nobody, but for an operator. */
  public static AwaitedWitnesses by(Config config, ClusterState state) {
    return by(config.members(), config.vouchers(), node -> state.entry(node).record());
  }

  static AwaitedWitnesses by(
      List<Member> members, List<Member> vouchers, IntFunction<NodeRecord> records) {
    if (members.isEmpty() || isAnySureAndUp(members, records)) {
      return NOBODY;
    }
    List<Integer> absent = new ArrayList<>();
    List<Integer> lost = new ArrayList<>();
    for (Member life : Stream.concat(members.stream(), vouchers.stream()).toList()) {
      if (life.isLost()) {
        lost.add(life.node());
      } else if (!records.apply(life.node()).health().isAlive()) {
        absent.add(life.node());
      }
    }
    return new AwaitedWitnesses(absent, lost);
  }

  static boolean isAnySureAndUp(List<Member> members, IntFunction<NodeRecord> records) {
    for (Member member : members) {
      NodeRecord record = records.apply(member.node());
      if (record.health().isAlive() && record.standingOf(member) == Standing.SURE) {
        return true;
      }
    }
    return false;
  }

  public boolean isNobody() {
    return absent.isEmpty() && lost.isEmpty();
  }
}
