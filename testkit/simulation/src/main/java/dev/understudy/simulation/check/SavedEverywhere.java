package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;

/** P1: every member of the newest configuration has synced each committed entry, and the floor. */
final class SavedEverywhere {
  private final Configurations configurations;
  private final Copies copies;
  private final Verdicts verdicts;

  SavedEverywhere(Configurations configurations, Copies copies, Verdicts verdicts) {
    this.configurations = configurations;
    this.copies = copies;
    this.verdicts = verdicts;
  }

  void onCommitted(Config used, long index, long term) {
    int partition = used.partition();
    Config newest = configurations.inSlot(partition);
    if (newest == null || used.version() > newest.version()) {
      verdicts.broken(
          "P1", partition, "a primary committed under " + used + ", which no manager has");
    } else if (newest.forcedAt() <= used.term()) {
      requireOf(newest, used, index, term);
      if (used.version() != newest.version()) {
        requireOf(used, used, index, term);
      }
    }
  }

  /** Nobody becomes a member without this entry. */
  void requireOfMembers(Config config, EntryId entry) {
    for (Member member : config.members()) {
      if (isTrusted(member)
          && !copies
              .of(config.partition(), member.node())
              .hasEverSynced(entry.index(), entry.term())) {
        verdicts.broken(
            "admission",
            config.partition(),
            "%s became a member without entry %s"
                .formatted(NodeIds.processName(member.node()), entry.index()));
      }
    }
  }

  /** A rebuild may name a member that had just been dropped, so it names none as sure. */
  private static boolean isTrusted(Member member) {
    return member.boot() != Member.DOUBTED;
  }

  private void requireOf(Config config, Config used, long index, long term) {
    for (Member member : config.members()) {
      if ((isTrusted(member) || config.version() == used.version())
          && !copies.of(used.partition(), member.node()).hasEverSynced(index, term)) {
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
  }
}
