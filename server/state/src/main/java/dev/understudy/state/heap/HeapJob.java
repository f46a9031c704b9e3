package dev.understudy.state.heap;

import dev.understudy.state.work.Invocation;
import dev.understudy.state.work.Track;
import dev.understudy.state.work.WorkQueue;
import org.jspecify.annotations.Nullable;

/** The service's code, run for one pass. */
abstract class HeapJob extends Invocation implements WorkQueue.Task {
  final HeapCalls calls;
  final Pass pass;

  HeapJob(HeapCalls calls, Pass pass) {
    this.calls = calls;
    this.pass = pass;
  }

  /** Whether its outcome still counts. It is asked on the loop. */
  final boolean isCurrent() {
    return calls.isRunning(pass);
  }

  abstract String call();

  @Override
  protected final String name() {
    return "The call " + call() + " in partition " + calls.partition;
  }

  @Override
  protected long memoryBytes() {
    return calls.shared.host.settings().calls().memoryBytes();
  }

  @Override
  public final Track track() {
    return calls.track;
  }

  @Override
  public final boolean isCall() {
    return true;
  }

  @Override
  public @Nullable Invocation run() {
    return pass.ended ? null : this;
  }

  @Override
  public final int weightBytes() {
    return 0;
  }
}
