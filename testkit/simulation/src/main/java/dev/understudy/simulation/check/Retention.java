package dev.understudy.simulation.check;

import dev.understudy.manager.state.RebuiltState;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Nobody deletes what it held as a member until the full number of replicas has the state, or a log
 * keeper until two machines have, and no intact disk loses its vote.
 */
final class Retention {
  private final Map<Integer, Map<Integer, Member>> keepers = new HashMap<>();
  private final Map<Integer, Set<Integer>> unknownSinceRebuild = new HashMap<>();

  /** The partitions that have not changed since all the managers were put back to images. */
  private final BitSet underImages = new BitSet();

  /** Keepers that such managers did not know of when they recovered the partition. */
  private final Map<Integer, Set<Integer>> unknownToImages = new HashMap<>();

  private final Configurations configurations;
  private final Copies copies;
  private final Disks disks;
  private final int replicas;
  private final Verdicts verdicts;

  Retention(
      Configurations configurations, Copies copies, Disks disks, int replicas, Verdicts verdicts) {
    this.configurations = configurations;
    this.copies = copies;
    this.disks = disks;
    this.replicas = replicas;
    this.verdicts = verdicts;
  }

  void onManagersRestored() {
    underImages.set(0, configurations.slots());
  }

  void onConfigured(@Nullable Config before, Config config) {
    if (before == null) {
      keepers.remove(config.partition());
      return;
    }
    int partition = config.partition();
    Map<Integer, Member> keeping = keepers.computeIfAbsent(partition, key -> new HashMap<>());
    if (before.isRecovering()) {
      // Nothing has been saved in its history, and a rebuild of the managers may undo it.
      before.members().forEach(source -> keeping.remove(source.node()));
    } else {
      before.members().forEach(member -> keeping.put(member.node(), member));
      if (!config.isRecovering()) {
        requireCause(before, config);
      }
    }
    keeping.values().removeIf(life -> !disks.isIntact(life));
    Set<Integer> unknown = new HashSet<>(unknownKeepers(config, keeping));
    unknown.addAll(forgottenKeepers(config, keeping));
    if (Config.areTwoCopies(config.members(), config.filling())) {
      keeping.keySet().removeIf(node -> NodeIds.isLogKeeper(node) && !config.names(node));
    }
    if (config.completeMembers() >= replicas) {
      if (keeping
          .keySet()
          .removeIf(node -> config.member(node) == null && config.former(node) == null)) {
        config.members().forEach(member -> copies.of(partition, member.node()).onCountedOn());
      }
    } else if (!before.isRecovering()
        && keeping
            .keySet()
            .removeIf(node -> !config.nodes().contains(node) && !unknown.contains(node))) {
      verdicts.broken(
          "retention",
          partition,
          "a copy is let go with too few others, from " + before + " to " + config);
    }
  }

  /**
   * A rebuild cannot name a node that only lost disks knew of. If the partition then waits, that
   * node must keep its copy until it is named, or an operator has gone on without it.
   */
  private Set<Integer> unknownKeepers(Config config, Map<Integer, Member> keeping) {
    Set<Integer> unknown =
        unknownSinceRebuild.computeIfAbsent(config.partition(), key -> new HashSet<>());
    if (!config.members().isEmpty()) {
      keeping.keySet().removeAll(unknown);
      unknown.clear();
    } else if (config.version() == config.term() && RebuiltState.isUnledSinceRebuild(config)) {
      unknown.addAll(keeping.keySet());
    }
    unknown.removeAll(config.nodes());
    return unknown;
  }

  /** They cannot be named, but must keep their copies as if they were. */
  private Set<Integer> forgottenKeepers(Config config, Map<Integer, Member> keeping) {
    int partition = config.partition();
    Set<Integer> forgotten = unknownToImages.computeIfAbsent(partition, key -> new HashSet<>());
    if (underImages.get(partition) && config.forcedAt() == config.version()) {
      forgotten.addAll(keeping.keySet());
    }
    underImages.clear(partition);
    forgotten.removeAll(config.nodes());
    forgotten.retainAll(keeping.keySet());
    return forgotten;
  }

  /** A state may be on a disk unseen, so only a copy that comes later shows that it was not. */
  void onCopied(int partition, int node) {
    if (copies.of(partition, node).wasCountedOnInVain()) {
      verdicts.broken(
          "retention",
          partition,
          "a copy was let go before " + NodeIds.processName(node) + " had the state");
    }
  }

  /** A log keeper has nothing but its log. Comes before the copy is told. */
  void onReset(int partition, int node) {
    Config newest = configurations.inSlot(partition);
    Member former = newest == null ? null : newest.former(node);
    if (former != null
        && former.isLogKeeper()
        && !former.isLost()
        && disks.isIntact(former)
        && keepers.getOrDefault(partition, Map.of()).containsKey(node)
        && copies.of(partition, node).hasEntriesAfterAGap()) {
      verdicts.broken(
          "retention", partition, NodeIds.processName(node) + " emptied its log under " + newest);
    }
  }

  void onRemoved(int partition, int node) {
    Config newest = configurations.inSlot(partition);
    // The source of a recovery drops a copy that it cannot use.
    if (newest != null
        && !configurations.hasEnded(partition)
        && (newest.member(node) != null
            ? !newest.isRecovering()
            : keepers.getOrDefault(partition, Map.of()).containsKey(node))) {
      verdicts.broken(
          "retention", partition, NodeIds.processName(node) + " deleted its copy under " + newest);
    }
  }

  private void requireCause(Config before, Config config) {
    for (Member voter : ExpectedAvailability.voters(before)) {
      Member former = config.former(voter.node());
      if (former != null && former.isLost() && disks.isIntact(voter)) {
        verdicts.broken(
            "retention",
            config.partition(),
            NodeIds.processName(voter.node()) + " is intact, yet lost in " + config);
      }
    }
  }
}
