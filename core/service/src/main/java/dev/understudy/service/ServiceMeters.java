package dev.understudy.service;

import dev.understudy.api.Meters;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Passes what a service records to its process, once the call that recorded it has succeeded. */
public final class ServiceMeters implements Meters {
  private static final int LONGEST_NAME = 100;

  private static volatile Sink sink = new Sink() {};

  /** Any thread may call it. Outside a real node nothing is kept. */
  public interface Sink {
    /** A clock that no recording holds, so that a service which gains a timer still replays. */
    default long nanos() {
      return 0;
    }

    default void count(String name, long amount) {}

    default void time(String name, long nanos) {}
  }

  ServiceMeters() {}

  public static void recordInto(Sink ofThisProcess) {
    sink = ofThisProcess;
  }

  @Override
  public void count(String name, long amount) {
    if (amount < 0) {
      throw new IllegalArgumentException("a counter cannot go down");
    }
    keep(name, () -> sink.count(name, amount));
  }

  @Override
  public void record(String name, Duration time) {
    long nanos = Math.max(0, TimeUnit.NANOSECONDS.convert(time));
    keep(name, () -> sink.time(name, nanos));
  }

  @Override
  public <T> T time(String name, Supplier<T> work) {
    long start = sink.nanos();
    try {
      return work.get();
    } finally {
      record(name, Duration.ofNanos(sink.nanos() - start));
    }
  }

  private static void keep(String name, Runnable recording) {
    if (name.isEmpty() || name.length() > LONGEST_NAME) {
      throw new IllegalArgumentException(
          "the name of a counter or timer has 1 to " + LONGEST_NAME + " characters");
    }
    CallScope.Call call = CallScope.current();
    if (call != null) {
      call.unlessItFails(recording);
    }
  }
}
