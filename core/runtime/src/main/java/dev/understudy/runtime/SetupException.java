package dev.understudy.runtime;

/** A mistake in how a process was set up, such as a taken port. The message says how to mend it. */
public final class SetupException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SetupException(String message) {
    super(message);
  }

  public SetupException(String message, Throwable cause) {
    super(message, cause);
  }
}
