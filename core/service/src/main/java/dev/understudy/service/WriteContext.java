package dev.understudy.service;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The time and randomness of the write that is being applied, as the primary logged them. A read
 * has only a time.
 */
final class WriteContext implements RandomGenerator {
  private static final String OFFERED = "random numbers";

  private final Runnable onUse;
  private final LongSupplier readMillis;
  private boolean writing;
  private boolean reading;
  private long wallMillis;
  private long seed;
  private @Nullable SplittableRandom random;

  WriteContext(Runnable onUse, LongSupplier readMillis) {
    this.readMillis = readMillis;
    this.onUse = onUse;
  }

  void begin(long loggedMillis, long loggedSeed) {
    writing = true;
    wallMillis = loggedMillis;
    seed = loggedSeed;
  }

  void beginRead() {
    reading = true;
  }

  void end() {
    reading = false;
    writing = false;
    random = null;
  }

  @Override
  public long nextLong() {
    use(OFFERED);
    if (random == null) {
      random = new SplittableRandom(seed);
    }
    return random.nextLong();
  }

  Clock clock() {
    return new LoggedClock(ZoneOffset.UTC);
  }

  /** Throws outside a write. */
  void use(String what) {
    requireWrite(what);
    onUse.run();
  }

  /** The same, for a use that cannot change what the service does. */
  void requireWrite(String what) {
    if (!writing) {
      throw new Misuse("only a @Write method may use " + what);
    }
  }

  long wallMillis() {
    return wallMillis;
  }

  long seed() {
    return seed;
  }

  private final class LoggedClock extends Clock {
    private final ZoneId zone;

    LoggedClock(ZoneId zone) {
      this.zone = zone;
    }

    @Override
    public Instant instant() {
      if (reading) {
        return Instant.ofEpochMilli(readMillis.getAsLong());
      } else if (!writing) {
        throw new Misuse("only a @Write or @Read method may use the clock");
      }
      onUse.run();
      return Instant.ofEpochMilli(wallMillis);
    }

    @Override
    public ZoneId getZone() {
      return zone;
    }

    @Override
    public Clock withZone(ZoneId other) {
      return new LoggedClock(other);
    }
  }
}
