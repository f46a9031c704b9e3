package dev.understudy.manager.state;

import dev.understudy.manager.ClusterPlan;
import dev.understudy.manager.placement.Layout;
import dev.understudy.manager.placement.Site;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Every partition's first configuration, which each manager works out from the same nodes. */
final class FirstLayout {
  private static final int PARTITIONS_PER_STEP = 2500;

  private final ClusterState state;
  private final ClusterPlan plan;
  private final Layout layout;

  /** Shares one list among the partitions of a copyset. */
  private final Map<List<Member>, List<Member>> sharedMembers = new HashMap<>();

  FirstLayout(ClusterState state) {
    this.state = state;
    plan = state.plan();
    List<Site> sites =
        state.entries().stream()
            .map(entry -> new Site(entry.record.node(), entry.record.rack()))
            .toList();
    layout = Layout.of(sites, plan.configs(), plan.replicas(), plan.copysetsPerNode());
  }

  Outcomes.LayoutStep stepFrom(int first) {
    int count = Math.min(PARTITIONS_PER_STEP, plan.configs() - first);
    long checksum = 0;
    for (int partition = first; partition < first + count; partition++) {
      checksum = checksum * 1_000_003 + Arrays.hashCode(layout.members(partition));
    }
    return new Outcomes.LayoutStep(count, checksum);
  }

  Config config(int number, long version) {
    int[] chosen = layout.members(number - plan.firstNumber());
    List<Member> members = Arrays.stream(chosen).sorted().mapToObj(this::lifeOf).toList();
    Config.Solo solo =
        plan.replicas() == 1
            ? Config.Solo.PLANNED
            : Member.spanTwoMachines(members) || plan.minCopies() > 1
                ? Config.Solo.FORBIDDEN
                : Config.Solo.TAKEN;
    return Config.settled(
            number,
            version,
            lifeOf(chosen[0]),
            sharedMembers.computeIfAbsent(members, List::copyOf),
            solo)
        .withStream(plan.newStream(number, version));
  }

  private Member lifeOf(int node) {
    return state.entry(node).record.life();
  }
}
