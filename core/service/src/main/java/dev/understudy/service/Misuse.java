package dev.understudy.service;

/**
 * A service's method broke a rule of the framework. It has a class of its own so that a test can
 * tell it from an exception that the service means to throw.
 */
public final class Misuse extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public Misuse(String rule) {
    super(rule);
  }

  public static Misuse inResult(IllegalArgumentException bad) {
    return new Misuse("the result cannot be sent: " + bad.getMessage());
  }

  /** Whether the text of a call's error names this exception, if only as the cause of another. */
  public static boolean isIn(String error) {
    return error.contains(Misuse.class.getName());
  }
}
