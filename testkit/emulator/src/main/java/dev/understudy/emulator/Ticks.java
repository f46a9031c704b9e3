package dev.understudy.emulator;

import dev.understudy.env.Pacing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries out a process's {@link Pacing}: while there is a gap, its connections are read only once
 * in each. The machine counts as one core. A real loop holds back its sending for the gap and its
 * reading for half, so it has somewhat fewer frames and longer waits than this one.
 */
final class Ticks {
  private final EmulatedProcess process;
  private final List<Runnable> unread = new ArrayList<>(0);
  private @Nullable Pacing pacing;
  private long readAt;
  private long sampledAt;
  private long busyNanosAtSample;

  Ticks(EmulatedProcess process) {
    this.process = process;
  }

  /** Called by an event: reads now, or when the next tick begins. */
  void read(Runnable connection) {
    Machine machine = process.machine;
    if (pacing == null && machine.turnGapNanos > 0) {
      pacing = new Pacing(machine.turnGapNanos, this::busyShare);
    }
    long now = machine.shard.now;
    long gapNanos = pacing == null ? 0 : pacing.gapNanos(now);
    if (!unread.isEmpty()) {
      unread.add(connection);
    } else if (gapNanos == 0) {
      process.wake(connection);
    } else {
      unread.add(connection);
      readAt = Math.max(now, readAt + gapNanos);
      machine.schedule(readAt - now, Event.of(this::onTick));
    }
  }

  void onPeerRead(Pacing.Peer peer) {
    if (pacing != null) {
      pacing.onRead(peer);
    }
  }

  private void onTick() {
    List<Runnable> due = List.copyOf(unread);
    unread.clear();
    process.wakeAll(due);
  }

  private double busyShare() {
    Machine machine = process.machine;
    double share =
        (double) (machine.busyNanos - busyNanosAtSample)
            / Math.max(1, machine.shard.now - sampledAt);
    sampledAt = machine.shard.now;
    busyNanosAtSample = machine.busyNanos;
    return share;
  }
}
