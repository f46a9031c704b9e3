package dev.understudy.manager.serve;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.ReportMessage.Holding;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What the live nodes of one partition have said that they hold. */
final class Inspection {
  /** An empty start ends at entry 0 of term 0. */
  static final Comparator<Holding> BY_END =
      Comparator.comparingLong(Holding::lastTerm).thenComparingLong(Holding::lastIndex);

  final Config config;
  final Map<Member, Holding> holdings = new LinkedHashMap<>();

  Inspection(Config config) {
    this.config = config;
  }

  /** The life with the latest usable copy. */
  Optional<Member> source() {
    return holdings.entrySet().stream()
        .filter(each -> each.getValue().usable() && each.getValue().lastIndex() > 0)
        .max(Map.Entry.comparingByValue(BY_END))
        .map(Map.Entry::getKey);
  }

  /** What a recovery would keep. */
  Holding best() {
    return source().map(holdings::get).orElse(new Holding(config.partition(), false, 0, 0));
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
