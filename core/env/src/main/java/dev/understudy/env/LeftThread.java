package dev.understudy.env;

/** A thread that has been left to finish its work by itself. */
public interface LeftThread {
  /** All that it has allocated since it started, garbage included. It is -1 once it has ended. */
  long allocatedBytes();

  /** Tells its work to end, and ends a sleep or a wait. */
  void pull();
}
