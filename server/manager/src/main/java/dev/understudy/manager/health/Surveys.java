package dev.understudy.manager.health;

import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.ReportMessage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which machines a primary reaches while it lacks a second one. Trying them as stand-ins would take
 * a second each, and a link that is merely full fails that test too.
 */
public final class Surveys {
  /** As a rule, the first stand-in has been admitted by then. */
  private static final long FIRST_AFTER_NANOS = 1_000_000_000L;

  /** After this long without an answer the question is taken to be lost. */
  private static final long PATIENCE_NANOS = 2 * ReportMessage.Survey.ANSWER_NANOS;

  /** The ends of a cut take turns as the primary, and this is longer than a turn. */
  private static final long LAPSE_NANOS = 7_000_000_000L;

  /** So many surveys in a row are not explained by lost packets, or by a pause. */
  private static final int LASTING_ROUNDS = 3;

  /** A greeting costs both ends a handshake, and a dial that gets nowhere next to nothing. */
  private static final int FEW_MACHINES = 16;

  private static final int MANY_MACHINES = 1024;

  private final Fleet fleet;
  private final CutPairs cutPairs;
  private final Agenda agenda;
  private final Map<Integer, Outlook> byPrimary = new HashMap<>();

  /** What the latest try of a machine has shown. */
  public enum Result {
    UNTRIED,
    REACHED,
    /** It has answered, but its link may be too bad for a stand-in. */
    REACHED_LATE,
    MISSED,
    /** The managers hear it, and the primary has missed it again and again. */
    OUT_OF_REACH
  }

  /** The first of the rounds that have missed it since it was last reached is 0 if none has. */
  private record Try(Member life, long nanos, int round, int firstMissedRound, boolean late) {}

  /** What one node has found since it began to lack a machine. */
  private static final class Outlook {
    final Map<Integer, Try> byMachine = new HashMap<>();
    long dueNanos;
    long neededNanos;
    long answeredNanos;
    int rounds;
    boolean reachesNobody;
  }

  Surveys(Fleet fleet, CutPairs cutPairs) {
    this.fleet = fleet;
    this.cutPairs = cutPairs;
    this.agenda = fleet.agenda;
    agenda.every(LAPSE_NANOS, () -> byPrimary.values().removeIf(this::hasLapsed));
  }

  /** Keeps the primary's surveys going, and has the partition reviewed with each answer. */
  public void need(NodeView primary, int partition) {
    long now = agenda.now();
    Outlook outlook = byPrimary.get(primary.node());
    if (outlook == null || hasLapsed(outlook)) {
      outlook = new Outlook();
      outlook.dueNanos = now + FIRST_AFTER_NANOS;
      byPrimary.put(primary.node(), outlook);
    }
    outlook.neededNanos = now;
    if (now >= outlook.dueNanos) {
      outlook.dueNanos = now + PATIENCE_NANOS;
      ask(primary, outlook);
    }
    fleet.starve(partition);
    agenda.reviewAt(partition, outlook.dueNanos);
  }

  private void ask(NodeView primary, Outlook outlook) {
    Map<Integer, NodeView> others = new TreeMap<>();
    fleet.views().stream()
        .filter(fleet::isInTouch)
        .forEach(view -> others.putIfAbsent(NodeIds.machine(view.node()), view));
    others.remove(NodeIds.machine(primary.node()));
    List<NodeView> targets =
        others.values().stream()
            .sorted(Comparator.comparingInt(view -> lastRound(outlook, view)))
            .limit(outlook.reachesNobody ? MANY_MACHINES : FEW_MACHINES)
            .toList();
    fleet.survey(primary, targets);
  }

  public void onSurveyed(NodeView primary, ReportMessage.Surveyed answer) {
    cutPairs.zones.onSurveyed(primary, answer);
    cutPairs.cutHealing.onSurveyed(primary, answer);
    Outlook outlook = byPrimary.get(primary.node());
    if (outlook == null) {
      return;
    }
    if (agenda.now() - outlook.answeredNanos > LAPSE_NANOS) {
      outlook.byMachine.clear();
    }
    outlook.rounds++;
    outlook.answeredNanos = agenda.now();
    outlook.dueNanos = agenda.now();
    outlook.reachesNobody = true;
    for (NodeView view : known(answer.missed())) {
      onMissed(primary, outlook, view);
    }
    for (NodeView view : known(answer.reached())) {
      outlook.byMachine.put(
          NodeIds.machine(view.node()),
          new Try(
              view.life(), agenda.now(), outlook.rounds, 0, answer.late().contains(view.node())));
      outlook.reachesNobody &= !view.health().isAlive();
    }
    fleet.reviewStarved();
  }

  private void onMissed(NodeView primary, Outlook outlook, NodeView view) {
    Try last = lastTry(outlook, view);
    int first = last == null || last.firstMissedRound == 0 ? outlook.rounds : last.firstMissedRound;
    outlook.byMachine.put(
        NodeIds.machine(view.node()),
        new Try(view.life(), agenda.now(), outlook.rounds, first, true));
    if (resultOf(primary.node(), view) == Result.OUT_OF_REACH) {
      cutPairs.onSeen(primary, view);
    }
  }

  /** What the primary has lately found of that node's machine. */
  public Result resultOf(int primary, NodeView view) {
    Outlook outlook = byPrimary.get(primary);
    Try last = outlook == null ? null : lastTry(outlook, view);
    if (outlook == null || last == null || agenda.now() - outlook.answeredNanos > LAPSE_NANOS) {
      return Result.UNTRIED;
    } else if (last.firstMissedRound == 0) {
      return last.late ? Result.REACHED_LATE : Result.REACHED;
    }
    return outlook.rounds - last.firstMissedRound + 1 >= LASTING_ROUNDS
        ? Result.OUT_OF_REACH
        : Result.MISSED;
  }

  /** How many answers the primary has given since it began to lack a machine. */
  public int rounds(int primary) {
    Outlook outlook = byPrimary.get(primary);
    return outlook == null ? 0 : outlook.rounds;
  }

  /** A try says nothing of a machine that has restarted since, or was silent to all. */
  private @Nullable Try lastTry(Outlook outlook, NodeView view) {
    Try last = outlook.byMachine.get(NodeIds.machine(view.node()));
    NodeView tried = last == null ? null : fleet.find(last.life.node());
    return last != null
            && tried != null
            && tried.life().equals(last.life)
            && fleet.isInTouch(tried)
            && tried.steadyNanos <= last.nanos
        ? last
        : null;
  }

  private int lastRound(Outlook outlook, NodeView view) {
    Try last = lastTry(outlook, view);
    return last == null ? 0 : last.round;
  }

  private List<NodeView> known(List<Integer> nodes) {
    return nodes.stream().filter(node -> fleet.find(node) != null).map(fleet::view).toList();
  }

  private boolean hasLapsed(Outlook outlook) {
    return agenda.now() - outlook.neededNanos > LAPSE_NANOS;
  }
}
