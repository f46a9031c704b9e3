package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.wire.Levels;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A commit is on two machines. One of them is a log keeper only if one copy is allowed and a write
 * has waited for a node. Below the third level, the partition goes on alone instead.
 */
final class TwoMachines {
  /** The wait of 8 s, on a clock that may be fast. */
  private static final long LEAST_WAIT_NANOS = 7_200_000_000L;

  private final long[] committedNanos;

  /** The version under which a long wait last ended, perhaps after a proposal had gone out. */
  private final long[] waitedAtVersion;

  /** The feature level that the managers have enabled. */
  IntSupplier level = () -> Levels.FIRST;

  private final Rules rules;
  private final Configurations configurations;
  private final Verdicts verdicts;

  TwoMachines(Rules rules, Configurations configurations, Verdicts verdicts) {
    this.configurations = configurations;
    committedNanos = new long[configurations.slots()];
    waitedAtVersion = new long[configurations.slots()];
    this.rules = rules;
    this.verdicts = verdicts;
  }

  void onCommitted(Config used, long index, long nanos) {
    int partition = used.partition();
    Config newest = configurations.inSlot(partition);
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
    if (config.primary().isLogKeeper()) {
      broken(config, "a log keeper is appointed");
    }
    if (before == null) {
      return;
    } else if (config.alone() && !before.alone() && level.getAsInt() >= Levels.THIRD) {
      broken(config, "it may acknowledge writes on one disk");
    }
    if (!ExpectedAvailability.restsOnOneNode(config)
        || ExpectedAvailability.restsOnOneNode(before)
        // A rebuild may name members that had just been replaced.
        || config.primary().equals(Member.NOBODY)) {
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
