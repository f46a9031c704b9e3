package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.service.events.EventFinder;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.events.EventWriter;
import dev.understudy.state.machine.ExpireEvents;
import dev.understudy.state.rows.Changes;
import java.util.ArrayList;
import java.util.List;

/** Reads and expires events, neither of which needs the service. */
final class EventHandlers {
  private EventHandlers() {}

  static SystemHandler reading(EventQuery query) {
    return (by, machine, request) -> {
      if (by.isClosedByRestore(machine) || !by.hasRoomForResult()) {
        return Runner.NO_ROOM;
      }
      List<EventPage> pages = EventFinder.answer(query, group -> by.latestRows(machine, group));
      return new Effect(Effect.Kind.RAN, EventPage.ANSWER.toBytes(pages));
    };
  }

  static SystemHandler expiring(ExpireEvents command) {
    return (by, machine, request) -> {
      if (by.isClosedByRestore(machine)) {
        return Runner.NO_ROOM;
      }
      Changes changes = new Changes();
      List<byte[]> changed = new ArrayList<>();
      EventWriter.Sink sink =
          (group, name, value) -> {
            changed.add(group);
            if (value == null) {
              changes.delete(group, name);
            } else {
              changes.put(group, name, value);
            }
          };
      new EventWriter(group -> by.latestRows(machine, group), sink).expire(command.nowMillis());
      by.onChangedOutsideCall(changed.toArray(byte[][]::new));
      return changes.toEffect(new byte[0]);
    };
  }
}
