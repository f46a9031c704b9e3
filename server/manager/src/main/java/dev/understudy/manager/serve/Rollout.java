package dev.understudy.manager.serve;

import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.NodeEntry;
import dev.understudy.protocol.Holdback;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.service.Versions;
import dev.understudy.service.schema.Schema;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Tells an operator why a heap service's new code does not run yet. */
final class Rollout {
  private static final int MOST_NAMED = 5;

  private Rollout() {}

  static List<String> warnings(ClusterState state) {
    if (state.schemas().size() < 2 || Schema.decode(state.enabledSchema()).usesStore()) {
      return List.of();
    }
    Map<Integer, Long> versions = new HashMap<>();
    Map<String, Set<String>> holders = new TreeMap<>();
    for (NodeEntry entry : state.entries()) {
      long version =
          versions.computeIfAbsent(
              entry.record().schema(),
              number -> Schema.decode(state.schemas().get(number)).version());
      if (version != Versions.UNNAMED) {
        holders
            .computeIfAbsent(Versions.name(version), name -> new LinkedHashSet<>())
            .add(NodeIds.processName(entry.record().node()));
      }
    }
    if (holders.size() < 2) {
      return List.of();
    }
    StringBuilder text = new StringBuilder("the service runs version ");
    text.append(Versions.name(Schema.decode(state.enabledSchema()).version()));
    text.append(" until all nodes have the same");
    holders.forEach(
        (version, nodes) ->
            text.append("; ").append(version).append(" is on ").append(some(nodes, "nodes")));
    return List.of(text.toString());
  }

  /** Only a primary knows which version its partition runs now. */
  static List<String> heldBack(
      ClusterState state, Function<Integer, ReportMessage.@Nullable Report> reports) {
    Set<Integer> partitions = new TreeSet<>();
    for (NodeEntry entry : state.entries()) {
      int node = entry.record().node();
      ReportMessage.Report report = reports.apply(node);
      if (report != null) {
        report.holdbacks().stream()
            .map(Holdback::partition)
            .filter(partition -> state.configOf(partition).primary().node() == node)
            .forEach(partitions::add);
      }
    }
    return partitions.isEmpty()
        ? List.of()
        : List.of(
            "%d partitions, such as %s, stay on an earlier version of the service, since version %s cannot load them. Their primaries' logs say why"
                .formatted(
                    partitions.size(),
                    partitions.stream().limit(MOST_NAMED).toList(),
                    Versions.name(Schema.decode(state.enabledSchema()).version())));
  }

  /** The names, or how many they are. */
  static String some(Set<String> names, String plural) {
    return names.size() > MOST_NAMED ? names.size() + " " + plural : String.join(", ", names);
  }
}
