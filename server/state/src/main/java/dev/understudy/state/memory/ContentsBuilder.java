package dev.understudy.state.memory;

import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.snapshot.HeapImage;
import dev.understudy.state.snapshot.SnapshotReader;
import org.jspecify.annotations.Nullable;

/** Builds a partition's state from the blocks of a checkpoint or copy, on the worker. */
final class ContentsBuilder {
  private final Host host;
  private final Position position;
  private final SnapshotReader reader;
  private final GroupTable table;

  ContentsBuilder(Host host, int partition, Position position) {
    this.host = host;
    this.position = position;
    reader = new SnapshotReader(host.identity(partition, position));
    table = new GroupTable(host.env().random().nextLong());
  }

  void add(byte[] bytes, int offset, int length) {
    reader.add(
        bytes,
        offset,
        length,
        (name, count, rowBytes) -> {
          GroupTable.Group group = table.rows(name);
          group.reserve(count, rowBytes);
          return group::put;
        });
  }

  /** Only a checkpoint can hold one. */
  void takeReleasedHeap() {
    reader.takeReleasedHeap();
  }

  @Nullable HeapImage releasedHeap() {
    return reader.releasedHeap();
  }

  Contents build() {
    return new Contents(host, table, position, reader.ids());
  }
}
