package dev.understudy.emulator;

import dev.understudy.env.Completion;
import dev.understudy.env.Work;
import java.io.IOException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Runs one lane's operations in order, sharing the drive's bandwidth with the others. */
final class DiskLane extends Event {
  /** Long transfers take turns on the drive in slices of this size. */
  private static final int SLICE_BYTES = 256 << 10;

  /** The trip to the lane's thread and back. */
  private static final long HANDOFF_NANOS = 20_000;

  private final EmulatedProcess process;
  private final Machine machine;
  private final ArrayDeque<Operation> queue = new ArrayDeque<>(2);

  /** One operation. What has not begun when the process dies never happens. */
  abstract static class Operation implements Runnable {
    private final Completion done;
    long bytes;
    boolean syncs;
    @Nullable IOException failure;

    Operation(long bytes, boolean syncs, Completion done) {
      this.bytes = bytes;
      this.syncs = syncs;
      this.done = done;
    }

    /** Acts on the page cache. */
    void begin() throws IOException {}

    /** Acts on what is durable, once the time for that has passed. */
    void finish() throws IOException {}

    @Override
    public final void run() {
      done.onComplete(failure);
    }
  }

  DiskLane(EmulatedProcess process) {
    this.process = process;
    machine = process.machine;
  }

  void submit(Operation operation) {
    if (process.alive) {
      process.did(Work.DISK_CALL);
      queue.add(operation);
      if (queue.size() == 1) {
        begin(operation);
      }
    }
  }

  private void begin(Operation operation) {
    try {
      operation.begin();
    } catch (IOException failure) {
      operation.failure = failure;
      operation.bytes = 0;
      operation.syncs = false;
    }
    process.did(Work.SYNC, operation.syncs ? 1 : 0);
    process.did(Work.DISK_BYTE, operation.bytes);
    machine.schedule(HANDOFF_NANOS + nextSliceNanos(operation), this);
  }

  private long nextSliceNanos(Operation operation) {
    long slice = Math.min(operation.bytes, SLICE_BYTES);
    operation.bytes -= slice;
    long nanos = slice == 0 ? 0 : machine.drive().bandwidth.carry(machine.shard.now, slice);
    return operation.bytes == 0 && operation.syncs
        ? nanos + machine.drive().drawSyncNanos()
        : nanos;
  }

  @Override
  void fire() {
    if (!process.alive) {
      queue.clear();
      return;
    }
    Operation operation = queue.element();
    if (machine.drive().isStalled()) {
      machine.drive().whenMoving(() -> machine.schedule(0, this));
    } else if (operation.bytes > 0) {
      machine.schedule(nextSliceNanos(operation), this);
    } else {
      finish(operation);
    }
  }

  private void finish(Operation operation) {
    try {
      if (operation.failure == null) {
        operation.finish();
      }
    } catch (IOException failure) {
      operation.failure = failure;
    }
    queue.remove();
    if (!queue.isEmpty()) {
      begin(queue.element());
    }
    process.wake(operation);
  }
}
