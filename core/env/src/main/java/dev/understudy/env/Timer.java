package dev.understudy.env;

/** A scheduled task. */
public interface Timer {
  /** Keeps the task from running. Does nothing if it has run. */
  void cancel();
}
