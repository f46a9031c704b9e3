package dev.understudy.simulation;

import dev.understudy.protocol.PartitionRanges;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.List;

/** The stories of an archive hold if its partitions are in streams. */
class StreamArchiveTest extends ArchiveTest {
  /** There are two, or one if that is all the partitions. */
  @Override
  Story story(Object... keysAndValues) {
    List<Object> all = new ArrayList<>(List.of(keysAndValues));
    all.addAll(List.of("settings.store", "disk", "settings.streams", 2));
    return super.story(all.toArray());
  }

  @Override
  LogMessage askAfter(long tag, Position after) {
    return new LogMessage.AskStream(tag, 1, after, PartitionRanges.of(0));
  }
}
