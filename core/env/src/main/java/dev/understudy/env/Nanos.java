package dev.understudy.env;

/** Units for the times that the code counts in nanoseconds. */
public final class Nanos {
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1000 * MILLISECOND;

  private Nanos() {}
}
