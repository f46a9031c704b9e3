package dev.understudy.state.runs;

import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.engine.Host;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunBuilder;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.snapshot.SnapshotReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns snapshots into a run each, in one file. It is for the bulk worker. */
public final class ImportedRuns {
  private final Host host;
  private final RunBuilder builder;
  private final List<StoredRuns> made = new ArrayList<>();
  private final long firstHour;
  private @Nullable Open open;

  private record Open(int partition, Position position, SnapshotReader reader, OrderedRows rows) {}

  ImportedRuns(Host host, RunBuilder builder, long firstHour) {
    this.host = host;
    this.builder = builder;
    this.firstHour = firstHour;
  }

  /** Takes the next block of a partition's snapshot. Partitions come in ascending order. */
  public void add(int partition, Position position, byte[] bytes, int offset, int length) {
    if (open == null || partition > open.partition) {
      endRun(firstHour);
      SnapshotReader reader = new SnapshotReader(host.identity(partition, position));
      open = new Open(partition, position, reader, new OrderedRows(builder));
    } else if (partition != open.partition || !position.equals(open.position)) {
      throw new MalformedException("a block of partition " + partition + " is out of order");
    }
    OrderedRows rows = open.rows;
    open.reader.add(
        bytes,
        offset,
        length,
        (name, count, size) -> {
          rows.group(name);
          return rows::row;
        });
  }

  List<StoredRuns> end(long hour) {
    endRun(hour);
    return made;
  }

  private void endRun(long hour) {
    if (open != null) {
      byte[] ids = open.reader.ids();
      if (ids.length > 0) {
        // Malformed ids are refused now, and not at the partition's first write.
        RequestIds.decode(ids, host.settings().idWindowMillis());
      }
      Run run = open.rows.end(ids, hour);
      run.throughIndex = open.position.index();
      made.add(new StoredRuns(open.partition, open.position, List.of(run)));
    }
  }
}
