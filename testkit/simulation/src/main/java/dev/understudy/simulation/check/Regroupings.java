package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Regrouping;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Every partition has one owner. Children begin exactly where their parents' commits ended, with
 * the same members and all of their partitions, and a parent commits nothing more.
 */
final class Regroupings {
  static final String RULE = "one owner";

  private final Configurations configurations;
  private final OnePrimary primaries;
  private final Verdicts verdicts;

  /** By slot, where the parents ended that have not been taken up again. */
  private final Map<Integer, EntryId> ends = new HashMap<>();

  Regroupings(Configurations configurations, OnePrimary primaries, Verdicts verdicts) {
    this.configurations = configurations;
    this.primaries = primaries;
    this.verdicts = verdicts;
  }

  /** Takes a child's first configuration. */
  void onBorn(Config child, Regrouping origin) {
    List<Config> parents = new ArrayList<>();
    for (Regrouping.Parent parent : origin.parents()) {
      int slot = configurations.streams.slotOf(parent.number());
      Config last = Objects.requireNonNull(configurations.inSlot(slot));
      EntryId committed = primaries.lastCommit(slot);
      if (!committed.equals(parent.end()) || last.term() != parent.end().term()) {
        broken(
            child,
            "%s ends, although it has committed %s under %s".formatted(parent, committed, last));
      } else if (!last.members().equals(child.members())) {
        broken(child, "its members are not those of its parent " + last);
      }
      parents.add(last);
      ends.put(slot, parent.end());
    }
    int[] before =
        parents.stream().flatMapToInt(each -> each.partitions().stream()).sorted().toArray();
    int[] after =
        origin.children().stream()
            .flatMapToInt(each -> each.partitions().stream())
            .sorted()
            .toArray();
    if (!Arrays.equals(before, after)) {
      broken(child, "the children's partitions are not the parents', in " + origin);
    }
  }

  /**
   * A configuration has taken partitions from one that is not its parent. Only an operator may let
   * it serve, if the other has committed anything.
   */
  boolean overrides(Config config, Config other) {
    return !config.members().isEmpty()
        && !config.isRecovering()
        && primaries.newestTerm(other.partition()) > config.evidence().floor().term();
  }

  void onTakenUpAgain(int slot) {
    ends.remove(slot);
  }

  void onCommitted(Config used, long index) {
    EntryId end = ends.get(used.partition());
    if (end != null && index > end.index()) {
      broken(used, "entry %d is committed in a log that has ended at %s".formatted(index, end));
    }
  }

  void broken(Config config, String text) {
    verdicts.broken(RULE, config.partitions().first(), text);
  }
}
