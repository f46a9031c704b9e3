package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A commit is on two machines, unless one copy is allowed and a write has waited for a second. */
final class TwoMachines {
  /** The wait of 8 s, on a clock that may be fast. */
  private static final long LEAST_WAIT_NANOS = 7_200_000_000L;

  private final long[] committedNanos;

  /** The version under which a long wait last ended, perhaps after a proposal had gone out. */
  private final long[] waitedAtVersion;

  private final Rules rules;
  private final Configurations configurations;
  private final Verdicts verdicts;

  TwoMachines(Rules rules, Configurations configurations, Verdicts verdicts) {
    this.configurations = configurations;
    committedNanos = new long[rules.partitions()];
    waitedAtVersion = new long[rules.partitions()];
    this.rules = rules;
    this.verdicts = verdicts;
  }

  void onCommitted(Config used, long index, long nanos) {
    int partition = used.partition();
    Config newest = configurations.of(partition);
    // A deposed primary's late commit ends no wait at its successor.
    if (newest == null || newest.term() == used.term()) {
      if (hasWaited(partition, nanos)) {
        waitedAtVersion[partition] = used.version();
      }
      committedNanos[partition] = nanos;
    }
    if (rules.replicas() > 1 && used.solo() != Config.Solo.TAKEN && !spans(used.members())) {
      broken(used, "entry " + index + " was committed on one machine");
    }
  }

  void onConfigured(@Nullable Config before, Config config, long nanos) {
    if (rules.minCopies() > 1 && restsOnAStandIn(config)) {
      broken(config, "a stand-in's log passes for the second copy that is required");
    }
    if (config.solo() != Config.Solo.TAKEN || before == null || before.solo() == config.solo()) {
      return;
    }
    if (rules.minCopies() > 1) {
      broken(config, "it goes on alone although two copies are required");
    } else if (!hasWaited(config.partition(), nanos)
        && waitedAtVersion[config.partition()] != before.version()) {
      broken(config, "it goes on alone before a write has waited");
    }
  }

  private static boolean restsOnAStandIn(Config config) {
    List<Member> whole =
        config.members().stream().filter(each -> !config.filling().contains(each.node())).toList();
    return whole.size() < config.members().size() && !spans(whole);
  }

  private boolean hasWaited(int partition, long nanos) {
    return nanos - committedNanos[partition] >= LEAST_WAIT_NANOS;
  }

  /** Whether the members are on two machines or more. */
  static boolean spans(List<Member> members) {
    for (Member member : members) {
      if (NodeIds.machine(member.node()) != NodeIds.machine(members.get(0).node())) {
        return true;
      }
    }
    return false;
  }

  private void broken(Config config, String text) {
    verdicts.broken("two machines", config.partition(), text + ", under " + config);
  }
}
