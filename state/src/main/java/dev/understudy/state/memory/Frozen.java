package dev.understudy.state.memory;

import dev.understudy.state.engine.Attempt;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.Machine;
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
   * Freezes a state. Rows are frozen after the work in the queue, and copied when next written. A
   * heap service saves itself on another thread, so it must not be used until one of the callbacks
   * has run.
   */
  static void of(
      MemoryEngine engine,
      int partition,
      Contents contents,
      Consumer<Frozen> then,
      Consumer<IOException> failed) {
    Host host = engine.host;
    Machine machine = contents.machine;
    if (host.service().usesStore()) {
      engine.queue.add(() -> ofRows(engine, partition, contents), then);
      return;
    }
    Identity identity = host.identity(partition, machine.position());
    byte[] ids = machine.encodeIds();
    Attempt.offload(
        host.env(),
        () -> save(machine),
        heap -> {
          SnapshotWriter snapshot = new SnapshotWriter(identity, ids, heap, null);
          then.accept(new Frozen(snapshot, ids.length + heap.sizeBytes(), () -> {}));
        },
        failure -> failed.accept(new IOException("the service cannot save: " + failure, failure)));
  }

  private static Frozen ofRows(MemoryEngine engine, int partition, Contents contents) {
    Identity identity = engine.host.identity(partition, contents.machine.position());
    byte[] ids = contents.machine.encodeIds();
    GroupTable table = contents.get();
    RowSource rows = table.freeze();
    return new Frozen(
        new SnapshotWriter(identity, ids, new HeapImage(), rows),
        ids.length + table.memoryBytes(),
        () -> engine.queue.add(() -> table.thaw(rows)));
  }

  private static HeapImage save(Machine machine) {
    try {
      return HeapImage.of(machine.instance());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
