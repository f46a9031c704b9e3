package dev.understudy.client;

/** Takes the end of a call: once, on the client's loop, and never from inside the call. */
@FunctionalInterface
public interface Callback {
  /** The body is the service's result if the outcome is OK, and otherwise the reason in UTF-8. */
  void onDone(Outcome outcome, byte[] body);

  /**
   * May be called just before {@link #onDone}, for many calls in a row, to read what that will need
   * into the processor's cache. It must change nothing, and returns any sum of what it read.
   */
  default long warm() {
    return 0;
  }
}
