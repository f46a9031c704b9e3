package dev.understudy.manager.serve;

import dev.understudy.manager.decide.Planner;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.ReportMessage.Holding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What the live nodes of one partition have said that they hold. */
final class Inspection {
  /** An empty start ends at entry 0 of term 0. */
  static final Comparator<Holding> BY_END =
      Comparator.comparingLong(Holding::lastTerm).thenComparingLong(Holding::lastIndex);

  final Config config;
  final Map<Member, Holding> holdings = new LinkedHashMap<>();

  private final Map<Member, Holding> answers = new LinkedHashMap<>();

  private final List<Member> diverged = new ArrayList<>();

  Inspection(Config config) {
    this.config = config;
  }

  /** A copy that the partition does not name counts only if the history may have missed it. */
  void add(Member life, Holding holding) {
    answers.put(life, holding);
    if (config.nodes().contains(life.node())
        || isForgotten(life)
        || config.evidence().isWrittenOff(life.node())) {
      holdings.put(life, holding);
    }
  }

  /** Its last write is in a gap, or its last opening is. */
  boolean isForgotten(Member life) {
    Holding held = answers.get(life);
    return held != null
        && config.hasForgotten(life.node(), Math.max(held.lastTerm(), held.writtenTerm()));
  }

  /** That life has reported committed writes that the history lacks. */
  void noteDiverged(Member life) {
    diverged.add(life);
  }

  /** The longest written-off log of the term in which one has such writes. */
  Optional<Member> passedOver() {
    Predicate<Member> writtenOff = life -> config.evidence().isWrittenOff(life.node());
    return latest(writtenOff.and(diverged::contains))
        .map(life -> of(life).lastTerm())
        .filter(term -> term >= config.forcedAt())
        .flatMap(term -> latest(writtenOff.and(life -> of(life).lastTerm() == term)));
  }

  /** Whether every node that is named or was written off has answered. */
  boolean hasHeardAll() {
    return absent().isEmpty()
        && config.evidence().writtenOff().stream()
            .allMatch(each -> answerer(each.node(), each.disk()).isPresent());
  }

  /**
   * The life with the latest usable copy. Terms that only opened do not put a copy ahead of a
   * forgotten history.
   */
  Optional<Member> source() {
    Optional<Member> forgotten = latest(this::isForgotten);
    return forgotten.isPresent() && of(forgotten.get()).lastTerm() > writtenTerm()
        ? forgotten
        : latest(life -> true);
  }

  Optional<Member> latest(Predicate<Member> among) {
    return holdings.entrySet().stream()
        .filter(each -> among.test(each.getKey()))
        .filter(each -> each.getValue().usable() && each.getValue().lastIndex() > 0)
        .max(Map.Entry.comparingByValue(BY_END))
        .map(Map.Entry::getKey);
  }

  /**
   * No later term of the present history has a write on a node that answered. Of equal logs, one
   * that began as a copy can tell less than one that did not.
   */
  long writtenTerm() {
    return holdings.keySet().stream()
        .filter(life -> !isForgotten(life))
        .map(this::of)
        .collect(
            Collectors.toMap(
                held -> new EntryId(held.lastTerm(), held.lastIndex()),
                Holding::writtenTerm,
                (one, other) -> Math.min(one, other),
                LinkedHashMap::new))
        .values()
        .stream()
        .reduce(0L, Math::max);
  }

  Holding of(Member life) {
    return Objects.requireNonNull(answers.get(life));
  }

  /** The life that answered from that disk. */
  Optional<Member> answerer(int node, long disk) {
    return answers.keySet().stream()
        .filter(life -> life.node() == node && life.disk() == disk)
        .findFirst();
  }

  /** Going on from that life's copy. */
  Planner.Restart restartFrom(Member host, long version, String by) {
    Holding held = holdings.get(host);
    EntryId kept =
        held == null || !held.usable()
            ? EntryId.START
            : new EntryId(held.lastTerm(), held.lastIndex());
    return new Planner.Restart(
        config.partition(), version, host, kept, List.copyOf(holdings.keySet()), by);
  }

  /** What a recovery would keep. */
  Holding best() {
    return source()
        .map(holdings::get)
        .orElse(new Holding(config.partition(), false, 0, 0, 0, null));
  }

  /** What a recovery would give up, in sentences. */
  String loss() {
    String kept =
        source()
            .map(
                life ->
                    "It would go on from the copy on %s, whose log ends at entry %d. Every write acknowledged after that entry would be lost."
                        .formatted(NodeIds.processName(life.node()), best().lastIndex()))
            .orElse("No live node has a usable copy: it would start EMPTY, losing every write.");
    List<Integer> absent = absent();
    return absent.isEmpty()
        ? kept
        : "%s No answer came from %s, which may hold more; whatever is there would be discarded."
            .formatted(kept, Wait.names(absent, ", "));
  }

  List<Integer> absent() {
    return config.nodes().stream()
        .filter(node -> holdings.keySet().stream().noneMatch(life -> life.node() == node))
        .toList();
  }
}
