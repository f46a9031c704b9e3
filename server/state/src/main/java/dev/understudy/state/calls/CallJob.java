package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.service.call.CallPeek;
import dev.understudy.state.DiskStore;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.rows.Miss;
import dev.understudy.state.work.Invocation;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One call on its way to the worker, through the service's code, and back. */
abstract class CallJob extends StoreJob {
  /** Each repeats the work before it, so after so many a call waits for the disk on the worker. */
  private static final int MOST_MISSES = 16;

  Runner by;
  Request request;
  private final long deadlineNanos;

  private final long enabledVersion = calls.shared.host.enabledVersion();
  private @Nullable RowCall call;
  private @Nullable String warning;
  private int cost = 1;
  private boolean late;

  private byte misses;
  private @Nullable Line line;

  /** Whether the worker has left it for the {@link ParkedCalls}, and for which miss of its own. */
  private boolean isSentBack;

  private @Nullable Miss miss;

  /** The last of those whose fetch has ended. */
  private @Nullable Miss fetched;

  /** What it counts for while it is parked, or 0 if it never was. */
  long parkedBytes;

  private ParkedCalls.@Nullable Queue resumedFrom;

  CallJob(StoreCalls calls, Runner by, Request request, long deadlineNanos) {
    super(calls);
    this.deadlineNanos = deadlineNanos;
    this.by = by;
    this.request = request;
  }

  /** Takes the outcome, on the worker. It does not come if the term or the state has ended. */
  abstract void onOutcome(Effect effect);

  abstract void deliver();

  /** Comes before the outcome of a call that has erased its key. */
  void onErased() {}

  /** Comes after the outcome of a call that has run and not failed. */
  void onSucceeded(RowCall ended) {}

  /** Whether it may wait for the disk among the {@link ParkedCalls}, and not on the worker. */
  boolean mayBeParked() {
    return true;
  }

  /** A write that is parked hands in an empty entry for its index, in the order of the indexes. */
  void giveStandIn() {}

  /** The same for one that has not been to the worker. */
  void queueStandIn() {}

  /** Goes to the worker again, unless its waiter has ended it. */
  abstract boolean tryQueueAgain();

  /** Its term has ended while it was parked. */
  void onAbandoned() {}

  final Line line() {
    if (line == null) {
      line = Line.of(request, calls.shared.host.service());
    }
    return line;
  }

  /** Only callers are refused. */
  final boolean isRefusedForParking() {
    return !calls.shared.hasRoomToPark(misses > 0) && !line().equals(Line.SYSTEM);
  }

  abstract void onParked();

  void onNoRoomToFetch() {}

  /** After a failure it reads for itself, and so finds out whether its own rows are bad. */
  final void onFetched(Miss own) {
    misses = own.hasFailed() ? MOST_MISSES : misses;
    fetched = own;
  }

  final int fetchedBytes() {
    return fetched == null ? 0 : fetched.heldBytes();
  }

  final boolean tryResume(ParkedCalls.Queue from, @Nullable Miss ofItsLine) {
    fetched = fetched == null ? ofItsLine : fetched;
    resumedFrom = from;
    endWaitForDisk();
    return tryQueueAgain();
  }

  /** The outcome of a call that must not run, or null if it may. */
  @Nullable Effect screen(PartitionMachine machine) {
    return by.screen(machine, request);
  }

  @Override
  public final int cost() {
    return cost;
  }

  @Override
  public final int warm() {
    return super.warm() + by.warmEnds();
  }

  @Override
  public final long deadlineNanos() {
    return deadlineNanos;
  }

  @Override
  public final void onLate() {
    late = true;
  }

  @Override
  public final int method() {
    int from = request.offset();
    return request.handler() != null
        ? 0
        : CallPeek.methodOf(Arrays.copyOfRange(request.bytes(), from, from + request.length()));
  }

  @Override
  public final boolean isCall() {
    return true;
  }

  @Override
  public final boolean isLater() {
    return request.isLater();
  }

  @Override
  public final Request request() {
    return request;
  }

  @Override
  final @Nullable Invocation begin(PartitionMachine machine) {
    try {
      return by.isAbandoned() ? null : prepare(machine);
    } catch (DiskStore.Failure failure) {
      refuseFor(failure);
      return null;
    }
  }

  /** It will be sent again, perhaps to a replica that can read those rows. */
  private void refuseFor(DiskStore.Failure failure) {
    calls.backing.onCallFailed(failure);
    by.forgetInstance();
    onOutcome(Runner.NO_ROOM);
  }

  private @Nullable Invocation prepare(PartitionMachine machine) {
    if (by.isBehindAMiss(this)) {
      isSentBack = true;
      return null;
    }
    if (request.isWrite()) {
      request = request.within(calls.growth());
    }
    SystemHandler handler = request.handler();
    if (!late && handler != null && handler.onlyUsesRows()) {
      runOnRows(machine);
      return null;
    }
    Effect instead = late ? Runner.NO_ROOM : screen(machine);
    if (instead != null) {
      onOutcome(instead);
      return null;
    }
    Instance instance = by.instanceForCall(machine);
    // A call that has missed runs again on a new instance, as the old may be half changed.
    calls.backing.beforeCall(mayMiss() && !instance.isDear, fetched);
    call =
        calls.shared.host.service().usesStore()
            ? new StoreCall(by, instance, request)
            : new HeapCall(by, instance, List.of(request), enabledVersion);
    return by.seat(call);
  }

  private void runOnRows(PartitionMachine machine) {
    calls.backing.beforeCall(mayMiss(), fetched);
    try {
      onOutcome(Objects.requireNonNull(screen(machine)));
    } catch (Miss missed) {
      onMiss(missed);
    } finally {
      calls.backing.afterCall();
    }
  }

  private boolean mayMiss() {
    return misses < MOST_MISSES && mayBeParked() && calls.shared.host.service().usesStore();
  }

  private void onMiss(Miss missed) {
    if (isRefusedForParking()) {
      onNoRoomToFetch();
      onOutcome(Runner.NO_ROOM);
      return;
    }
    calls.shared.countParked(line(), CallHost.FETCH_BYTES);
    if (misses == 0 && calls.shared.descendingMethods.contains(method())) {
      missed.expectDescent();
    }
    by.close(line());
    isSentBack = true;
    miss = missed;
    misses++;
  }

  @Override
  final void end() {
    RowCall ended = Objects.requireNonNull(call);
    call = null;
    ended.settle();
    cost = ended.cost();
    try {
      endWith(ended, failureOf(ended));
    } catch (DiskStore.Failure unread) {
      by.discard(ended);
      refuseFor(unread);
    }
  }

  private @Nullable Throwable failureOf(RowCall ended) {
    try {
      calls.backing.afterCall();
      return ended.failure();
    } catch (DiskStore.Failure unread) {
      if (calls.backing.onCallFailed(unread)) {
        return new RowCall.LostRows(unread);
      }
      throw unread;
    }
  }

  private void endWith(RowCall ended, @Nullable Throwable failure) {
    if (by.isAbandoned()) {
      // It may have been revoked for that alone, and can be tried on the next primary.
      return;
    } else if (failure instanceof Miss missed) {
      by.discardMissed(ended);
      onMiss(missed);
      return;
    }
    if (misses > 0 && request.handler() == null) {
      noteDescent();
    }
    if (failure == null && ended.hasErased) {
      onErased();
    }
    onOutcome(
        failure == null
            ? ended.effect()
            : by.drop(calls.backing.machine(), ended, request, failure));
    if (failure == null) {
      onSucceeded(ended);
    } else if (!Runner.isSentBack(failure)) {
      warning = by.warningOf(request, failure);
    }
  }

  private void noteDescent() {
    if (calls.backing.hasDescended()) {
      calls.shared.descendingMethods.add(method());
    } else {
      calls.shared.descendingMethods.remove(method());
    }
  }

  @Override
  final void report() {
    if (warning != null) {
      calls.shared.warn(warning);
    }
    ParkedCalls.Queue from = resumedFrom;
    if (isSentBack) {
      onSentBack();
    } else {
      dropFetched();
      deliver();
    }
    if (from != null) {
      from.onAwaited();
      calls.shared.fetched.onBack();
    }
  }

  /** A read may be held for long. */
  private void dropFetched() {
    if (fetched != null) {
      fetched = null;
    }
  }

  private void onSentBack() {
    Miss own = miss;
    isSentBack = false;
    miss = null;
    if (!by.isAbandoned()) {
      calls.parked().onSentBack(this, own);
      return;
    }
    calls.shared.countParked(line(), own == null ? 0 : -CallHost.FETCH_BYTES);
    deliver();
  }

  /**
   * The node has bounded the bytes of its requests, and a slow partition's must not fill the queue.
   */
  @Override
  public final int weightBytes() {
    return 0;
  }
}
