package dev.understudy.state.runs;

import dev.understudy.protocol.wire.Encoder;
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
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns one partition's snapshot into a run. */
public final class SnapshotBlocks implements RunImport.Blocks {
  private final Host host;
  private final int partition;
  private final Position position;
  private final boolean isShared;
  private final SnapshotReader reader;
  private @Nullable OrderedRows rows;
  private boolean hasAddedIds;
  private @Nullable Run made;

  SnapshotBlocks(Host host, int partition, Position position, boolean isShared) {
    this.host = host;
    this.partition = partition;
    this.position = position;
    this.isShared = isShared;
    reader = new SnapshotReader(host.identity(partition, position));
  }

  /** What a copy of a lone partition says of itself. */
  public static byte[] identityOf(int partition, Position position) {
    return new Encoder(16)
        .putVar(partition)
        .putVar(position.index())
        .putVar(position.term())
        .toBytes();
  }

  @Override
  public void read(byte[] block, RunBuilder builder) {
    OrderedRows open =
        rows == null
            ? new OrderedRows(
                builder, isShared ? SharedKeys.prefixOf(partition) : SharedKeys.NO_PREFIX)
            : rows;
    rows = open;
    reader.add(
        block,
        0,
        block.length,
        (name, count, size) -> {
          addIds(builder);
          open.group(name);
          return open::row;
        });
  }

  /** A snapshot has them before its rows, and so has a shared run. */
  private void addIds(RunBuilder builder) {
    if (isShared && !hasAddedIds) {
      hasAddedIds = true;
      builder.addIds(SharedKeys.prefixOf(partition), reader.idsSoFar());
    }
  }

  @Override
  public void end(RunBuilder builder, long hour) {
    if (rows != null) {
      byte[] ids = reader.ids();
      if (ids.length > 0) {
        // Malformed ids are refused now, and not at the partition's first write.
        RequestIds.decode(ids, host.settings().idWindowMillis());
      }
      addIds(builder);
      made = rows.end(isShared ? new byte[0] : ids, hour);
      made.throughIndex = isShared ? 0 : position.index();
    }
  }

  @Override
  public List<StoredRuns> shards() throws IOException {
    if (made == null) {
      throw new IOException("the snapshot ends early");
    }
    return List.of(new StoredRuns(Positions.of(partition, position), isShared, RunList.of(made)));
  }

  @Override
  public byte[] identity() {
    return identityOf(partition, position);
  }

  @Override
  public boolean expects(StoredRuns shard) {
    return shard.isShared() == isShared
        && shard.positions().size() == 1
        && shard.positions().positionOf(partition).equals(position);
  }
}
