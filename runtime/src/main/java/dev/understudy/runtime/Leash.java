package dev.understudy.runtime;

/** A thread whose work can be told to end, if that work calls {@link #check} now and then. */
public final class Leash extends Thread {
  private volatile boolean pulled;

  /** Unwinds the work. A service that catches it meets it again at its next check. */
  private static final class Pulled extends Error {
    private static final long serialVersionUID = 1;

    Pulled() {
      super("the call has been dropped", null, false, false);
    }
  }

  Leash(Runnable work, String name) {
    super(work, name);
    setDaemon(true);
  }

  public static void check() {
    if (currentThread() instanceof Leash leash && leash.pulled) {
      throw new Pulled();
    }
  }

  /** Also ends a sleep or a wait. */
  void pull() {
    pulled = true;
    interrupt();
  }
}
