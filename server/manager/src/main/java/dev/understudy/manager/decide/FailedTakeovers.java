package dev.understudy.manager.decide;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ReportMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node that could not take a partition over from being appointed again at once. With no
 * primary no log grows, so the pause lengthens until one of the partition's nodes comes or
 * restarts, or a copy reaches that node.
 */
final class FailedTakeovers {
  private static final long FIRST_NANOS = 1_000_000_000L;

  /** When a live holder went unheard, the next try may go better at any time. */
  private static final long LONGEST_HOPEFUL_NANOS = 4_000_000_000L;

  private static final long LONGEST_NANOS = 3_600_000_000_000L;

  private static final int YIELDS_PER_ALARM = 3;

  private final Agenda agenda;
  private final Fleet fleet;
  private final Map<Integer, Map<Integer, Pause>> byPartition = new HashMap<>();

  /** By partition, the lives that were up when none of them could take over. */
  private final Map<Integer, Set<Member>> triedInVain = new HashMap<>();

  /** By partition, the live nodes that a primary has missed again and again. */
  private final Map<Integer, List<Member>> outOfReach = new HashMap<>();

  private record Pause(
      Set<Member> present,
      long copies,
      int yields,
      boolean hopeful,
      long lengthNanos,
      long untilNanos) {
    Pause ended() {
      return new Pause(present, copies, yields, hopeful, lengthNanos, 0);
    }
  }

  FailedTakeovers(Agenda agenda, Fleet fleet) {
    this.agenda = agenda;
    this.fleet = fleet;
  }

  void onYielded(Draft draft, List<Member> unheard) {
    Set<Member> present = present(draft);
    List<Member> missed =
        present.stream().filter(life -> PartitionFacts.any(unheard, life::sameDisk)).toList();
    boolean hopeful = !missed.isEmpty();
    int node = draft.primary().node();
    // One that was only blamed for its cuts is better than no primary.
    byPartition
        .getOrDefault(draft.partition, new HashMap<>())
        .replaceAll((unused, pause) -> pause.yields == 0 ? pause.ended() : pause);
    pause(draft, node, 1, hopeful);
    if (hopeful && count(draft, node) >= YIELDS_PER_ALARM) {
      outOfReach.put(draft.partition, missed);
    }
    boolean nobodyWhole =
        !PartitionFacts.any(
            draft.completeMembers(),
            member ->
                present.stream().anyMatch(member::sameDisk) && !isHopeless(draft, member.node()));
    if (count(draft, node) >= YIELDS_PER_ALARM
        && !hopeful
        && nobodyWhole
        && AwaitedWitnesses.by(draft.members(), draft.vouchers(), each -> fleet.view(each).record())
            .isNobody()
        && triedInVain.put(draft.partition, present) == null) {
      agenda.note(
          Event.Kind.ALARM,
          node,
          draft.base.name()
              + " is unavailable: no copy in reach has its state and its latest writes");
    }
  }

  /** The node was replaced for its cuts, which says nothing of its copy. */
  void onBlamed(Draft draft, int node) {
    pause(draft, node, 0, true);
  }

  /** It has had a turn, or a member that comes and goes could keep the others from theirs. */
  void onDisplaced(Draft draft, int node) {
    pause(draft, node, 1, true);
  }

  private void pause(Draft draft, int node, int newYields, boolean hopeful) {
    long longestNanos = hopeful ? LONGEST_HOPEFUL_NANOS : LONGEST_NANOS;
    Pause last = pauseOf(draft, node);
    long length =
        last == null || (last.yields == 0 && newYields > 0)
            ? FIRST_NANOS
            : Math.min(2 * last.lengthNanos, longestNanos);
    int yields = count(draft, node) + newYields;
    byPartition
        .computeIfAbsent(draft.partition, unused -> new HashMap<>())
        .put(
            node,
            new Pause(
                present(draft), copiesOf(node), yields, hopeful, length, agenda.now() + length));
  }

  private boolean isHopeless(Draft draft, int node) {
    Pause pause = pauseOf(draft, node);
    return pause != null && !pause.hopeful;
  }

  /** How often the node has given up, since anything happened that could help it. */
  int count(Draft draft, int node) {
    Pause pause = pauseOf(draft, node);
    return pause == null ? 0 : pause.yields;
  }

  /** Only a try shows who can take over, so everyone has a turn before anyone has another. */
  List<Member> leastTried(Draft draft, List<Member> lives) {
    int least = lives.stream().mapToInt(each -> count(draft, each.node())).min().orElse(0);
    return PartitionFacts.those(lives, each -> count(draft, each.node()) == least);
  }

  /** When the node may next be appointed. */
  long untilNanos(Draft draft, int node) {
    Pause pause = pauseOf(draft, node);
    if (pause != null && draft.isFilling(node) && pause.untilNanos > agenda.now() + FIRST_NANOS) {
      // Nothing else would bring a review when its copy arrives.
      agenda.reviewAt(draft.partition, agenda.now() + FIRST_NANOS);
    }
    return pause == null ? 0 : pause.untilNanos;
  }

  /** Whether its nodes have all heard each other, and further tries cannot help. */
  boolean haveAllGivenUp(Config config) {
    Set<Member> tried = triedInVain.get(config.partition());
    return tried != null && tried.containsAll(present(config));
  }

  /** Whether its takeovers keep failing for lack of an answer from nodes that are up. */
  boolean keepMissingLiveNodes(Config config) {
    List<Member> missed = outOfReach.get(config.partition());
    return missed != null && present(config).containsAll(missed);
  }

  boolean concerns(int partition) {
    return !byPartition.isEmpty() && byPartition.containsKey(partition);
  }

  /** A primary has got as far as proposing members. */
  void forget(int partition) {
    byPartition.remove(partition);
    triedInVain.remove(partition);
    outOfReach.remove(partition);
  }

  private @Nullable Pause pauseOf(Draft draft, int node) {
    Pause pause =
        byPartition.isEmpty()
            ? null
            : byPartition.getOrDefault(draft.partition, Map.of()).get(node);
    return pause != null
            && !hasHelpCome(draft, pause)
            && (!draft.isFilling(node) || pause.copies == copiesOf(node))
        ? pause
        : null;
  }

  /** The learners that a primary goes through have nothing but what it has given them. */
  private boolean hasHelpCome(Draft draft, Pause pause) {
    boolean isLed = draft.isMember(draft.primary().node());
    return present(draft).stream()
        .filter(life -> !pause.present.contains(life))
        .anyMatch(
            life -> !isLed || !draft.isLearner(life.node()) || draft.isIntactFormer(life.node()));
  }

  private long copiesOf(int node) {
    ReportMessage.Report report = fleet.view(node).report();
    return report == null ? 0 : report.copiesReceived();
  }

  private Set<Member> present(Draft draft) {
    return present(draft.config());
  }

  private Set<Member> present(Config config) {
    return config.nodes().stream()
        .map(fleet::view)
        .filter(view -> view.health().isAlive())
        .map(NodeView::life)
        .collect(Collectors.toSet());
  }
}
