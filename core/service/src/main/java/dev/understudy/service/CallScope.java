package dev.understudy.service;

import dev.understudy.protocol.MeterSink;
import org.jspecify.annotations.Nullable;

/**
 * Tells a service's log lines and meters which call their thread is running. Nothing that a call
 * does can depend on it, so neither can a replay.
 */
public final class CallScope {
  private static final ThreadLocal<CallScope> OF_THREAD = ThreadLocal.withInitial(CallScope::new);

  private @Nullable Call call;

  /** One run of a service's code. */
  public interface Call {
    /** Its method, partition and request id. */
    String context();

    MeterSink meters();

    /** Has the task run at its end, unless it fails. */
    void unlessItFails(Runnable task);
  }

  private CallScope() {}

  public static CallScope enter(Call running) {
    CallScope scope = OF_THREAD.get();
    scope.call = running;
    return scope;
  }

  public void leave() {
    call = null;
  }

  public static @Nullable Call current() {
    return OF_THREAD.get().call;
  }
}
