package dev.understudy.manager.health;

import dev.understudy.manager.work.Agenda;
import java.util.HashMap;
import java.util.Map;

/**
 * Remembers complaints that were withdrawn because the link recovered. Where both ends of a link
 * have had such trouble with others, the network is at fault, and removing either would not help.
 */
final class FalseAlarms {
  private static final long MEMORY_NANOS = 10_000_000_000L;

  private final Agenda agenda;
  private final Map<Integer, Map<Integer, Long>> lastNanos = new HashMap<>();

  FalseAlarms(Agenda agenda) {
    this.agenda = agenda;
    agenda.every(MEMORY_NANOS / 10, this::forget);
  }

  void record(int one, int other) {
    lastNanos.computeIfAbsent(one, unused -> new HashMap<>()).put(other, agenda.now());
    lastNanos.computeIfAbsent(other, unused -> new HashMap<>()).put(one, agenda.now());
  }

  boolean areBothTroubled(int one, int other) {
    return hasOtherThan(one, other) && hasOtherThan(other, one);
  }

  private boolean hasOtherThan(int node, int partner) {
    Map<Integer, Long> partners = lastNanos.getOrDefault(node, Map.of());
    return partners.size() > (partners.containsKey(partner) ? 1 : 0);
  }

  private void forget() {
    long oldest = agenda.now() - MEMORY_NANOS;
    lastNanos.values().forEach(partners -> partners.values().removeIf(nanos -> nanos < oldest));
    lastNanos.values().removeIf(Map::isEmpty);
  }
}
