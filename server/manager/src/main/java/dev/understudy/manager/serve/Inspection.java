package dev.understudy.manager.serve;

import dev.understudy.manager.decide.OperatorOrders;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.LogSummary;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.report.Remnant;
import dev.understudy.protocol.report.ReportMessage.Holding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/** What the live nodes of one partition have said that they hold. */
final class Inspection {
  /** Of those that keep as much, the one that needs least from others. */
  private static final Comparator<RecoverableReach> BY_REACH =
      Comparator.comparing(RecoverableReach::kept, RecoverableReach.BY_END)
          .thenComparing(each -> !each.cutsTail())
          .thenComparing(RecoverableReach::ownEnd, RecoverableReach.BY_END);

  final Config config;

  /** The nodes that are up, and have not answered. */
  final List<Integer> overdue = new ArrayList<>(0);

  final Map<Member, Holding> holdings = new LinkedHashMap<>();

  private final Map<Member, Holding> answers = new LinkedHashMap<>();

  Inspection(Config config) {
    this.config = config;
  }

  void add(Member life, Holding holding) {
    answers.put(life, holding);
    LogSummary log = holding.log();
    if (config.names(life.node())
        || holding.lastIndex() > 0
        || holding.remnant() != null
        || (log != null && log.lastIndex() > 0)) {
      holdings.put(life, holding);
    }
  }

  /** For a node that has restarted since it answered. */
  void forget(int node) {
    answers.keySet().removeIf(life -> life.node() == node);
    holdings.keySet().removeIf(life -> life.node() == node);
  }

  /**
   * For a node that is up but cannot be used. It is waited for if less would be kept without it.
   */
  void passOver(int node) {
    EntryId with = kept();
    forget(node);
    if (!kept().equals(with)) {
      overdue.add(node);
    }
  }

  /** Its copy is of a history that the managers have missed. */
  boolean isForgotten(Member life) {
    Holding held = answers.get(life);
    return held != null
        && config.hasForgotten(life.node(), RecoverableReach.endOf(held), held::stored);
  }

  /** The life from whose copy most can be kept. Of equal ones, a member's says most. */
  Optional<Member> source() {
    return remnantSource().or(() -> latest(life -> true));
  }

  /** The life, if any, that keeps more under streams that have ended than any does under this. */
  Optional<Member> remnantSource() {
    Optional<EntryId> own =
        latest(life -> true).map(host -> RecoverableReach.from(host, holdings).kept());
    return holdings.keySet().stream()
        .filter(life -> of(life).remnant() != null)
        .max(Comparator.comparing(this::remnantOf, Remnant.POOREST_FIRST))
        .filter(
            life ->
                own.isEmpty()
                    || (remnantOf(life).partitions() == config.partitions().size()
                        && remnantOf(life).term() > own.get().term()));
  }

  Remnant remnantOf(Member life) {
    return Objects.requireNonNull(of(life).remnant());
  }

  Optional<Member> latest(Predicate<Member> among) {
    return holdings.keySet().stream()
        .filter(among)
        .map(life -> RecoverableReach.from(life, holdings))
        .filter(each -> each.kept().index() > 0)
        .max(BY_REACH.thenComparing(each -> config.isComplete(each.host().node())))
        .map(RecoverableReach::host);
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
  OperatorOrders.Restart restartFrom(Member host, long version, String by) {
    boolean isRemnant = remnantSource().filter(host::equals).isPresent();
    RecoverableReach way = RecoverableReach.from(host, isRemnant ? Map.of() : holdings);
    return new OperatorOrders.Restart(
        config.partition(),
        version,
        host,
        !config.names(host.node()),
        way.logSource(),
        isRemnant ? null : way.kept(),
        List.copyOf(holdings.keySet()),
        by);
  }

  /** The last entry that a recovery would keep. */
  EntryId kept() {
    return remnantSource()
        .map(host -> new EntryId(remnantOf(host).term(), remnantOf(host).entries()))
        .or(() -> source().map(host -> RecoverableReach.from(host, holdings).kept()))
        .orElse(EntryId.START);
  }

  List<Integer> absent() {
    return config.nodes().stream()
        .filter(node -> holdings.keySet().stream().noneMatch(life -> life.node() == node))
        .toList();
  }
}
