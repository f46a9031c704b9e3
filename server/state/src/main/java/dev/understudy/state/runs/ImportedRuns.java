package dev.understudy.state.runs;

import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.engine.Host;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.block.SharedKeys;
import dev.understudy.state.runs.file.Positions;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunBuilder;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.snapshot.SnapshotReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns snapshots into one run. It is for the bulk worker. */
public final class ImportedRuns {
  private final Host host;
  public final RunBuilder builder;
  private final boolean isShared;
  private final Positions.Builder positions = new Positions.Builder();
  private boolean hasAddedIds;
  private @Nullable Open open;

  private record Open(int partition, Position position, SnapshotReader reader, OrderedRows rows) {}

  ImportedRuns(Host host, RunBuilder builder, boolean isShared) {
    this.host = host;
    this.builder = builder;
    this.isShared = isShared;
  }

  /** Takes the next block of a partition's snapshot. Partitions come in ascending order. */
  public void add(int partition, Position position, byte[] bytes, int offset, int length) {
    if (open == null || partition > open.partition) {
      endPartition();
      SnapshotReader reader = new SnapshotReader(host.identity(partition, position));
      open =
          new Open(
              partition,
              position,
              reader,
              new OrderedRows(
                  builder, isShared ? SharedKeys.prefixOf(partition) : SharedKeys.NO_PREFIX));
      positions.add(partition, position);
      hasAddedIds = false;
    } else if (partition != open.partition || !position.equals(open.position)) {
      throw new MalformedException("a block of partition " + partition + " is out of order");
    }
    Open adding = open;
    OrderedRows rows = open.rows;
    open.reader.add(
        bytes,
        offset,
        length,
        (name, count, size) -> {
          addIds(adding);
          rows.group(name);
          return rows::row;
        });
  }

  /** It is empty if no block has come. */
  List<StoredRuns> end(long hour) {
    if (open == null) {
      return List.of();
    }
    byte[] ids = endPartition();
    Run run = builder.endRun(isShared ? new byte[0] : ids, 0, 0, hour);
    run.throughIndex = isShared ? 0 : open.position.index();
    return List.of(new StoredRuns(positions.build(), isShared, RunList.of(run)));
  }

  /** A snapshot has them before its rows, and so has a shared run. */
  private void addIds(Open partition) {
    if (isShared && !hasAddedIds) {
      hasAddedIds = true;
      builder.addIds(SharedKeys.prefixOf(partition.partition), partition.reader.idsSoFar());
    }
  }

  /** Returns its request ids. */
  private byte[] endPartition() {
    if (open == null) {
      return new byte[0];
    }
    byte[] ids = open.reader.ids();
    if (ids.length > 0) {
      // Malformed ids are refused now, and not at the partition's first write.
      RequestIds.decode(ids, host.settings().idWindowMillis());
    }
    addIds(open);
    open.rows.endGroup();
    return ids;
  }
}
