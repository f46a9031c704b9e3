package dev.understudy.service;

import org.jspecify.annotations.Nullable;

/**
 * Retires a service's classes once a call has been stopped midway in them, since their static
 * fields may be half changed. Each loading of them is a <i>generation</i>. Any thread may use it.
 */
public interface ClassReloads {
  /** For classes that lie beside Understudy's own, which cannot be loaded again. */
  ClassReloads NONE = new ClassReloads() {};

  /**
   * What was stopped, or is about to run.
   *
   * @param key null for work that belongs to no key
   */
  record Work(String method, @Nullable String key) {}

  /** The one in which new instances are to be made. */
  default int generation() {
    return 0;
  }

  /** If so, nothing that a call has found in those classes may be kept or answered. */
  default boolean isRetired(int generation) {
    return false;
  }

  /** This thread begins a call in those classes. It must end with {@link #tryEnd}. */
  default void onBegun(int generation) {}

  /**
   * Returns whether what the call has found may be kept. That can take a moment, while another call
   * may be about to retire the classes.
   */
  default boolean tryEnd(int generation) {
    return !isRetired(generation);
  }

  /** Comes before the work's code is ended, or as soon as the JVM has ended it. */
  default void onStopped(int generation, Work work) {}

  /**
   * A call has thrown the error with which the store ended another. Returns whether new classes
   * would be rid of it for good, which a second time shows to be untrue.
   */
  default boolean tryNoteKeptMiss() {
    return false;
  }

  /** If so, no call may be ended to fetch its rows, or the new classes would keep that too. */
  default boolean keepsMisses() {
    return false;
  }

  /** Cheap enough for every call. */
  default boolean refusesAny() {
    return false;
  }

  /** Whether such work has cost new classes too often to be run now. */
  default boolean refuses(Work work) {
    return false;
  }

  /** Null unless the classes have turned out not to load a second time in one process. */
  default @Nullable String reasonToExit() {
    return null;
  }
}
