package dev.understudy.manager.decide;

import dev.understudy.manager.index.PartitionList;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.state.Outcomes;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets partitions that have lost a node share a review. Where nothing else is under way, the rules
 * see only the members and the primary, which thousands of partitions have in common. So one is
 * reviewed, and the others get its outcome or wait with it. Only the successor is chosen for each.
 */
final class SharedReviews {
  private final PartitionFacts facts;
  private final ClusterState state;
  private final PartitionHolds holds;
  private final Consumer<Draft> review;

  /** By the partition with whose next review they are due again. */
  private final Map<Integer, PartitionList> waiting = new HashMap<>();

  /** For one round, since beliefs change between them. */
  private final Map<List<Member>, List<Cohort>> byMembers = new HashMap<>();

  private List<Member> lastMembers = List.of();
  private List<Cohort> lastCohorts = List.of();
  private boolean hasLostOne;

  private static final class Cohort {
    final Config base;

    /** One for each primary that some of them end up with. */
    final List<Outcome> outcomes = new ArrayList<>();

    int @Nullable [] candidates;
    @Nullable PartitionList waiting;

    Cohort(Config base) {
      this.base = base;
    }
  }

  /** The list is null unless the lost node is still a member, so that another review is due. */
  private record Outcome(Config next, int[] holders, @Nullable PartitionList waiting) {}

  SharedReviews(PartitionFacts facts, PartitionHolds holds, Consumer<Draft> review) {
    this.facts = facts;
    this.state = facts.state;
    this.holds = holds;
    this.review = review;
  }

  void beginRound() {
    byMembers.clear();
    lastMembers = List.of();
    hasLostOne = false;
  }

  /** Takes a partition that is due. Unless it has a cohort, it is left as a draft to review. */
  void take(int partition, Round round) {
    Draft draft = round.drafts.get(partition);
    if ((draft != null && draft.reviewed) || round.isSharing(partition)) {
      return;
    }
    PartitionList others = waiting.isEmpty() ? null : waiting.remove(partition);
    if (state.hasConfig(partition)) {
      takeOne(partition, round);
    }
    for (int other : others == null ? new int[0] : others.toArray()) {
      if (round.hasRoom()) {
        take(other, round);
      } else {
        facts.agenda.reviewFirst(new int[] {other});
      }
    }
  }

  private void takeOne(int partition, Round round) {
    Config base = state.config(partition);
    Cohort cohort = round.drafts.containsKey(partition) ? null : cohortOf(base);
    if (cohort == null) {
      round.draft(partition);
    } else if (cohort.waiting != null) {
      cohort.waiting.add(partition);
    } else if (!share(cohort, base, round)) {
      lead(cohort, round.draft(partition), round);
    }
  }

  private @Nullable Cohort cohortOf(Config base) {
    if (!base.members().equals(lastMembers)) {
      lastMembers = base.members();
      lastCohorts = byMembers.computeIfAbsent(lastMembers, unused -> new ArrayList<>());
      hasLostOne = hasDown(lastMembers);
    }
    if (!hasLostOne || !isPlain(base)) {
      return null;
    }
    for (Cohort known : lastCohorts) {
      if (known.base.primary().equals(base.primary()) && known.base.solo() == base.solo()) {
        return known;
      }
    }
    Cohort cohort = new Cohort(base);
    lastCohorts.add(cohort);
    return cohort;
  }

  private boolean hasDown(List<Member> members) {
    return PartitionFacts.any(members, each -> facts.view(each).health() == Health.DOWN);
  }

  private PartitionList waitingWith(Draft draft) {
    return waiting.computeIfAbsent(draft.partition, unused -> new PartitionList());
  }

  private boolean isPlain(Config base) {
    int partition = base.partition();
    return base.stream() == null
        && isQuiet(base)
        && base.formers().isEmpty()
        && !base.isRecovering()
        && !state.hasNotes(partition)
        && !facts.failedTakeovers.concerns(partition)
        && holds.areNone();
  }

  private static boolean isQuiet(Config config) {
    return config.learners().isEmpty()
        && config.filling().isEmpty()
        && config.dismissed().isEmpty()
        && config.successor() == NodeIds.NONE;
  }

  private void lead(Cohort cohort, Draft draft, Round round) {
    review.accept(draft);
    draft.reviewed = true;
    if (!draft.isChanged()) {
      cohort.waiting = waitingWith(draft);
      return;
    }
    holds.guardSuccession(draft, round);
    Config next = draft.checkedConfig();
    if (isQuiet(next) && draft.notes().isEmpty() && next.solo() == draft.base.solo()) {
      cohort.candidates = draft.hasNewTerm() ? draft.candidates : null;
      Config model = cohort.outcomes.isEmpty() ? next : cohort.outcomes.get(0).next;
      if (model.isModelOf(next)) {
        // With the same lists, a cohort's configurations are known to be alike at a glance.
        next =
            model.alike(
                next.partition(),
                next.version(),
                next.term(),
                next.primary(),
                next.evidence().floor());
      }
      cohort.outcomes.add(
          new Outcome(next, next.holderIds(), hasDown(next.members()) ? waitingWith(draft) : null));
    }
  }

  /** Returns false if none of them has been reviewed with the primary that this one should get. */
  private boolean share(Cohort cohort, Config base, Round round) {
    int primary =
        cohort.candidates == null
            ? base.primary().node()
            : state.placement().choosePrimary(cohort.candidates);
    for (Outcome outcome : cohort.outcomes) {
      if (outcome.next.primary().node() == primary) {
        round.share(withRolesOf(outcome.next, base));
        state.placement().setPartition(base.partition(), primary, outcome.holders);
        if (outcome.waiting != null) {
          outcome.waiting.add(base.partition());
        }
        return true;
      }
    }
    return false;
  }

  /** The partition keeps all that tells of its own log. */
  private static Config withRolesOf(Config next, Config base) {
    boolean newTerm = next.term() == Outcomes.THIS_VERSION;
    Config.Evidence own = base.evidence();
    return new Config(
        base.partition(),
        Outcomes.THIS_VERSION,
        newTerm ? Outcomes.THIS_VERSION : base.term(),
        next.primary(),
        next.members(),
        next.learners(),
        next.formers(),
        next.filling(),
        next.dismissed(),
        new Config.Evidence(own.floor(), next.evidence().vouchers(), own.openings(), own.gaps()),
        newTerm ? next.released() : base.released(),
        next.successor(),
        next.solo(),
        base.forcedAt());
  }
}
