package dev.understudy.runtime;

/** A deliberate stop, whose message is all that the operator needs. */
public final class Halt extends Error {
  private static final long serialVersionUID = 1;

  public Halt(String reason) {
    super(reason, null, false, false);
  }

  /**
   * Ends the process without shutdown hooks, which would run on state that is not to be trusted.
   */
  public static void process(Throwable cause) {
    try {
      if (cause instanceof Halt || cause instanceof SetupException) {
        System.err.println("understudy: stopped: " + cause.getMessage());
      } else {
        System.err.print("understudy: stopped by an unexpected failure: ");
        cause.printStackTrace(System.err);
      }
    } finally {
      withCode(1);
    }
  }

  /** Ends the process without shutdown hooks, once its {@link LogPipe} has had time to empty. */
  public static void withCode(int exitCode) {
    try {
      LogPipe.drain();
    } finally {
      Runtime.getRuntime().halt(exitCode);
    }
  }
}
