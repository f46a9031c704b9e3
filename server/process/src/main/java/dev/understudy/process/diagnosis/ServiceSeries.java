package dev.understudy.process.diagnosis;

import dev.understudy.process.web.Metrics;
import dev.understudy.protocol.MeterSink;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.function.Supplier;

/** The counters and timers that a node's services have recorded. */
public final class ServiceSeries implements MeterSink {
  static final int MOST_NAMES = 200;
  private static final String OTHER = "(other)";

  private final Map<String, DoubleAdder> counters = new ConcurrentHashMap<>();
  private final Map<String, TimeHistogram> timers = new ConcurrentHashMap<>();

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public void count(String name, long amount) {
    named(counters, name, DoubleAdder::new).add((double) amount);
  }

  @Override
  public void time(String name, long nanos) {
    TimeHistogram timer = named(timers, name, TimeHistogram::new);
    synchronized (timer) {
      timer.add(nanos);
    }
  }

  private static <T> T named(Map<String, T> all, String name, Supplier<T> maker) {
    T known = all.get(name);
    return known != null
        ? known
        : all.computeIfAbsent(all.size() < MOST_NAMES ? name : OTHER, absent -> maker.get());
  }

  public void measure(Metrics metrics) {
    counters.forEach(
        (name, counter) ->
            metrics
                .labelled("name", name)
                .counter("service_counted", "A service's own counters.", counter.sum()));
    timers.forEach(
        (name, timer) -> {
          synchronized (timer) {
            timer.measure(
                metrics.labelled("name", name), "service_seconds", "A service's own timers.");
          }
        });
  }
}
