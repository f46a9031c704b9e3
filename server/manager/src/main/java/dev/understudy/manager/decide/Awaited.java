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
 * The absent nodes without which a partition can begin no term (rule 4). One of the sure ones is
 * enough, and so are all of them together.
 *
 * @param sure the absent members whose last boot would be evidence, if it goes on or has a proof
 * @param all every absent member and voucher. It is empty if the partition waits for nobody.
 */
public record Awaited(List<Integer> sure, List<Integer> all) {
  private static final Awaited NOBODY = new Awaited(List.of(), List.of());

  /** By the committed records. A partition with no member waits for nobody, but for an operator. */
  public static Awaited by(Config config, ClusterState state) {
    List<Member> vouchers =
        Facts.those(config.formers(), each -> config.evidence().vouchers().contains(each.node()));
    return by(config.members(), vouchers, node -> state.entry(node).record());
  }

  static Awaited by(List<Member> members, List<Member> vouchers, IntFunction<NodeRecord> records) {
    for (Member member : members) {
      NodeRecord record = records.apply(member.node());
      if (record.health().isAlive() && record.standingOf(member) == Standing.SURE) {
        return NOBODY;
      }
    }
    List<Integer> sure = new ArrayList<>();
    List<Integer> all = new ArrayList<>();
    for (Member life : Stream.concat(members.stream(), vouchers.stream()).toList()) {
      NodeRecord record = records.apply(life.node());
      if (!record.health().isAlive()) {
        all.add(life.node());
        if (members.contains(life) && record.standingOf(life) == Standing.SURE) {
          sure.add(life.node());
        }
      }
    }
    return members.isEmpty() ? NOBODY : new Awaited(sure, all);
  }

  public boolean isNobody() {
    return all.isEmpty();
  }
}
