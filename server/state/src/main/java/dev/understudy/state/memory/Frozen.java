package dev.understudy.state.memory;

import dev.understudy.state.engine.Attempt;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.rows.RowSource;
import dev.understudy.state.snapshot.HeapImage;
import dev.understudy.state.snapshot.Identity;
import dev.understudy.state.snapshot.SnapshotWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/** A state in memory as it was at one position, until it is released. */
record Frozen(SnapshotWriter snapshot, long estimatedBytes, Runnable release) {
  /**
   * Freezes a state. Rows are frozen at once, and copied when next written. A heap service saves
   * itself on the worker, so it must not be used until one of the callbacks has run.
   */
  static void of(
      Host host,
      int partition,
      Contents contents,
      Consumer<Frozen> then,
      Consumer<IOException> failed) {
    if (host.service().usesStore()) {
      Identity identity = host.identity(partition, contents.machine.position());
      byte[] ids = contents.machine.encodeIds();
      GroupTable table = contents.get();
      RowSource rows = table.freeze();
      SnapshotWriter snapshot = new SnapshotWriter(identity, ids, new HeapImage(), rows);
      then.accept(new Frozen(snapshot, ids.length + table.memoryBytes(), () -> table.thaw(rows)));
      return;
    }
    Attempt.offload(
        host.env(),
        () -> ofHeap(host, partition, contents),
        then,
        failure -> failed.accept(new IOException("the service cannot save: " + failure, failure)));
  }

  /** Saves a heap service, on the worker. */
  static Frozen ofHeap(Host host, int partition, Contents contents) {
    PartitionMachine machine = contents.machine;
    try {
      HeapImage heap = HeapImage.of(machine.instance());
      byte[] ids = machine.encodeIds();
      Identity identity = host.identity(partition, machine.position());
      return new Frozen(
          new SnapshotWriter(identity, ids, heap, null), ids.length + heap.sizeBytes(), () -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
