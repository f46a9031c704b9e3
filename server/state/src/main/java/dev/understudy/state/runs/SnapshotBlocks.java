package dev.understudy.state.runs;

import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.engine.Host;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.block.SharedKeys;
import dev.understudy.state.runs.file.Positions;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunBuilder;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.file.SharedIds;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.file.Tier;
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
  private @Nullable Open open;
  private boolean hasAddedIds;
  private @Nullable Tier made;

  private record Open(OrderedRows rows, ImportedPieces pieces) {}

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
  public void read(byte[] block, ImportFiles files) {
    Open to = open == null ? begin(files) : open;
    open = to;
    reader.add(
        block,
        0,
        block.length,
        (name, count, size) -> {
          addIds(files.builder());
          if (to.rows.group(name)) {
            to.pieces.betweenGroups(isFirst -> endRun(files, isFirst));
            to.rows.goOnIn(files.builder());
          }
          return to.rows::row;
        });
  }

  private Open begin(ImportFiles files) {
    byte[] prefix = isShared ? SharedKeys.prefixOf(partition) : SharedKeys.NO_PREFIX;
    return new Open(
        new OrderedRows(files.builder(), prefix), new ImportedPieces(files, KeyRange.START));
  }

  private Run endRun(ImportFiles files, boolean isFirst) {
    if (isShared) {
      return files.builder().endSharedRun(host.events().level(), 0, 0, files.hour());
    }
    Run run = files.builder().endRun(isFirst ? reader.idsSoFar() : new byte[0], 0, 0, files.hour());
    run.throughIndex = position.index();
    return run;
  }

  /** A snapshot has them before its rows, and so has a shared run. */
  private void addIds(RunBuilder builder) {
    if (isShared && !hasAddedIds) {
      hasAddedIds = true;
      SharedIds ids = new SharedIds(position.index(), reader.idsSoFar());
      builder.addIds(SharedKeys.prefixOf(partition), ids, host.events().level());
    }
  }

  @Override
  public void end(ImportFiles files) {
    if (open != null) {
      byte[] ids = reader.ids();
      if (ids.length > 0) {
        // Malformed ids are refused now, and not at the partition's first write.
        RequestIds.decode(ids, host.settings().idWindowMillis());
      }
      addIds(files.builder());
      open.rows.endGroup();
      made = new Tier(open.pieces.end(KeyRange.END, isFirst -> endRun(files, isFirst)));
    }
  }

  @Override
  public List<StoredRuns> shards() throws IOException {
    if (made == null) {
      throw new IOException("the snapshot ends early");
    }
    return List.of(
        new StoredRuns(Positions.of(partition, position), isShared, new RunList(List.of(made))));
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
