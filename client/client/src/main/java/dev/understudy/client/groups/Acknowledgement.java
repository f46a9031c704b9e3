package dev.understudy.client.groups;

import dev.understudy.service.consumers.EventId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/** Takes the ids of events, which any client may have taken, to the nodes that now deliver them. */
final class Acknowledgement {
  /** It outlasts a failover. An id that is given up costs a repeated delivery. */
  private static final long PATIENCE_NANOS = 2_000_000_000;

  private final Groups all;
  private final String group;
  private final IntConsumer then;
  private final long begunNanos;
  private List<EventId> unsent;
  private int awaitedNodes;
  private int counted;

  Acknowledgement(Groups all, String group, List<EventId> ids, IntConsumer then) {
    this.all = all;
    this.group = group;
    this.then = then;
    begunNanos = all.env.nanos();
    unsent = new ArrayList<>(ids);
  }

  /** Sends those whose node is known, and looks for the others'. */
  void goOn() {
    boolean isPatient = !all.isClosed() && all.env.nanos() - begunNanos < PATIENCE_NANOS;
    List<EventId> due = isPatient ? unsent : List.of();
    unsent = new ArrayList<>();
    Map<GroupLink, List<EventId>> byLink = new LinkedHashMap<>();
    for (EventId id : due) {
      GroupLink link = all.leaderOf(id);
      if (link == null) {
        unsent.add(id);
        all.seekLeaderOf(id);
      } else {
        byLink.computeIfAbsent(link, absent -> new ArrayList<>()).add(id);
      }
    }
    awaitedNodes += byLink.size();
    byLink.forEach(
        (link, ids) ->
            all.acknowledge(group, Map.of(link, ids), count -> onAnswer(link, ids, count)));
    if (awaitedNodes == 0 && unsent.isEmpty() && all.acknowledgements.remove(this)) {
      all.env.atEndOfTurn(() -> then.accept(counted));
    }
  }

  private void onAnswer(GroupLink from, List<EventId> ids, int count) {
    awaitedNodes--;
    counted += count;
    if (count < ids.size()) {
      ids.stream().filter(id -> !from.equals(all.leaderOf(id))).forEach(unsent::add);
    }
    goOn();
  }
}
