package dev.understudy.manager.placement;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** The copysets that have two nodes in one rack, or in one zone, by how many they span. */
final class CrowdedCopysets {
  private final ToIntFunction<Copyset> span;
  private final TreeMap<Integer, Set<Copyset>> bySpan = new TreeMap<>();

  CrowdedCopysets(ToIntFunction<Copyset> span) {
    this.span = span;
  }

  void addIfCrowded(Copyset copyset) {
    int spanned = span.applyAsInt(copyset);
    if (spanned < copyset.ids.size()) {
      bySpan.computeIfAbsent(spanned, key -> new LinkedHashSet<>()).add(copyset);
    }
  }

  void remove(Copyset copyset) {
    bySpan.values().forEach(set -> set.remove(copyset));
  }

  Stream<Copyset> spanningFewerThan(int count) {
    return bySpan.headMap(count).values().stream().flatMap(Set::stream);
  }
}
