package dev.understudy.service;

import org.jspecify.annotations.Nullable;

/** Ends a call that the framework will run again, and so is never a method's answer. */
public abstract class RunAgain extends Error {
  private static final long serialVersionUID = 1;

  protected RunAgain(String why) {
    super(why, null, false, false);
  }

  /** Throws the one that a method's exception comes from, as that of a kept future may. */
  public static void throwIfBehind(Throwable thrown) {
    @Nullable Throwable cause = thrown;
    for (int left = CutShort.MOST_CAUSES;
        cause != null && left > 0;
        left--, cause = cause.getCause()) {
      if (cause instanceof RunAgain again) {
        throw again;
      }
    }
  }
}
