package dev.understudy.state.calls;

import dev.understudy.state.DiskStore;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.work.Invocation;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Work that may take one run of a heap service. It does nothing once the term has ended. */
abstract class HeapJob extends StoreJob {
  final Runner by;
  final long enabledVersion;

  /** The size of the state, if the service has run. */
  int stateBytes;

  private @Nullable HeapCall call;

  HeapJob(StoreCalls calls, Runner by) {
    super(calls);
    this.by = by;
    enabledVersion = by.shared.host.enabledVersion();
  }

  /** What to give a {@link HeapCall}, or null if the job needs none. */
  abstract @Nullable List<Request> prepare(PartitionMachine machine);

  /** See {@link HeapCall#endsBefore}. */
  boolean endsBefore(int position) {
    return false;
  }

  /** See {@link HeapCall#givesWay}. */
  boolean givesWay() {
    return false;
  }

  abstract void onReturned(HeapCall ended);

  abstract void onFailed(HeapCall ended, Throwable failure);

  @Override
  final @Nullable Invocation begin(PartitionMachine machine) {
    List<Request> requests = by.isAbandoned() ? null : prepare(machine);
    if (requests != null) {
      call = by.seat(new HeapCall(by, by.instanceForCall(machine), requests, enabledVersion));
      call.endsBefore = this::endsBefore;
      call.givesWay = this::givesWay;
    }
    return call;
  }

  @Override
  final void end() {
    HeapCall ended = Objects.requireNonNull(call);
    call = null;
    ended.settle();
    stateBytes = ended.stateBytes();
    Throwable failure = ended.failure();
    try {
      backing().afterCall();
    } catch (DiskStore.Failure unread) {
      by.discard(ended);
      throw unread;
    }
    if (by.isAbandoned()) {
      return;
    }
    if (failure == null) {
      onReturned(ended);
    } else {
      by.discard(ended);
      onFailed(ended, failure);
    }
  }

  /** There is nothing to fetch ahead. */
  @Override
  public final @Nullable Request request() {
    return null;
  }

  @Override
  public final boolean isCall() {
    return true;
  }

  @Override
  public final int weightBytes() {
    return 0;
  }
}
