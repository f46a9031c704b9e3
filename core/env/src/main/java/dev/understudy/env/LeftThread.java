package dev.understudy.env;

/** A thread that has been left to finish its work by itself. */
public interface LeftThread {
  long NOBODY = -1;

  /** All that it has allocated since it started, garbage included. It is -1 once it has ended. */
  long allocatedBytes();

  /** The part of that which went into loading and initialising classes. */
  long initialiserBytes();

  /**
   * Whether a class of the service is being loaded or initialised. The JVM does not tell who waits
   * for it.
   */
  boolean mayWaitForAClass();

  /** The id of the thread whose lock it waits for, or {@link #NOBODY}. */
  long lockOwner();

  /** Ends a sleep or a wait, and soon its work, which may first release what it holds. */
  void askToEnd();

  /** The same, but none of the work's code runs any more. */
  void pull();
}
