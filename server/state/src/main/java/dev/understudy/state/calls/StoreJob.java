package dev.understudy.state.calls;

import dev.understudy.state.DiskStore;
import dev.understudy.state.PartitionState;
import dev.understudy.state.calls.StoreCalls.Backing;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.rows.Miss;
import dev.understudy.state.work.Invocation;
import dev.understudy.state.work.Track;
import dev.understudy.state.work.WorkQueue;
import org.jspecify.annotations.Nullable;

/** Work on a store service's partition. What is public is for fetching ahead. */
public abstract class StoreJob implements WorkQueue.Task {
  private static final byte[] NOTHING = {};
  private static final int LINE_BYTES = 64;
  private static final int WARMED_BYTES = 4096;
  private static final long LONG_CALL_NANOS = 25_000;

  /** A longer one has probably met a pause of the whole process. */
  private static final long MOST_COUNTED_NANOS = 50_000_000;

  final StoreCalls calls;

  /** What the whole partition is to wait for. */
  private @Nullable Miss miss;

  private final Track track;
  private @Nullable String damage;
  private DiskStore.@Nullable Failure failedRead;

  /** When its latest run began or, if that is over, when it ended. It is 0 while it queues. */
  private long stampNanos;

  private long runningNanos;
  private long diskNanos;
  private int longNanos;

  /** Hears what jobs will need. */
  public interface Foresight {
    /** Takes the client whose ids will be used, and a guess at the first group. */
    void expect(Backing backing, long client, byte[] group);
  }

  StoreJob(StoreCalls calls) {
    this.calls = calls;
    track = calls.track;
  }

  public final Backing backing() {
    return calls.backing;
  }

  /** Whether the worker may touch the state now. */
  public final boolean isAtHand() {
    return !calls.isClosed() && !track.isAside();
  }

  /** Reads its bytes into the processor's cache. The caller must keep the sum. */
  public int warm() {
    Request request = request();
    return request == null ? 0 : warmBytes(request.bytes(), request.offset(), request.length());
  }

  /**
   * Reads bytes that were written on another core, or long ago. The processor finds longer streams
   * by itself.
   */
  static int warmBytes(byte[] bytes, int offset, int length) {
    int sum = 0;
    for (int at = offset + Math.min(length, WARMED_BYTES) - 1; at >= offset; at -= LINE_BYTES) {
      sum += bytes[at];
    }
    return length == 0 ? 0 : sum + bytes[offset];
  }

  /** Tells of each write or call in it. */
  public void foresee(Foresight sight) {
    Request request = request();
    if (request != null) {
      sight.expect(calls.backing, request.isWrite() ? request.write().client() : 0, likelyGroup());
    }
  }

  /** What the service will run, if anything. */
  public abstract @Nullable Request request();

  /** A guess at the first group that it will use, or an empty name. */
  final byte[] likelyGroup() {
    Request request = request();
    return request == null || request.length() == 0
        ? NOTHING
        : calls
            .shared
            .host
            .service()
            .likelyGroup(request.bytes(), request.offset(), request.length());
  }

  abstract @Nullable Invocation begin(PartitionMachine machine);

  void end() {}

  abstract void report();

  /** It waits before its first run, behind another call. */
  final void beginWaitForDisk() {
    stampNanos = calls.shared.host.env().nanos();
  }

  /** From here on it only queues. */
  final void endWaitForDisk() {
    diskNanos += stampNanos == 0 ? 0 : calls.shared.host.env().nanos() - stampNanos;
    stampNanos = 0;
  }

  final void tellTimes(PartitionState.Waiter waiter) {
    waiter.onTimed(runningNanos, diskNanos, stampNanos);
  }

  @Override
  public final Track track() {
    return track;
  }

  @Override
  public final @Nullable Invocation run() {
    if (isCall()) {
      long now = calls.shared.host.env().workerNanos();
      diskNanos += stampNanos == 0 ? 0 : now - stampNanos;
      stampNanos = now;
    }
    try {
      if (calls.isClosed() || calls.backing.damage() != null) {
        return null;
      }
      Miss lacking = calls.backing.missOfMachine();
      if (lacking != null) {
        miss = lacking;
        return null;
      }
      return begin(calls.machine());
    } catch (DiskStore.Failure failure) {
      onFailure(failure);
      return null;
    } finally {
      noteHealth();
    }
  }

  /** A needless store would take the job's cache line from the loop's core. */
  private void noteHealth() {
    if (calls.backing.damage() != null) {
      damage = calls.backing.damage();
    }
    DiskStore.Failure failed = calls.backing.takeFailedRead();
    if (failed != null) {
      failedRead = failed;
    }
  }

  @Override
  public final void conclude() {
    try {
      end();
    } catch (DiskStore.Failure failure) {
      onFailure(failure);
    }
    noteHealth();
    long tookNanos = calls.shared.host.env().workerNanos() - stampNanos;
    stampNanos += tookNanos;
    runningNanos += tookNanos;
    if (isCall() && tookNanos >= LONG_CALL_NANOS) {
      longNanos = (int) Math.min(MOST_COUNTED_NANOS, longNanos + tookNanos);
    }
  }

  /** A call keeps nothing until it has ended, and nothing at all is done without the machine. */
  private void onFailure(DiskStore.Failure failure) {
    miss =
        isCall() || calls.backing.machineAtHand() == null ? calls.backing.pauseFor(failure) : null;
    if (miss == null) {
      calls.backing.onFailure(failure);
    }
  }

  @Override
  public final @Nullable Miss takeMiss() {
    Miss taken = miss;
    if (taken != null) {
      miss = null;
    }
    return taken;
  }

  @Override
  public final void finish() {
    if (damage != null) {
      calls.backing.onDamaged(damage);
    } else if (failedRead != null) {
      calls.backing.onFailedRead(failedRead);
      failedRead = null;
    }
    if (longNanos > 0) {
      calls.shared.host.events().onLongCall(calls.partition, longNanos);
      longNanos = 0;
    }
    report();
  }
}
