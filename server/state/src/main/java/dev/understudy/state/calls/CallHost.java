package dev.understudy.state.calls;

import dev.understudy.env.Environment;
import dev.understudy.env.Slots;
import dev.understudy.env.Throttle;
import dev.understudy.protocol.Entry;
import dev.understudy.service.ClassReloads;
import dev.understudy.state.engine.Host;
import dev.understudy.state.saved.CheckedStates;
import dev.understudy.state.work.Turns;
import dev.understudy.state.work.WorkQueue;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.IntHashSet;

/** What the calls of all of a loop's partitions share. Any thread may use its counts. */
public final class CallHost {
  /** Less than this is bounded well enough by the number of requests that a node takes. */
  static final int UNCOUNTED_BYTES = 1024;

  /** A write up to this size is not refused for what other partitions have yet to commit. */
  static final int SMALL_WRITE_BYTES = 64 << 10;

  /** What a fetch is taken to bring. */
  static final int FETCH_BYTES = 16 << 10;

  /** Enough fetches to keep a disk busy. */
  private static final long LEAST_PARKED_BYTES = 1 << 20;

  /** That is a thousand fetches. More would only wait. */
  private static final long MOST_PARKED_BYTES = 16 << 20;

  /** As a divisor of the room for changes. */
  private static final int STAGED_SHARE = 4;

  private static final long GROWTH_GAP_NANOS = 50_000_000L;

  public final Host host;
  public final WorkQueue queue;
  final CallLimits limits;
  final ClassReloads reloads;
  final long tableSeed;

  /** Results that have not been sent, and changes that have not been applied. */
  final AtomicLong openBytes = new AtomicLong();

  /** The part of those that writes take. */
  final AtomicLong uncommittedBytes = new AtomicLong();

  /** What the writes that are running have changed, in whole steps. */
  final AtomicLong changingBytes = new AtomicLong();

  /** What the calls that are running have read, in whole steps. */
  final AtomicLong readBytes = new AtomicLong();

  /** What callers' {@link ParkedCalls} hold, with the blocks that are being fetched for them. */
  private final AtomicLong parkedBytes = new AtomicLong();

  /** The calls that were revoked and still run. Another like them would only strand a thread. */
  final List<RowCall> strays = new ArrayList<>(0);

  /** The partitions that may have an instance of the service. It is for the loop. */
  final Set<StoreCalls> running = new LinkedHashSet<>();

  /** For the loop only. */
  final Slots<CallToRead> heldReads = new Slots<>();

  /** For the loop only: each partition's newest write that waits to run alone, if it has one. */
  final Slots<CallToWrite> lastQueuedWrites = new Slots<>();

  final FetchedCalls fetched;
  final LargeFetches largeFetches;
  public final StagedRuns stagedRuns;
  final CheckedStates checkedStates = new CheckedStates();

  /** Only the worker changes it. */
  final Slots<Entry> pendingEntries = new Slots<>();

  /** For the worker only. */
  final Chains chains = new Chains();

  /**
   * For the worker only: the methods whose last cold call descended. Such a call reads a summary
   * and then a page, which one fetch can bring together.
   */
  final IntHashSet descendingMethods = new IntHashSet();

  /** A large heap state takes several times its room while it is saved and loaded again. */
  final Turns largeSaves = new Turns(2);

  private Instance.Seat seat = new Instance.Seat();
  private final Throttle alarms = Throttle.ofAlarms();
  private final Throttle warnings = Throttle.ofWarnings();
  private long reviewGrowthAtNanos;
  private int unwarned;
  private int knownGeneration;

  public CallHost(Host host, WorkQueue queue, long tableSeed) {
    this.host = host;
    this.queue = queue;
    this.tableSeed = tableSeed;
    limits = host.settings().calls();
    reloads = host.service().reloads();
    fetched = new FetchedCalls(queue);
    largeFetches = new LargeFetches(queue, parkingBytes());
    stagedRuns =
        new StagedRuns(
            host.env(), host.observer(), queue, host.settings().writeBackBytes() / STAGED_SHARE);
    queue.whenHeapFills(this::onHeapFilling);
    queue.whenOthersFillHeap(this::renewInstances);
    queue.atEachTick(this::freeRetiredClasses);
  }

  /** Each partition or worker that gets no call would keep another generation's static fields. */
  private void freeRetiredClasses() {
    int generation = reloads.generation();
    if (generation != knownGeneration) {
      knownGeneration = generation;
      running.forEach(StoreCalls::forgetRetiredInstance);
      queue.add(() -> seat = new Instance.Seat());
    }
  }

  /** A service's fields are only a cache, so they can be let go at any time. */
  private void renewInstances() {
    running.forEach(StoreCalls::renewInstance);
  }

  private void onHeapFilling(int percent) {
    renewInstances();
    if (alarms.lets(host.env().nanos())) {
      String remedy =
          running.isEmpty() ? "" : " Its instances are replaced, which frees their own fields.";
      host.env()
          .log(
              Environment.Level.ALARM,
              "The heap is " + percent + "% full. The service may be keeping too much." + remedy);
    }
  }

  /** The writes that have run may have filled a disk for those still queued. It is for the loop. */
  void reviewGrowth() {
    long now = host.env().nanos();
    if (now >= reviewGrowthAtNanos) {
      reviewGrowthAtNanos = now + GROWTH_GAP_NANOS;
      lastQueuedWrites.forEach(CallToWrite::reviewGrowth);
    }
  }

  /** Seats a call that is about to run, on the worker. One that runs aside keeps its seat. */
  Instance.Seat seat(RowCall call) {
    if (seat.call != null && !seat.call.hasReturned()) {
      seat = new Instance.Seat();
    }
    seat.call = call;
    return seat;
  }

  /** A call whose rows have been fetched in part gets more, or that work would be lost. */
  boolean hasRoomToPark(boolean hasBegun) {
    return parkedBytes.get() < (hasBegun ? 2 : 1) * parkingBytes();
  }

  private long parkingBytes() {
    long cacheShare = Math.max(LEAST_PARKED_BYTES, host.settings().cacheBytes() / 4);
    return Math.min(MOST_PARKED_BYTES, cacheShare);
  }

  /**
   * Timers, messages and jobs are never refused here, so they would take all of the callers' room.
   * The node has bounded their bytes, and a partition's have one fetch at a time.
   */
  void countParked(Line line, long moreBytes) {
    if (!line.equals(Line.SYSTEM)) {
      parkedBytes.addAndGet(moreBytes);
    }
  }

  /** Past half of the limit, the rest is kept for partitions that hold nothing. */
  boolean hasRoom(long partitionOpenBytes) {
    return openBytes.get() < limits.readBytes() / (partitionOpenBytes == 0 ? 1 : 2);
  }

  /** The same for a write that is about to run. */
  boolean hasRoomToWrite(long partitionUncommittedBytes) {
    return partitionUncommittedBytes == 0 || uncommittedBytes.get() < limits.uncommittedBytes() / 2;
  }

  /** Whether a large write may go on, beside so many bytes of writes that are still running. */
  boolean hasRoomForLarge(long othersChangingBytes) {
    return uncommittedBytes.get() + othersChangingBytes < limits.uncommittedBytes();
  }

  /**
   * Idle instances may still point to the seat of a call that ran aside or was large, and would
   * keep it all.
   */
  void vacate(Instance.Seat taken, RowCall ended) {
    if ((taken != seat || ended.changedBytes > SMALL_WRITE_BYTES) && taken.call == ended) {
      taken.call = null;
    }
  }

  /** Tells the operator of a dropped call, at most once a second. It is for the loop. */
  public void warn(String message) {
    Environment env = host.env();
    env.reached("a call is dropped");
    if (!warnings.lets(env.nanos())) {
      unwarned++;
      return;
    }
    String earlier = unwarned == 0 ? "" : " (" + unwarned + " more were dropped before it)";
    env.log(Environment.Level.WARN, message + earlier);

    unwarned = 0;
  }
}
