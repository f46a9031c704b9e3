package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.Arrays;

/** P1: when a primary commits, every member of the newest configuration has synced the entry. */
final class SavedEverywhere {
  private static final int STRIDE = 3;
  private static final long[] NONE = {};

  /** For each partition: node, term, index of the furthest position that each node has synced. */
  private final long[][] synced;

  private final Configurations configurations;
  private final int replicas;
  private final Verdicts verdicts;

  SavedEverywhere(Configurations configurations, int replicas, Verdicts verdicts) {
    synced = new long[configurations.partitions()][];
    Arrays.fill(synced, NONE);
    this.configurations = configurations;
    this.replicas = replicas;
    this.verdicts = verdicts;
  }

  void onLogged(int node, int partition, long index, long term) {
    int slot = slot(partition, node);
    if (slot == synced[partition].length) {
      synced[partition] = Arrays.copyOf(synced[partition], slot + STRIDE);
      synced[partition][slot] = node;
    }
    if (!covers(partition, node, index, term)) {
      synced[partition][slot + 1] = term;
      synced[partition][slot + 2] = index;
    }
  }

  void onCommitted(Config used, long index, long term) {
    int partition = used.partition();
    Config newest = configurations.of(partition);
    if (newest == null || used.version() > newest.version()) {
      verdicts.broken(
          "P1", partition, "a primary committed under " + used + ", which no manager has");
      return;
    }
    if (newest.forcedAt() > used.term()) {
      return;
    }
    for (Member member : newest.members()) {
      require(member, used, index, term);
    }
    if (replicas > 1 && !used.alone() && !Member.spanTwoMachines(used.members())) {
      verdicts.broken(
          "R7", partition, "entry " + index + " was committed on one disk under " + used);
    }
  }

  /** R3: nobody becomes a member without all that has been committed. */
  void requireOfMembers(Config config, long index, long term) {
    for (Member member : config.members()) {
      if (member.boot() != Member.LOST && !covers(config.partition(), member.node(), index, term)) {
        verdicts.broken(
            "R3",
            config.partition(),
            "%s became a member without the committed entry %s"
                .formatted(NodeIds.processName(member.node()), index));
      }
    }
  }

  private void require(Member member, Config used, long index, long term) {
    if (member.boot() != Member.LOST && !covers(used.partition(), member.node(), index, term)) {
      verdicts.broken(
          "P1",
          used.partition(),
          "%s committed entry %s before %s had synced it"
              .formatted(
                  NodeIds.processName(used.primary().node()),
                  index,
                  NodeIds.processName(member.node())));
    }
  }

  boolean covers(int partition, int node, long index, long term) {
    long[] positions = synced[partition];
    int slot = slot(partition, node);
    return slot < positions.length
        && (positions[slot + 1] > term
            || (positions[slot + 1] == term && positions[slot + 2] >= index));
  }

  private int slot(int partition, int node) {
    long[] positions = synced[partition];
    int slot = 0;
    while (slot < positions.length && positions[slot] != node) {
      slot += STRIDE;
    }
    return slot;
  }
}
