package dev.understudy.node.mail;

import dev.understudy.protocol.NodeIds;
import java.util.LinkedHashSet;
import java.util.Set;

/** The nodes that were last heard of. Nobody says which have left for good, so the oldest go. */
final class RecentNodes {
  static final int MOST = 128;

  private final Set<Integer> oldestFirst = new LinkedHashSet<>();

  void add(int node) {
    oldestFirst.remove(node);
    oldestFirst.add(node);
    if (oldestFirst.size() > MOST) {
      oldestFirst.remove(oldestFirst.iterator().next());
    }
  }

  /** The one with the next higher number, or {@link NodeIds#NONE}. */
  int after(int node) {
    return oldestFirst.stream()
        .filter(each -> each > node)
        .min(Integer::compare)
        .orElse(NodeIds.NONE);
  }
}
