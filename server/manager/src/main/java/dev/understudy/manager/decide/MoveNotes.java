package dev.understudy.manager.decide;

import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.operations.Event;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Tells the history which primaries have moved, and why. A node may ask many times a second and the
 * history is short, so each note sums up a few seconds.
 */
final class MoveNotes {
  private static final long SPAN_NANOS = 3_000_000_000L;

  private final Agenda agenda;
  private final Map<Cause, Tally> open = new HashMap<>();

  /** A node that sheds, or else one that takes. */
  private record Cause(int node, boolean sheds) {}

  private static final class Tally {
    final Set<String> others = new LinkedHashSet<>();
    int primaries;
    long waitMillis;
  }

  MoveNotes(Agenda agenda) {
    this.agenda = agenda;
  }

  /** The giver's wait is 0 if the move only evens out the counts. */
  void add(NodeView from, NodeView to, int primaries, long waitMillis) {
    boolean sheds = waitMillis > 0;
    NodeView subject = sheds ? from : to;
    Cause cause = new Cause(subject.node(), sheds);
    if (!open.containsKey(cause)) {
      agenda.after(SPAN_NANOS, () -> note(cause, subject.name()));
    }
    Tally tally = open.computeIfAbsent(cause, unused -> new Tally());
    tally.others.add((sheds ? to : from).name());
    tally.primaries += primaries;
    tally.waitMillis = Math.max(tally.waitMillis, waitMillis);
  }

  private void note(Cause cause, String name) {
    Tally tally = open.remove(cause);
    if (tally != null) {
      String what = tally.primaries + (tally.primaries == 1 ? " primary" : " primaries");
      String others = String.join(", ", tally.others);
      agenda.note(
          Event.Kind.RECONFIGURED,
          cause.node,
          cause.sheds
              ? "%s hands %s to %s, since its calls wait up to %d ms"
                  .formatted(name, what, others, tally.waitMillis)
              : "%s takes %s from %s, since it leads fewer and has room"
                  .formatted(name, what, others));
    }
  }
}
