package dev.understudy.manager.decide;

import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Proposal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Keeps a partition as it is while the managers' doubts wait for one of its nodes. */
final class Holds {
  private final ClusterState state;
  private final Agenda agenda;

  /** Heard in this leadership, which is committed no later than whatever rests on it. */
  private final Set<Integer> heard = new TreeSet<>();

  private final Map<Integer, Set<Integer>> heldFor = new TreeMap<>();
  private final Map<Integer, Proposal> parked = new TreeMap<>();

  Holds(ClusterState state, Agenda agenda) {
    this.state = state;
    this.agenda = agenda;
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

  /** Gives the proposals that waited for the node. */
  List<Proposal> release(int node, Round round) {
    List<Proposal> released = new ArrayList<>();
    if (awaits(node)) {
      heard.add(node);
      round.batch.heard.add(node);
      for (int partition : heldFor.getOrDefault(node, Set.of())) {
        agenda.review(partition);
        Proposal proposal = parked.remove(partition);
        if (proposal != null) {
          released.add(proposal);
        }
      }
      heldFor.remove(node);
    }
    return released;
  }
}
