package dev.understudy.state.calls;

/**
 * The identity of the running thread, for comparing only. It is all that code in the emulator may
 * know of threads, and a replay cannot depend on it.
 */
final class CallingThread {
  private CallingThread() {}

  static Object identity() {
    return Thread.currentThread();
  }
}
