package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Whether the processes that really work and reach each other are enough for a partition to serve
 * without risking a saved write.
 */
public final class ExpectedAvailability {
  private final Copies copies;
  private final Disks disks;
  private final Rules rules;

  /** From the worst to the best. */
  enum Prospect {
    NONE,
    /** On one machine, once a write has waited for a second. */
    AFTER_A_WAIT,
    ON_ONE_MACHINE,
    ON_TWO_MACHINES
  }

  ExpectedAvailability(Copies copies, Disks disks, Rules rules) {
    this.copies = copies;
    this.disks = disks;
    this.rules = rules;
  }

  /** The members, and the formers that a takeover must hear if no member is sure. */
  public static List<Member> voters(Config config) {
    return Stream.concat(config.members().stream(), config.vouchers().stream()).toList();
  }

  Prospect of(Config config, Conditions conditions) {
    if (conditions.isUnheard(config.primary().node())
        || Arrays.stream(config.holderIds()).anyMatch(conditions::isUnheard)) {
      return Prospect.NONE;
    }
    Prospect best = Prospect.NONE;
    for (IntPredicate managed : conditions.majorities()) {
      for (Member leader : candidates(config)) {
        IntPredicate reached =
            node ->
                conditions.works(node)
                    && managed.test(node)
                    && conditions.areLinked(leader.node(), node);
        if (canTakeOver(leader, config, reached)) {
          Prospect prospect = withSecondMachine(leader, config, conditions, reached);
          if (prospect == Prospect.ON_TWO_MACHINES) {
            return prospect;
          }
          best = prospect.compareTo(best) > 0 ? prospect : best;
        }
      }
    }
    return best;
  }

  /** Whether some node could take over, were the managers, the links and a second machine there. */
  public boolean needsNoOperator(Config config, IntPredicate present) {
    return candidates(config).stream().anyMatch(leader -> canTakeOver(leader, config, present));
  }

  private static List<Member> candidates(Config config) {
    return config.formers().isEmpty()
        ? config.members()
        : Stream.concat(config.members().stream(), config.formers().stream()).toList();
  }

  private boolean canTakeOver(Member leader, Config config, IntPredicate reached) {
    Copies.Copy own = copies.of(config.partition(), leader.node());
    boolean hasState =
        own.hasState() && !(own.isInDoubt() && config.filling().contains(leader.node()));
    if (!reached.test(leader.node()) || !disks.isIntact(leader) || !hasState) {
      return false;
    }
    boolean hasLog = false;
    boolean hearsSure = false;
    for (Member member : config.members()) {
      if (reached.test(member.node()) && disks.isIntact(member)) {
        hasLog |=
            member.equals(leader) || own.completes(copies.of(config.partition(), member.node()));
        hearsSure |= disks.isSure(member);
      }
    }
    return hasLog
        && (hearsSure
            || voters(config).stream()
                .allMatch(
                    voter ->
                        !voter.isLost()
                            && reached.test(voter.node())
                            && !hasLostTheBestEnd(voter, config)));
  }

  /** Whether damage has cut a log that went further than any other witness's. */
  private boolean hasLostTheBestEnd(Member voter, Config config) {
    EntryId lostEnd = copies.of(config.partition(), voter.node()).endBeforeCut();
    return lostEnd != null
        && config.filling().contains(voter.node())
        && voters(config).stream()
            .allMatch(each -> copies.of(config.partition(), each.node()).endsBefore(lostEnd));
  }

  /** Whether all that the primary reaches on other machines are learners without the state. */
  boolean awaitsACopy(Config config, IntPredicate reached) {
    if (config.primary().equals(Member.NOBODY)) {
      return false;
    }
    int primary = config.primary().node();
    int[] others = holdersElsewhere(config, reached);
    return others.length > 0
        && reached.test(primary)
        && Arrays.stream(others)
            .allMatch(
                node ->
                    config.member(node) == null && !copies.of(config.partition(), node).hasState());
  }

  /** The holders in reach that are not on the primary's machine. */
  static int[] holdersElsewhere(Config config, IntPredicate reached) {
    int machine = NodeIds.machine(config.primary().node());
    return Arrays.stream(config.holderIds())
        .filter(node -> !NodeIds.isLogKeeper(node))
        .filter(node -> NodeIds.machine(node) != machine && reached.test(node))
        .toArray();
  }

  /** How long a write may wait for a learner's copy, on top of P4's limit. */
  long excusedCopyNanos() {
    return rules.minCopies() > 1 ? rules.copyNanos() : 0;
  }

  /** Whether it commits with no second node, alone or beside a log keeper. */
  public static boolean restsOnOneNode(Config config) {
    return config.solo() == Config.Solo.TAKEN || config.hasLogKeeper();
  }

  private Prospect withSecondMachine(
      Member leader, Config config, Conditions conditions, IntPredicate reached) {
    if (rules.replicas() == 1) {
      return Prospect.ON_ONE_MACHINE;
    }
    boolean isLast = true;
    for (int node : conditions.nodes()) {
      if (NodeIds.machine(node) != NodeIds.machine(leader.node())) {
        if (reached.test(node)) {
          return Prospect.ON_TWO_MACHINES;
        }
        isLast &= conditions.isOut(node) || !conditions.areLinked(leader.node(), node);
      }
    }
    if (!isLast || rules.minCopies() > 1) {
      return Prospect.NONE;
    }
    return restsOnOneNode(config) ? Prospect.ON_ONE_MACHINE : Prospect.AFTER_A_WAIT;
  }
}
