package dev.understudy.manager.serve;

import dev.understudy.manager.decide.Orders;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.LogSummary;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.report.ReportMessage.Holding;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/** What the live nodes of one partition have said that they hold. */
final class Inspection {
  /** An empty start ends at entry 0 of term 0. */
  private static final Comparator<Holding> BY_END =
      Comparator.comparingLong(Holding::lastTerm).thenComparingLong(Holding::lastIndex);

  final Config config;
  final Map<Member, Holding> holdings = new LinkedHashMap<>();

  private final Map<Member, Holding> answers = new LinkedHashMap<>();

  /** The nodes that the partition names, or will once it may change. */
  private final List<Integer> named;

  Inspection(Config config, List<Integer> named) {
    this.named = named;
    this.config = config;
  }

  /** A copy that the partition does not name counts only if the history may have missed it. */
  void add(Member life, Holding holding) {
    answers.put(life, holding);
    if (named.contains(life.node()) || isForgotten(life)) {
      holdings.put(life, holding);
    }
  }

  /** Its copy ends in a gap. */
  boolean isForgotten(Member life) {
    Holding held = answers.get(life);
    return held != null && config.hasForgotten(life.node(), held.lastTerm());
  }

  /** The life with the latest usable copy. Of equal ones, a member's says most. */
  Optional<Member> source() {
    return latest(life -> true);
  }

  Optional<Member> latest(Predicate<Member> among) {
    return holdings.entrySet().stream()
        .filter(each -> among.test(each.getKey()))
        .filter(each -> each.getValue().usable() && each.getValue().lastIndex() > 0)
        .max(
            Map.Entry.<Member, Holding>comparingByValue(BY_END)
                .thenComparing(each -> config.isComplete(each.getKey().node())))
        .map(Map.Entry::getKey);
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
  Orders.Restart restartFrom(Member host, long version, String by) {
    return new Orders.Restart(
        config.partition(),
        version,
        host,
        standInAfter(host).orElse(host),
        keptFrom(host),
        List.copyOf(holdings.keySet()),
        by);
  }

  /** A member that lacks the state, and whose log goes on from that life's copy. */
  private Optional<Member> standInAfter(Member host) {
    if (config.isComplete(host.node())) {
      return Optional.empty();
    }
    EntryId end = endOf(host);
    return holdings.keySet().stream()
        .filter(
            life ->
                !life.equals(host) && config.member(life.node()) != null && of(life).log() != null)
        .filter(life -> end.index() > 0 && end.index() < logOf(life).lastIndex())
        .filter(life -> leadsBackTo(end, logOf(life)))
        .findFirst();
  }

  /** Also through the logs of earlier stand-ins, as the takeover will follow it. */
  private boolean leadsBackTo(EntryId end, LogSummary log) {
    if (log.baseIndex() <= end.index()) {
      return log.termAt(end.index()) == end.term();
    }
    for (Holding held : holdings.values()) {
      LogSummary earlier = held.log();
      if (earlier != null
          && earlier.baseIndex() < log.baseIndex()
          && earlier.commonIndex(log) >= 0) {
        return leadsBackTo(end, log.extendedBackBy(earlier));
      }
    }
    return false;
  }

  private LogSummary logOf(Member life) {
    return Objects.requireNonNull(of(life).log());
  }

  private EntryId endOf(Member life) {
    Holding held = holdings.get(life);
    return held == null || !held.usable()
        ? EntryId.START
        : new EntryId(held.lastTerm(), held.lastIndex());
  }

  private EntryId keptFrom(Member host) {
    return standInAfter(host)
        .map(this::logOf)
        .map(log -> new EntryId(log.lastTerm(), log.lastIndex()))
        .orElse(endOf(host));
  }

  /** The last entry that a recovery would keep. */
  EntryId kept() {
    return source().map(this::keptFrom).orElse(EntryId.START);
  }

  List<Integer> absent() {
    return config.nodes().stream()
        .filter(node -> holdings.keySet().stream().noneMatch(life -> life.node() == node))
        .toList();
  }
}
