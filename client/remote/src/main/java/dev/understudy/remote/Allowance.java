package dev.understudy.remote;

import dev.understudy.client.ClientSettings;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Holds a client's calls to its limits from the moment that any thread makes them. */
final class Allowance {
  private final ClientSettings settings;
  private final AtomicInteger calls = new AtomicInteger();
  private final AtomicLong bytes = new AtomicLong();
  private volatile boolean loopIsBehind;

  Allowance(ClientSettings settings) {
    this.settings = settings;
  }

  /** Counts a call, if there is room. The last one may pass the limit, so that any size can go. */
  boolean take(int commandBytes) {
    if (loopIsBehind) {
      return false;
    }
    boolean room = calls.getAndIncrement() < settings.maxOpenCalls();
    if (bytes.getAndAdd(commandBytes) < settings.maxOpenBytes() && room) {
      return true;
    }
    giveBack(commandBytes);
    return false;
  }

  /**
   * Many threads can make calls faster than one loop can even refuse them, and all would then reach
   * it too late.
   */
  void setLoopBehind(boolean behind) {
    if (behind != loopIsBehind) {
      loopIsBehind = behind;
    }
  }

  void giveBack(int commandBytes) {
    calls.decrementAndGet();
    bytes.addAndGet(-commandBytes);
  }
}
