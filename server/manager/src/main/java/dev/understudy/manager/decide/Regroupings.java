package dev.understudy.manager.decide;

import dev.understudy.manager.Policy;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Outcomes;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Openings;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.Regrouping;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Levels;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Ends streams and begins others, as {@link Shares} wishes. A primary is asked for the ends of one
 * regrouping at a time. Once all have come, one decision compares their versions and sets the
 * children. An end that comes to nothing is answered as any proposal is, with a new term.
 */
public final class Regroupings {
  private static final long PATIENCE_NANOS = 1_000_000_000L;

  /** For each parent and child. Ending or beginning one takes each member about a tenth of that. */
  private static final long PAUSE_NANOS = 3_000_000L;

  /** The same for each of their partitions, in code that has not yet been compiled. */
  private static final long PARTITION_PAUSE_NANOS = 30_000;

  /** Longer than a new stream takes to show its load, and so whether it is to merge again. */
  private static final long LULL_NANOS = 6_000_000_000L;

  private final PartitionFacts facts;
  private final ClusterState state;
  private final PartitionHolds holds;
  private final Shares shares;
  private final boolean isOn;
  private final Consumer<Proposal> refuse;
  private final Map<Integer, Turns> byPrimary = new TreeMap<>();
  private long busyUntilNanos;

  /**
   * The log gets one line for all the regroupings that follow one another. An earlier leader may
   * have owed one.
   */
  private boolean isUntold;

  /** What is wished of one primary. It has been asked for the first, if that has a deadline. */
  private static final class Turns {
    final ArrayDeque<Shares.Wish> wishes = new ArrayDeque<>();
    final Map<Integer, Proposal> ends = new TreeMap<>();
    boolean isAsked;

    /** It is the greatest number while a commit is awaited. */
    long dueNanos;
  }

  Regroupings(
      PartitionFacts facts, PartitionHolds holds, Policy policy, Consumer<Proposal> refuse) {
    this.facts = facts;
    this.holds = holds;
    this.refuse = refuse;
    state = facts.state;
    isOn = policy.streamsPerLoop() > 0;
    isUntold = isOn;
    shares = new Shares(facts, policy.streamsPerLoop());
  }

  /** Whether some of its streams are about to end, which a move would put off. */
  boolean isWishedOf(Member primary) {
    return byPrimary.containsKey(primary.node());
  }

  /** Whether the counts of streams are changing, so that evening those out would be in vain. */
  boolean areUnderWay() {
    return facts.agenda.now() < busyUntilNanos;
  }

  /** Without the setting, only a stream that has a damaged partition is divided. */
  public void onReport(NodeLink link, ReportMessage.Report report) {
    boolean isDue = isOn || (state.hasStreams() && !report.stopped().isEmpty());
    if (isDue && state.isLaidOut() && state.level() >= Levels.THIRD && !link.life().isLogKeeper()) {
      link.send(new ReportMessage.AskLoads());
    }
  }

  public void onLoads(NodeView view, ReportMessage.Loads loads) {
    shares.onLoads(view, loads);
    if (!mayRegroup() || byPrimary.containsKey(view.node())) {
      return;
    }
    List<Config> divisible =
        Arrays.stream(view.entry().partitions())
            .mapToObj(state::config)
            .filter(config -> config.primary().equals(view.life()) && isFree(config))
            .toList();
    List<Config> free =
        divisible.stream().filter(each -> state.isSettled(each.partition())).toList();
    List<Shares.Wish> wishes = shares.divisionsOut(view, divisible);
    if (isOn) {
      wishes.addAll(shares.wishes(view, free));
    }
    if (!wishes.isEmpty()) {
      busyUntilNanos = facts.agenda.now() + LULL_NANOS;
    } else if (isOn && facts.agenda.rarely("manager: streams are regrouped for no reason")) {
      wishes = shares.anyWish(view, free);
    }
    if (!wishes.isEmpty()) {
      byPrimary.computeIfAbsent(view.node(), unused -> new Turns()).wishes.addAll(wishes);
      facts.agenda.wake();
    }
  }

  /** Managers that may be old images could give out a number again, until all nodes are heard. */
  private boolean mayRegroup() {
    return !state.doubts().awaitsAnyone() && !facts.agenda.isRushed();
  }

  /** Whether it still has that version, and nobody holds it but its members, which all are sure. */
  private boolean isFree(Config config) {
    int number = config.partition();
    return state.hasConfig(number)
        && state.config(number).version() == config.version()
        && (state.isSettled(number) || onlyAwaitsCopies(config))
        && !state.hasNotes(number)
        && !config.isRecovering()
        && !holds.isHeld(number);
  }

  /**
   * A damaged stream gives no copy, so it would never become whole. Children have neither learners
   * nor formers, so no disk that they would forget may hold a state or vouch for a write.
   */
  private boolean onlyAwaitsCopies(Config config) {
    return config.members().contains(config.primary())
        && Member.spanTwoMachines(config.members())
        && config.filling().isEmpty()
        && config.dismissed().isEmpty()
        && config.successor() == NodeIds.NONE
        && config.evidence().vouchers().isEmpty()
        && config.formers().stream().noneMatch(each -> facts.view(each).life().sameDisk(each));
  }

  /** Returns false if nothing waits for that end. The proposal must be current. */
  boolean takes(Member proposer, Proposal end) {
    Turns turns = byPrimary.get(proposer.node());
    if (turns == null
        || !turns.isAsked
        || turns.wishes.element().parents().stream()
            .noneMatch(
                each -> each.partition() == end.partition() && each.version() == end.version())) {
      return false;
    }
    turns.ends.put(end.partition(), end);
    facts.agenda.wake();
    return true;
  }

  /** It comes last in a round, so that any other change of a parent has been drafted. */
  void act(Round round) {
    if (!byPrimary.isEmpty()) {
      byPrimary.values().forEach(turns -> act(turns, round));
      byPrimary.values().removeIf(turns -> turns.wishes.isEmpty());
    } else if (isUntold && !areUnderWay()) {
      isUntold = false;
      List<Config> all = state.placedConfigs();
      long alone = all.stream().filter(config -> config.stream() == null).count();
      facts.agenda.log(
          "the partitions are now in %d streams, and %d are alone"
              .formatted(all.size() - alone, alone));
    }
  }

  private void act(Turns turns, Round round) {
    long now = facts.agenda.now();
    if (turns.dueNanos == Long.MAX_VALUE) {
      return;
    } else if (!turns.isAsked) {
      while (!turns.wishes.isEmpty() && !stands(turns.wishes.element(), round)) {
        turns.wishes.remove();
      }
      if (!turns.wishes.isEmpty() && now >= turns.dueNanos) {
        // A primary serves nothing from its end to the decision, so this leader must have a
        // majority.
        turns.dueNanos = Long.MAX_VALUE;
        round.mustCommit = true;
        round.afterCommit.add(() -> ask(turns));
      }
      return;
    }
    Shares.Wish wish = turns.wishes.element();
    boolean stands = stands(wish, round);
    if (stands && turns.ends.size() == wish.parents().size()) {
      decide(wish, turns.ends, round);
      isUntold |= areUnderWay();
      busyUntilNanos = areUnderWay() ? now + LULL_NANOS : 0;
      turns.dueNanos = Long.MAX_VALUE;
      round.afterCommit.add(() -> pause(turns, wish));
    } else if (!stands || now >= turns.dueNanos) {
      facts.agenda.reached("manager: a regrouping is given up");
      turns.ends.values().forEach(refuse);
      pause(turns, wish);
    } else {
      return;
    }
    turns.wishes.remove();
    turns.ends.clear();
    turns.isAsked = false;
  }

  private void pause(Turns turns, Shares.Wish last) {
    long nanos =
        PAUSE_NANOS * (last.parents().size() + last.children().size())
            + PARTITION_PAUSE_NANOS
                * last.parents().stream().mapToInt(Config::partitionCount).sum();
    turns.dueNanos = facts.agenda.now() + nanos;
    facts.agenda.after(nanos, facts.agenda::wake);
  }

  private boolean stands(Shares.Wish wish, Round round) {
    return mayRegroup()
        && (state.hasStreams() || (round.batch.nodes.isEmpty() && shares.haveAllTheDiskStore()))
        && wish.parents().stream()
            .allMatch(each -> isFree(each) && !round.changes(each.partition()))
        && wish.parents().get(0).members().stream()
            .allMatch(each -> facts.isRunning(each) && facts.view(each).record().isAccepting());
  }

  private void ask(Turns turns) {
    List<Config> parents = turns.wishes.element().parents();
    NodeLink link = facts.fleet.link(facts.view(parents.get(0).primary()));
    turns.isAsked = true;
    turns.dueNanos = facts.agenda.now() + PATIENCE_NANOS;
    if (link != null) {
      link.send(
          new ReportMessage.End(
              parents.stream().map(Config::partition).toList(),
              parents.stream().map(Config::version).toList()));
    }
  }

  private void decide(Shares.Wish wish, Map<Integer, Proposal> ends, Round round) {
    facts.agenda.reached("manager: streams are regrouped");
    List<Config> parents = wish.parents();
    Config any = parents.get(0);
    round.begin(
        new Regrouping(
                ends.values().stream()
                    .map(
                        end ->
                            new Regrouping.Parent(
                                end.partition(), Objects.requireNonNull(end.basis()).floor()))
                    .toList(),
                wish.children().stream()
                    .map(each -> new Regrouping.Child(round.newStream(), each))
                    .toList(),
                parents.stream().mapToLong(Config::term).max().orElseThrow(),
                any.primary(),
                any.members(),
                any.solo(),
                any.forcedAt(),
                sharedOpenings(parents),
                sharedGaps(parents))
            .firstConfigs(Outcomes.THIS_VERSION));
  }

  /** Their indexes are of other logs, so they are put where they exclude no entry. */
  private static Openings sharedOpenings(List<Config> parents) {
    List<Openings> all = parents.stream().map(each -> each.evidence().openings()).toList();
    Function<Function<Openings, List<EntryId>>, List<EntryId>> terms =
        kind ->
            all.stream()
                .flatMap(each -> kind.apply(each).stream())
                .map(EntryId::term)
                .distinct()
                .sorted()
                .map(term -> new EntryId(term, Long.MAX_VALUE))
                .toList();
    long forgotten = all.stream().mapToLong(Openings::forgottenTerm).max().orElseThrow();
    return new Openings(List.of(), List.of(), forgotten)
        .with(new Openings(terms.apply(Openings::doubted), terms.apply(Openings::restarted), 0));
  }

  /** A term that any parent knows of is none that the managers have forgotten. */
  private static List<Config.Gap> sharedGaps(List<Config> parents) {
    Map<Long, Config.Gap> byEnd = new TreeMap<>();
    parents.stream()
        .flatMap(each -> each.evidence().gaps().stream())
        .forEach(
            gap ->
                byEnd.merge(
                    gap.beforeTerm(),
                    gap,
                    BinaryOperator.maxBy(Comparator.comparingLong(Config.Gap::afterTerm))));
    return List.copyOf(byEnd.values());
  }
}
