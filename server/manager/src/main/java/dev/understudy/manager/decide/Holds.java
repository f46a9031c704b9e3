package dev.understudy.manager.decide;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.NodeEntry;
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
import java.util.stream.Stream;

/** Keeps a partition as it is while the managers' doubts wait for one of its nodes. */
final class Holds {

  private final ClusterState state;
  private final Agenda agenda;
  private final Fleet fleet;

  /** Heard in this leadership, which is committed no later than whatever rests on it. */
  private final Set<Integer> heard = new TreeSet<>();

  private final Map<Integer, Set<Integer>> heldFor = new TreeMap<>();
  private final Map<Integer, Proposal> parked = new TreeMap<>();
  private final Map<Integer, List<Member>> parkedCopies = new TreeMap<>();

  Holds(Facts facts) {
    state = facts.state;
    agenda = facts.agenda;
    fleet = facts.fleet;
  }

  boolean awaits(int node) {
    return state.doubts().isUnheard(node) && !heard.contains(node);
  }

  /** If it is, it is reviewed when that may have changed. */
  boolean isHeld(int partition) {
    for (int node : state.doubts().awaitedBy(state.config(partition))) {
      if (awaits(node)) {
        heldFor.computeIfAbsent(node, unused -> new TreeSet<>()).add(partition);
        return true;
      }
    }
    return false;
  }

  void park(Proposal proposal) {
    parked.put(proposal.partition(), proposal);
  }

  /** Has the partition name that life for its copy, once it may change. */
  void parkCopy(int partition, Member life) {
    parkedCopies.computeIfAbsent(partition, unused -> new ArrayList<>()).add(life);
  }

  private void nameCopies(int partition, Round round) {
    if (parkedCopies.containsKey(partition) && !isHeld(partition)) {
      Draft draft = round.draft(partition);
      for (Member life : Objects.requireNonNull(parkedCopies.remove(partition))) {
        if (fleet.find(life.node()) != null && !draft.names(life.node())) {
          draft.keepCopyOf(life);
        }
      }
    }
  }

  /** Notes which life of a node that is awaited has answered. */
  void onAnswer(Member life, Round round) {
    NodeEntry entry = state.find(life.node());
    if (awaits(life.node()) && entry != null && !entry.record().life().equals(life)) {
      round.batch.endedUnheard.add(entry.record().life());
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

  /** Gives the proposals that waited for the node. */
  List<Proposal> release(int node, Round round) {
    List<Proposal> released = new ArrayList<>();
    if (awaits(node)) {
      heard.add(node);
      round.batch.heard.add(node);
      for (int partition : Objects.requireNonNullElse(heldFor.remove(node), Set.<Integer>of())) {
        agenda.review(partition);
        nameCopies(partition, round);
        Stream.ofNullable(parked.remove(partition)).forEach(released::add);
      }
    }
    return released;
  }
}
