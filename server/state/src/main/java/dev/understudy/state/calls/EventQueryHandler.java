package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.service.events.EventFinder;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import dev.understudy.state.machine.PartitionMachine;
import java.util.List;

/** Reads events for a client, whose results are bounded as those of any call. */
record EventQueryHandler(EventQuery query) implements RowsHandler {
  @Override
  public Effect run(Runner by, PartitionMachine machine, Request request) {
    if (!by.hasRoomForResult()) {
      return Runner.NO_ROOM;
    }
    List<EventPage> pages = EventFinder.answer(query, group -> by.latestRows(machine, group));
    return new Effect(Effect.Kind.RAN, EventPage.ANSWER.toBytes(pages));
  }
}
