package dev.understudy.protocol;

/** Takes what a service counts and times. Any thread may call it. */
public interface MeterSink {
  MeterSink NONE = new MeterSink() {};

  /** A clock that no recording holds, so that a service which gains a timer still replays. */
  default long nanos() {
    return 0;
  }

  default void count(String name, long amount) {}

  default void time(String name, long nanos) {}
}
