package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.service.events.EventFinder;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import dev.understudy.state.machine.PartitionMachine;

/** Reads events for a client, whose results are bounded as those of any call. */
record EventQueryHandler(EventQuery query) implements RowsHandler {
  @Override
  public Effect run(Runner by, PartitionMachine machine, Request request) {
    if (!by.hasRoomForResult()) {
      return Runner.NO_ROOM;
    }
    return Reading.of(
        by, machine, rows -> EventPage.ANSWER.toBytes(EventFinder.answer(query, rows)));
  }
}
