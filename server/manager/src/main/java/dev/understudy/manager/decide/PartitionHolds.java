package dev.understudy.manager.decide;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Proposal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a partition as it is while the managers' doubts wait for one of its nodes, or a recovery
 * asks what they hold.
 */
final class PartitionHolds {

  private final ClusterState state;
  private final Agenda agenda;
  private final Fleet fleet;

  /** Heard in this leadership, which is committed no later than whatever rests on it. */
  private final Set<Integer> heard = new TreeSet<>();

  private final Map<Integer, Set<Integer>> heldFor = new TreeMap<>();
  private final Map<Integer, Proposal> parked = new TreeMap<>();
  private final Map<Integer, List<Member>> parkedCopies = new TreeMap<>();

  /** How many recoveries keep each partition from having a primary. */
  private final Map<Integer, Integer> stilled = new TreeMap<>();

  private final Consumer<Proposal> resume;

  /** The callback gets each proposal that has waited, once it may be taken. */
  PartitionHolds(PartitionFacts facts, Consumer<Proposal> resume) {
    this.resume = resume;
    state = facts.state;
    agenda = facts.agenda;
    fleet = facts.fleet;
  }

  boolean awaits(int node) {
    return state.doubts().isUnheard(node) && !heard.contains(node);
  }

  /** Whether no partition is held, or has anything left from that. */
  boolean areNone() {
    return !state.doubts().awaitsAnyone() && parkedCopies.isEmpty() && stilled.isEmpty();
  }

  /** If it is, it is reviewed when that may have changed. */
  boolean isHeld(int partition) {
    for (int node : state.doubts().awaitedBy(state.config(partition))) {
      if (awaits(node)) {
        heldFor.computeIfAbsent(node, unused -> new TreeSet<>()).add(partition);
        return true;
      }
    }
    return stilled.containsKey(partition);
  }

  /** Ends the partition's term, unless the managers' doubts forbid it, and begins no other. */
  void still(int partition, Round round) {
    if (!isHeld(partition)) {
      round.draft(partition).vacate();
    }
    stilled.merge(partition, 1, Integer::sum);
  }

  void release(int partition) {
    stilled.computeIfPresent(partition, (unused, count) -> count == 1 ? null : count - 1);
    reconsider(partition);
  }

  private void reconsider(int partition) {
    agenda.review(partition);
    Stream.ofNullable(parked.remove(partition)).forEach(resume);
  }

  void park(Proposal proposal) {
    parked.put(proposal.partition(), proposal);
  }

  @Nullable Proposal parked(int partition) {
    return parked.get(partition);
  }

  /** Has the partition name that life for its copy, once it may change. */
  void parkCopy(int partition, Member life) {
    parkedCopies.computeIfAbsent(partition, unused -> new ArrayList<>()).add(life);
  }

  /** For a partition that is not held. */
  void nameCopies(Draft draft) {
    for (Member life :
        Objects.requireNonNullElse(parkedCopies.remove(draft.partition), List.<Member>of())) {
      if (fleet.find(life.node()) != null && !draft.names(life.node())) {
        draft.keepCopyOf(life);
      }
    }
  }

  /**
   * Gives the draft in which a node is to lose its copy. If it is awaited, what it knew is gone, so
   * no member's being sure by the managers' records counts any more.
   */
  Draft beforeLoss(int partition, int node, Round round) {
    Draft draft = round.draft(partition);
    if (awaits(node) && state.doubts().awaitedBy(draft.base).contains(node)) {
      agenda.reached("manager: a witness is lost before it was heard");
      state.doubts().gapsAfter(draft.base).forEach(draft::addGap);
      draft.doubtEveryone();
    }
    return draft;
  }

  /** A node that has restarted is heard only once its disk has been judged. */
  void onRestarted(Member ended, Round round) {
    if (awaits(ended.node())) {
      round.batch.endedUnheard.add(ended);
      onHeard(ended.node(), round);
    }
  }

  /** A partition that is free to change must not come to wait for a node that it has just named. */
  void withdrawUnheardLearners(Draft draft) {
    if (draft.learners.removeIf(learner -> awaits(learner.node()))) {
      agenda.reviewAt(draft.partition, agenda.now() + PartitionFacts.UNHEARD_RECHECK_NANOS);
    }
  }

  /**
   * A primary that ended unheard may have been the only node to know of a forgotten drop, so the
   * next term must not rest on one backup that is sure by the managers' records.
   */
  void guardSuccession(Draft draft, Round round) {
    Member last = draft.base.primary();
    if (draft.hasNewTerm()
        && (state.doubts().hasEndedUnheard(last) || round.batch.endedUnheard.contains(last))) {
      draft.doubtBackups();
    }
  }

  void onHeard(int node, Round round) {
    if (awaits(node)) {
      heard.add(node);
      round.batch.heard.add(node);
      Objects.requireNonNullElse(heldFor.remove(node), Set.<Integer>of()).forEach(this::reconsider);
    }
  }
}
