package dev.understudy.manager.state;

import dev.understudy.protocol.operations.Event;
import java.util.ArrayDeque;
import java.util.List;

/** The managers' latest decisions, numbered in the order of their commits. */
final class EventHistory {
  private static final int MOST_EVENTS = 5000;

  private final ArrayDeque<Event> events = new ArrayDeque<>();

  void add(Event event) {
    long number = event.number() != 0 || events.isEmpty() ? 0 : events.getLast().number();
    events.add(
        new Event(
            Math.max(event.number(), number + 1),
            event.wallMillis(),
            event.kind(),
            event.subject(),
            event.other(),
            event.reason()));
    if (events.size() > MOST_EVENTS) {
      events.removeFirst();
    }
  }

  List<Event> oldestFirst() {
    return List.copyOf(events);
  }
}
