package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.time.Duration;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * P4: 15 s after the last failure, each partition that has an intact replica takes writes, provided
 * that a majority of the managers can be reached.
 */
public final class BackInTime {
  public static final Duration LIMIT = Duration.ofSeconds(15);

  private final Configurations configurations;
  private final OnePrimary primaries;
  private final SavedEverywhere saved;
  private final IntPredicate hasFrailSource;
  private final Verdicts verdicts;

  BackInTime(
      Configurations configurations,
      OnePrimary primaries,
      SavedEverywhere saved,
      IntPredicate hasFrailSource,
      Verdicts verdicts) {
    this.hasFrailSource = hasFrailSource;
    this.saved = saved;
    this.configurations = configurations;
    this.primaries = primaries;
    this.verdicts = verdicts;
  }

  /** The partitions that P4 covers and that could not commit a write now, with the reasons. */
  public TreeMap<Integer, String> stuck(Conditions conditions) {
    TreeMap<Integer, String> stuck = new TreeMap<>();
    if (conditions.hasManagerQuorum() && conditions.hasEnoughNodes()) {
      for (int partition = 0; partition < configurations.partitions(); partition++) {
        Config config = configurations.of(partition);
        String obstacle = config == null ? null : obstacle(config, conditions);
        if (config != null && obstacle != null && hasIntactReplica(config, conditions)) {
          stuck.put(partition, obstacle + " in " + config);
        }
      }
    }
    return stuck;
  }

  /**
   * Blames the partitions that are stuck now and were so a moment ago, unlike one in a handover.
   */
  public void judge(Conditions conditions, Set<Integer> stuckBefore) {
    stuck(conditions)
        .forEach(
            (partition, reason) -> {
              if (stuckBefore.contains(partition)) {
                verdicts.broken("P4", partition, "15 s after the last fault, " + reason);
              }
            });
  }

  /** Whether every partition is owed service. */
  public boolean coversAll(Conditions conditions) {
    for (int partition = 0; partition < configurations.partitions(); partition++) {
      Config config = configurations.of(partition);
      if (config == null || !hasIntactReplica(config, conditions)) {
        return false;
      }
    }
    return conditions.hasManagerQuorum() && conditions.hasEnoughNodes();
  }

  /** Whether P4 covers the partition, given the managers and enough nodes. */
  public boolean hasIntactReplica(Config config, Conditions conditions) {
    if (wasRecoveredInVain(config)) {
      return false;
    }
    return config.members().stream()
            .anyMatch(
                member -> conditions.isIntact(member.node()) && config.isComplete(member.node()))
        && config.members().stream().noneMatch(member -> conditions.isOut(member.node()))
        && config.evidence().vouchers().stream().noneMatch(conditions::isOut);
  }

  /** Whether the source of a recovery lost its copy, or the empty start, before it began a term. */
  boolean wasRecoveredInVain(Config config) {
    return config.forcedAt() > primaries.newestTerm(config.partition())
        && hasFrailSource.test(config.partition())
        && config.members().stream()
            .allMatch(
                source ->
                    source.boot() == Member.LOST
                        && !saved.covers(config.partition(), source.node(), 0, config.forcedAt()));
  }

  private @Nullable String obstacle(Config config, Conditions conditions) {
    if (!primaries.hasCommittedIn(config.partition(), config.term())
        && config.solo() != Config.Solo.OFFERED) {
      return "no primary has committed";
    }
    for (Member member : config.members()) {
      if (conditions.isOut(member.node())) {
        return NodeIds.processName(member.node()) + " is out but still a member";
      }
    }
    return null;
  }
}
