package dev.understudy.service;

import dev.understudy.api.Meters;
import dev.understudy.protocol.MeterSink;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Passes what a service records to its process, once the call that recorded it has succeeded. */
public final class ServiceMeters implements Meters {
  private static final int LONGEST_NAME = 100;

  ServiceMeters() {}

  @Override
  public void count(String name, long amount) {
    if (amount < 0) {
      throw new IllegalArgumentException("a counter cannot go down");
    }
    keep(name, sink -> sink.count(name, amount));
  }

  @Override
  public void record(String name, Duration time) {
    long nanos = Math.max(0, TimeUnit.NANOSECONDS.convert(time));
    keep(name, sink -> sink.time(name, nanos));
  }

  @Override
  public <T> T time(String name, Supplier<T> work) {
    CallScope.Call call = CallScope.current();
    MeterSink clock = call == null ? MeterSink.NONE : call.meters();
    long start = clock.nanos();
    try {
      return work.get();
    } finally {
      record(name, Duration.ofNanos(clock.nanos() - start));
    }
  }

  private static void keep(String name, Consumer<MeterSink> recording) {
    if (name.isEmpty() || name.length() > LONGEST_NAME) {
      throw new IllegalArgumentException(
          "the name of a counter or timer has 1 to " + LONGEST_NAME + " characters");
    }
    CallScope.Call call = CallScope.current();
    if (call != null) {
      call.unlessItFails(() -> recording.accept(call.meters()));
    }
  }
}
