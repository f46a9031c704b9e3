package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.api.Setting;
import dev.understudy.workload.scenario.Scenario;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.Year;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.Date;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A heap service that reads the real clock is found, however coarsely it does. */
public class RealClockTest {
  private static final long DAY_MILLIS = 86_400_000;

  public static class Daily extends OwnServiceTest.HeapCounters {
    private final String source;

    public Daily(@Setting(name = "source", orElse = "unused") String source) {
      this.source = source;
    }

    @Override
    public long add(String name, int amount) {
      counts.put("day", Days.today(source));
      return super.add(name, amount);
    }
  }

  @SuppressWarnings({"JavaUtilDate", "JavaTimeDefaultTimeZone"})
  private static final class Days {
    static long today(String source) {
      LongSupplier reference = System::currentTimeMillis;
      Supplier<LocalDate> supplier = LocalDate::now;
      return switch (source) {
        case "supplier" -> supplier.get().toEpochDay();
        case "millis" -> System.currentTimeMillis() / DAY_MILLIS;
        case "nanos" -> System.nanoTime() / 1_000_000 / DAY_MILLIS;
        case "reference" -> reference.getAsLong() / DAY_MILLIS;
        case "instant" -> Instant.now().toEpochMilli() / DAY_MILLIS;
        case "clock" -> Clock.systemUTC().millis() / DAY_MILLIS;
        case "source" -> InstantSource.system().millis() / DAY_MILLIS;
        case "local" -> LocalDate.now().toEpochDay();
        case "zoned" -> Year.now(ZoneOffset.UTC).getValue();
        case "date" -> new Date().getTime() / DAY_MILLIS;
        case "calendar" -> Calendar.getInstance().get(Calendar.YEAR);
        default -> Math.min(0, System.currentTimeMillis());
      };
    }
  }

  private static Result run(String source) {
    return new Simulation(
            Scenario.parse("[fleet]\nnodes = 3\n[workload]\nusers = 3\nrate = 20\nduration = '1s'"),
            Subject.of(Daily.class, Map.of("source", source), null),
            1)
        .run();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "millis",
        "nanos",
        "reference",
        "instant",
        "clock",
        "source",
        "local",
        "zoned",
        "date",
        "calendar"
      })
  void replicasDiffer(String source) {
    assertEquals("divergence", run(source).firstRule());
  }

  @Test
  @ExpectedToFail(
      value = "a reference to a date's now() is not shifted",
      withExceptions = AssertionError.class)
  void replicasDifferForAMethodReferenceToADate() {
    assertEquals("divergence", run("supplier").firstRule());
  }

  @Test
  void aLookAtTheClockThatLeavesNoTraceIsNotBlamed() {
    assertEquals("", run("unused").firstViolation());
  }
}
