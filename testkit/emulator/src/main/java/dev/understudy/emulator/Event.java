package dev.understudy.emulator;

/** Something that happens on one machine. Events are ordered by time, then by {@link #order}. */
abstract class Event {
  long time;

  /** The machine that caused the event, then that machine's count of events caused. */
  long order;

  abstract void fire();

  /** Lets go of what it holds of a process that has ended. */
  void releaseIfDead() {}

  static Event of(Runnable action) {
    return new Event() {
      @Override
      void fire() {
        action.run();
      }
    };
  }
}
