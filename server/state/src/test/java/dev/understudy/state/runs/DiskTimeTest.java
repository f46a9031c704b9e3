package dev.understudy.state.runs;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.state.PartitionState;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;

/** What a cold call reports as its time at the disk. */
class DiskTimeTest implements PartitionState.Answer {
  private static final long READ_NANOS = ofMillis(200).toNanos();
  private static final int BLOCKING_READS = 10;

  private final EngineRig rig = new EngineRig(EngineRig.Kind.DISK);
  private long diskNanos;
  private boolean isParked;
  private boolean isAnswered;

  @Test
  void theWaitForABusyWorkerAfterTheFetchIsNotTheDisks() {
    for (int index = 1; index <= 50; index++) {
      rig.apply(EngineRig.entry(index));
    }
    rig.checkpoint();
    rig.crash();
    rig.start();
    rig.apply(EngineRig.entry(51));
    rig.machine.slowBlockingReads(READ_NANOS);

    long startNanos = rig.world.nanos();
    rig.state.read(ScriptedService.EVERYTHING, this);
    rig.world.await(() -> isParked, ofMinutes(1));
    RunState state = (RunState) rig.state;
    String file = state.shard.runs().all()[0].file.name;
    RunWorker worker = state.shard.worker;
    worker.queue.add(() -> block(worker, file));
    rig.world.await(() -> isAnswered, ofMinutes(1));

    long queuedNanos = rig.world.nanos() - startNanos - diskNanos;
    assertTrue(diskNanos >= READ_NANOS, diskNanos + " ns at the disk");
    assertTrue(queuedNanos >= BLOCKING_READS / 2 * READ_NANOS, queuedNanos + " ns elsewhere");
  }

  private static void block(RunWorker worker, String file) {
    try {
      for (int i = 0; i < BLOCKING_READS; i++) {
        worker.readers.reads.read(file, 0, new byte[1], 0, 1);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void onParked() {
    isParked = true;
  }

  @Override
  public void onTimed(long runningNanos, long waitedNanos, long endedNanos) {
    diskNanos = waitedNanos;
  }

  @Override
  public void accept(Status status, byte[] result) {
    isAnswered = true;
  }
}
