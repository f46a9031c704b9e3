package dev.understudy.manager.health;

import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ReportMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Weighs complaints. The suspect is probed: if it does not answer it is down. If it answers, it is
 * down only when most of its peers complain; otherwise each complaint is a cut between two nodes.
 * Early complaints bring a verdict only if most peers make one and the probe is not acknowledged.
 */
public final class Suspicions {
  /** For the answer to a probe, when the complaints leave little doubt. */
  private static final long BRIEF_NANOS = 15_000_000L;

  /** For the answer, or for more complaints, when one node alone complains of silence. */
  private static final long LONE_NANOS = 120_000_000L;

  /** A heartbeat period and more, so that every peer of a sick node has had its say. */
  private static final long CUT_NANOS = 200_000_000L;

  /** By default, a machine has been gone for at least this long at the first early complaint. */
  private static final long LEAST_OUTAGE_NANOS = 100_000_000L;

  /** For the peers of a node that has just come back to notice that it has. */
  private static final long RETURN_NANOS = 700_000_000L;

  private final Fleet fleet;
  private final CutPairs cutPairs;
  private final Agenda agenda;
  private final Map<Integer, Map<Integer, Complaint>> bySuspect = new TreeMap<>();
  private final RackCuts racks = new RackCuts();
  private final RackLosses losses;
  private boolean scheduled;

  /** The first time is when it became what it is, early or firm. The second, when it began. */
  private record Complaint(
      NodeView accuser, Member life, Suspicion suspicion, long firstNanos, long beganNanos) {
    boolean isEarly() {
      return suspicion.isEarly();
    }
  }

  public Suspicions(Fleet fleet, CutPairs cutPairs) {
    this.fleet = fleet;
    this.cutPairs = cutPairs;
    this.agenda = fleet.agenda;
    losses = new RackLosses(fleet);
  }

  /** Replaces a node's complaints with those that it sent at that time. */
  public void onComplaints(NodeView accuser, List<Suspicion> suspicions, long sentNanos) {
    List<Integer> accusing = new ArrayList<>();
    for (Suspicion suspicion : suspicions) {
      NodeView suspect = fleet.find(suspicion.suspect());
      if (suspect == null || suspect == accuser) {
        continue;
      }
      if (suspicion.reason() == Suspicion.Reason.CLOSED) {
        fleet.closedPorts().onReported(suspect);
      } else {
        accusing.add(suspect.node());
        file(accuser, suspect, suspicion);
      }
    }
    for (int node : accuser.accusing) {
      Map<Integer, Complaint> complaints = bySuspect.get(node);
      if (complaints != null && !accusing.contains(node)) {
        complaints.remove(accuser.node());
      }
    }
    accuser.accusing = List.copyOf(accusing);
    accuser.complainedNanos = sentNanos;
    if (!accusing.isEmpty()) {
      weighAfter(BRIEF_NANOS);
    }
  }

  private void file(NodeView accuser, NodeView suspect, Suspicion suspicion) {
    Map<Integer, Complaint> complaints =
        bySuspect.computeIfAbsent(suspect.node(), unused -> new TreeMap<>());
    suspect.accusedNanos = agenda.now();
    Complaint before = complaints.get(accuser.node());
    before = before == null || hasLapsed(before) ? null : before;
    boolean news = before == null || before.isEarly() != suspicion.isEarly();
    long first = before == null || news ? agenda.now() : before.firstNanos();
    long began = before == null ? first : before.beganNanos();
    complaints.put(accuser.node(), new Complaint(accuser, accuser.life(), suspicion, first, began));
    if (news && suspect.health() != Health.DOWN) {
      fleet.probe(suspect);
      if (suspicion.reason() == Suspicion.Reason.DISK_STOPPED) {
        // That is the suspect's own word, so its answer is not needed.
        weighAfter(0);
      }
    }
  }

  /** Whether a node that is up complains of this one. */
  public boolean isAccused(NodeView suspect) {
    return !standing(suspect).isEmpty();
  }

  public boolean accuses(int accuser, NodeView suspect) {
    return standing(suspect).stream().anyMatch(each -> each.accuser.node() == accuser);
  }

  private void weighAfter(long delayNanos) {
    if (!scheduled) {
      scheduled = true;
      agenda.after(delayNanos, this::weighAll);
    }
  }

  private void weighAll() {
    scheduled = false;
    bySuspect.entrySet().removeIf(e -> e.getValue().isEmpty() || fleet.find(e.getKey()) == null);
    List<Map.Entry<Integer, Map<Integer, Complaint>>> cases = new ArrayList<>(bySuspect.entrySet());
    // The hundreds that a zone's loss has condemned must not be weighed again and again.
    cases.removeIf(each -> fleet.view(each.getKey()).health() == Health.DOWN);
    cases.forEach(each -> each.getValue().values().removeIf(this::hasLapsed));
    // The most accused go first, since their own complaints then no longer count.
    cases.sort(Comparator.comparingInt(each -> -each.getValue().size()));
    List<NodeView> suspects = cases.stream().map(each -> fleet.view(each.getKey())).toList();
    boolean open = false;
    for (NodeView suspect : suspects) {
      open |= suspect.health() != Health.DOWN && !weighEarly(suspect);
      open |= suspect.health() != Health.DOWN && !weigh(suspect);
    }
    losses.weigh();
    if (open) {
      weighAfter(BRIEF_NANOS);
    }
  }

  /** Looks for a machine that nobody reaches. Returns whether the case is closed for now. */
  private boolean weighEarly(NodeView suspect) {
    long now = agenda.now();
    List<Complaint> early =
        standing(suspect).stream()
            .filter(each -> each.isEarly() && each.firstNanos > suspect.heardNanos)
            .filter(each -> countsFrom(each, suspect) <= now)
            .toList();
    if (fleet.isLenient() || !isMostPeers(early.size(), suspect)) {
      return true;
    }
    fleet.probe(suspect);
    if (now - suspect.askedNanos < BRIEF_NANOS) {
      return false;
    }
    NodeLink link = fleet.link(suspect);
    if (link == null || !link.isAcknowledged()) {
      agenda.reached("manager: an early verdict on an unreachable machine");
      long since = early.stream().mapToLong(Complaint::firstNanos).min().orElseThrow();
      fleet.doubtUnlessHeardSince(since - LEAST_OUTAGE_NANOS);
      String reason = "cannot be reached" + count(early);
      fleet.judge(suspect, Health.DOWN, Event.Kind.NODE_SILENT, reason);
      losses.onLost(suspect);
    }
    return true;
  }

  /** Weighs the firm complaints. Returns whether the case is closed for now. */
  private boolean weigh(NodeView suspect) {
    List<Complaint> all = standing(suspect);
    List<Complaint> standing = all.stream().filter(each -> !each.isEarly()).toList();
    List<Complaint> open = new ArrayList<>();
    for (Complaint complaint : standing) {
      if (cutPairs.isCut(complaint.accuser.node(), suspect.node())) {
        cutPairs.onSeen(complaint.accuser, suspect);
      } else {
        open.add(complaint);
      }
    }
    if (open.isEmpty()) {
      return true;
    }
    long now = agenda.now();
    long since = open.stream().mapToLong(each -> countsFrom(each, suspect)).min().orElseThrow();
    if (now < since) {
      return false;
    }
    String count = count(all);
    if (says(open, Suspicion.Reason.DISK_STOPPED)) {
      fleet.judge(suspect, Health.DOWN, Event.Kind.DISK_STOPPED, "has a stopped disk" + count);
      return true;
    }
    if (suspect.heardNanos < since && !showCutBetweenZones(suspect, open)) {
      fleet.probe(suspect);
      boolean dead = says(open, Suspicion.Reason.DEAD);
      // The peers of a node that is just back may all be waiting for their next dial.
      boolean sure = dead || (areIndependent(standing, suspect) && !isJustBack(suspect));
      long patience = sure ? BRIEF_NANOS : LONE_NANOS;
      if (fleet.isLenient() || now - Math.max(since, suspect.askedNanos) < patience) {
        return false;
      }
      // After an obituary, those that were heard a moment ago may have died with it.
      fleet.doubtUnlessHeardSince(dead ? since - 1 : 0);
      Event.Kind kind = dead ? Event.Kind.NODE_DEAD : Event.Kind.NODE_SILENT;
      fleet.judge(suspect, Health.DOWN, kind, (dead ? "is dead" : "is silent") + count);
      if (!dead) {
        losses.onLost(suspect);
      }
      return true;
    }
    open.forEach(complaint -> racks.note(complaint.accuser, suspect, now));
    long aired = open.stream().mapToLong(each -> airedFrom(each, suspect)).min().orElseThrow();
    if (fleet.isLenient() || now - aired < LONE_NANOS) {
      return false;
    }
    open.forEach(complaint -> cutPairs.onSeen(complaint.accuser, suspect));
    if (!isJustBack(suspect) && outvote(all, suspect)) {
      agenda.reached("manager: a live node is outvoted by its peers");
      fleet.judge(suspect, Health.DOWN, Event.Kind.NODE_STALLED, "is alive but stalled" + count);
      return true;
    }
    return recordCuts(suspect, open);
  }

  /** A node that is busy with such a cut may take long to answer a probe. */
  private boolean showCutBetweenZones(NodeView suspect, List<Complaint> complaints) {
    int zone = suspect.record.rack().zone();
    return !says(complaints, Suspicion.Reason.DEAD)
        && complaints.stream().allMatch(each -> each.accuser.record.rack().zone() != zone)
        && complaints.stream()
            .anyMatch(
                each ->
                    accuses(suspect.node(), each.accuser) || isCutOffItself(each.accuser, suspect));
  }

  private boolean outvote(List<Complaint> complaints, NodeView suspect) {
    List<Complaint> votes =
        complaints.stream().filter(each -> !isCutOffItself(each.accuser, suspect)).toList();
    return isMostPeers(votes.size(), suspect)
        && spanMachines(votes)
        && !areOfOneFarZone(votes, suspect);
  }

  /** When three zones fall apart, two complain of every node, and none would do better. */
  private boolean isCutOffItself(NodeView accuser, NodeView suspect) {
    return bySuspect.getOrDefault(accuser.node(), Map.of()).values().stream()
            .filter(each -> each.accuser != suspect && !hasLapsed(each))
            .map(each -> each.accuser.record.rack().zone())
            .filter(zone -> zone != accuser.record.rack().zone())
            .distinct()
            .count()
        > 1;
  }

  /** Whether several nodes complain, other than a few that one bad switch would explain. */
  private boolean areIndependent(List<Complaint> complaints, NodeView suspect) {
    Rack rack = complaints.get(0).accuser.record.rack();
    return complaints.stream().anyMatch(each -> !each.accuser.record.rack().equals(rack))
        || isMostPeers(complaints.size(), suspect);
  }

  /**
   * A cut between two zones makes half of a node's peers complain, and is not that node's fault.
   */
  private boolean areOfOneFarZone(List<Complaint> complaints, NodeView suspect) {
    int zone = complaints.get(0).accuser.record.rack().zone();
    return zone != suspect.record.rack().zone()
        && complaints.stream().allMatch(each -> each.accuser.record.rack().zone() == zone)
        && fleet.views().stream()
            .anyMatch(
                view ->
                    view != suspect
                        && view.health().isAlive()
                        && view.record.rack().zone() != zone);
  }

  /** The loops of one machine that is cut off may be most of a node's peers. */
  private static boolean spanMachines(List<Complaint> complaints) {
    return Member.spanTwoMachines(complaints.stream().map(Complaint::life).toList());
  }

  private boolean recordCuts(NodeView suspect, List<Complaint> open) {
    boolean closed = true;
    for (Complaint complaint : open) {
      NodeView culprit = racks.culprit(complaint.accuser, suspect, agenda.now());
      if (culprit != null
          && !isJustBack(culprit)
          && !isCutOffItself(culprit == suspect ? complaint.accuser : suspect, culprit)) {
        agenda.reached("manager: a cut is blamed on a rack");
        losses.blame(culprit, "is losing its links");
        losses.onLost(culprit);
        if (culprit == suspect) {
          return true;
        }
      } else if (agenda.now() - airedFrom(complaint, suspect) < CUT_NANOS
          || agenda.now() - complaint.accuser.changedNanos < RETURN_NANOS) {
        // An accuser that has just come back may still be dialling.
        closed = false;
      } else {
        agenda.reached("manager: a cut between two live nodes");
        cutPairs.record(complaint.accuser, suspect);
      }
    }
    return closed;
  }

  /** A live node just back from a verdict is spared another, so it can serve what only it holds. */
  private boolean isJustBack(NodeView view) {
    return agenda.now() <= fleet.probationEndNanos(view) + 2 * RETURN_NANOS;
  }

  private boolean isMostPeers(int accusers, NodeView suspect) {
    return accusers > 1 && 2 * accusers > fleet.peersOf(suspect).size();
  }

  private static String count(List<Complaint> complaints) {
    return " (" + complaints.size() + " of its peers say so)";
  }

  /** The other peers have been having their say since the complaint was an early one. */
  private long airedFrom(Complaint complaint, NodeView suspect) {
    return countsFrom(complaint, suspect, complaint.beganNanos);
  }

  private long countsFrom(Complaint complaint, NodeView suspect) {
    return countsFrom(complaint, suspect, complaint.firstNanos);
  }

  private long countsFrom(Complaint complaint, NodeView suspect, long filedNanos) {
    boolean aboutThisLife = suspect.life().equals(complaint.suspicion.life());
    if (fleet.isRegistering(suspect)) {
      return agenda.now() + RETURN_NANOS;
    }
    boolean afterReturn = filedNanos > suspect.changedNanos;
    return (aboutThisLife && afterReturn) || suspect.health() != Health.UP
        ? filedNanos
        : Math.max(filedNanos, suspect.changedNanos + RETURN_NANOS);
  }

  private List<Complaint> standing(NodeView suspect) {
    Map<Integer, Complaint> complaints = bySuspect.getOrDefault(suspect.node(), Map.of());
    return complaints.values().stream()
        .filter(each -> !hasLapsed(each) && each.accuser.health() != Health.DOWN)
        .toList();
  }

  private boolean hasLapsed(Complaint complaint) {
    return !complaint.life.equals(complaint.accuser.life())
        || agenda.now() - complaint.accuser.complainedNanos > ReportMessage.Complaints.LAPSE_NANOS;
  }

  private static boolean says(List<Complaint> complaints, Suspicion.Reason reason) {
    return complaints.stream().anyMatch(each -> each.suspicion.reason() == reason);
  }
}
