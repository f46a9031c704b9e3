package dev.understudy.state.memory;

import dev.understudy.state.engine.Host;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.rows.RowSource;
import dev.understudy.state.snapshot.SnapshotId;
import dev.understudy.state.snapshot.SnapshotWriter;

/** A state in memory as it was at one position, until it is released. */
record Frozen(SnapshotWriter snapshot, long estimatedBytes, long rowBytes, Runnable release) {
  /** Freezes a state, on the worker. Its rows are copied when they are next written. */
  static Frozen of(Host host, int partition, Contents contents) {
    SnapshotId identity = host.identity(partition, contents.machine.position());
    byte[] ids = contents.machine.encodeIds();
    GroupTable table = contents.get();
    RowSource rows = table.freeze();
    SnapshotWriter snapshot = new SnapshotWriter(identity, ids, rows);
    return new Frozen(
        snapshot, ids.length + table.memoryBytes(), table.rowBytes(), () -> table.thaw(rows));
  }
}
