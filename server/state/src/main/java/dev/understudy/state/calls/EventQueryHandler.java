package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.events.EventFinder;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import dev.understudy.state.machine.PartitionMachine;
import java.util.function.Predicate;

/** Reads events for a client, whose results are bounded as those of any call. */
record EventQueryHandler(EventQuery query) implements RowsHandler {
  @Override
  public Effect run(Runner by, PartitionMachine machine, Request request) {
    Predicate<String> isOwnKey = keysOf(by);
    return Reading.of(
        by, machine, rows -> EventPage.ANSWER.toBytes(EventFinder.answer(query, rows, isOwnKey)));
  }

  /** A divided partition's feed also lists the keys that went elsewhere. */
  static Predicate<String> keysOf(Runner by) {
    int partitions = by.shared.host.events().partitions();
    return key -> Partitioning.partitionOf(key, partitions) == by.partition;
  }
}
