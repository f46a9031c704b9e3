package dev.understudy.cli.support;

/** A command was well formed but could not do its job. The message is all that the user needs. */
public final class Failure extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Failure(String message) {
    super(message);
  }
}
