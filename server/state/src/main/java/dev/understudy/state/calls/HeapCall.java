package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.state.Growth;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.saved.HeapMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One run of a heap service: a load if that is needed, some calls, and a save unless it only reads.
 * Each of those has the limits to itself.
 */
final class HeapCall extends RowCall {
  /** A load or a save may take so many times a call's time. */
  private static final int PATIENCE_WITH_STATE = 16;

  /** What a load and two saves may allocate for each byte of the state, before they are blamed. */
  private static final int MEMORY_PER_STATE_BYTE = 128;

  /** With the longest result and the most changes, their entry still fits in a frame. */
  private static final int ENOUGH_RESULT_BYTES = 256 << 10;

  /** Of timers and messages. A write must not be blamed for what those before it have changed. */
  private static final int ENOUGH_ROW_BYTES = 1 << 20;

  private static final int LOADING = -1;
  private static final int SAVING = -2;

  private final HeapMachine heap;
  private final List<Request> requests;
  private final long enabledVersion;
  private final List<byte[]> results = new ArrayList<>();

  /** The position of the request that is running, or one of the two above. */
  private volatile int part = LOADING;

  private volatile boolean hasSlowCall;

  /** Says of a later request's position whether the run is to end before it. */
  IntPredicate endsBefore = position -> false;

  /** Whether it is to leave the heap to others, with no outcome. It is asked on the loop. */
  BooleanSupplier givesWay = () -> false;

  /** With no requests, it passes the state to the enabled version. */
  HeapCall(Runner runner, Instance instance, List<Request> requests, long enabledVersion) {
    super(
        runner,
        instance,
        onlyReads(requests) ? null : new Changes(),
        requests.isEmpty() ? Growth.ANY : requests.get(0).growth());
    heap = instance.heap();
    this.requests = requests;
    this.enabledVersion = enabledVersion;
  }

  private static boolean onlyReads(List<Request> requests) {
    return !requests.isEmpty() && !requests.get(0).isWrite();
  }

  @Override
  void perform() {
    if (!heap.isLoaded()) {
      requireNotRefused();
      heap.load(enabledVersion, requests.isEmpty());
    }
    if (!onlyReads(requests)) {
      heap.requireStoredIsKept();
    } else if (requests.get(0).handler() instanceof TryLoadHandler) {
      heap.rehearseWrite(enabledVersion);
    }
    long resultBytes = 0;
    for (Request request : requests) {
      if (failure != null) {
        return;
      }
      part = results.size();
      requireNotRefused();
      byte[] result = instance.run(request);
      requireFits(result);
      if (failure != null) {
        return;
      }
      results.add(result);
      resultBytes += result.length;
      if (hasSlowCall
          || resultBytes > ENOUGH_RESULT_BYTES
          || changedBytes > ENOUGH_ROW_BYTES
          || endsBefore.test(results.size())) {
        break;
      }
    }
    if (!onlyReads(requests)) {
      part = SAVING;
      heap.save();
    }
  }

  /** Those of the first requests, if nothing has failed. The others have not run. */
  List<byte[]> results() {
    return results;
  }

  @Override
  Effect effect() {
    return new Effect(Effect.Kind.RAN, results.get(0));
  }

  boolean isLoading() {
    return part == LOADING;
  }

  int stateBytes() {
    return heap.stateBytes();
  }

  @Override
  @Nullable Request request() {
    int running = part;
    return running < 0 ? null : requests.get(running);
  }

  @Override
  protected boolean isAbandoned() {
    return super.isAbandoned() || givesWay.getAsBoolean();
  }

  @Override
  protected int part() {
    return part;
  }

  /** The writes that have run should not wait for more that may be as slow. */
  @Override
  protected void onSetAside() {
    hasSlowCall = true;
  }

  @Override
  protected String name() {
    Request request = request();
    return request != null
        ? runner.nameOf(request)
        : "The call " + (isLoading() ? "load" : "save") + " in partition " + runner.partition;
  }

  @Override
  protected byte @Nullable [] readCommand() {
    return onlyReads(requests) ? requests.get(0).bytes() : null;
  }

  @Override
  protected int patience() {
    return part < 0 ? PATIENCE_WITH_STATE : 1;
  }

  @Override
  protected long memoryBytes() {
    if (givesWay.getAsBoolean()) {
      return 0;
    }
    return part < 0 ? Long.MAX_VALUE : runner.shared.limits.memoryBytes();
  }

  @Override
  protected long explainedBytes() {
    return part < 0 ? (long) MEMORY_PER_STATE_BYTE * stateBytes() : 0;
  }
}
