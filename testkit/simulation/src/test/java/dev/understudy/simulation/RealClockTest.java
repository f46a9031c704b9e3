package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.Rows;
import dev.understudy.api.Setting;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.workload.scenario.Scenario;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.engine.reporting.ReportEntry;

/** Answers that go by the real clock, however coarsely, have no model, and are not blamed. */
public class RealClockTest {
  private static final long DAY_MILLIS = 86_400_000;

  public static class Daily extends OwnServiceTest.HeapCounters {
    private final String source;

    public Daily(@Setting(name = "source", orElse = "unused") String source) {
      this.source = source;
    }

    @Override
    public long add(String name, int amount) {
      // The other keys make the model differ, as it would on a later day.
      return super.add(name, amount) + Days.today(source) + 1000L * counts.size();
    }
  }

  public static class Prefixed extends OwnServiceTest.HeapCounters {
    private static final long PREFIX = UUID.randomUUID().getLeastSignificantBits();

    @Override
    public long add(String name, int amount) {
      return super.add(name, amount) + PREFIX + 1000L * counts.size();
    }
  }

  public static class CountsInAStaticField extends OwnServiceTest.HeapCounters {
    private static final AtomicLong CALLS = new AtomicLong();

    @Override
    public long add(String name, int amount) {
      return CALLS.incrementAndGet();
    }
  }

  @SuppressWarnings({"JavaUtilDate", "JavaTimeDefaultTimeZone"})
  private static final class Days {
    static long today(String source) {
      LongSupplier reference = System::currentTimeMillis;
      Supplier<LocalDate> supplier = LocalDate::now;
      Supplier<Date> dates = Date::new;
      Function<ZoneId, Year> years = Year::now;
      Supplier<Calendar> calendars = Calendar::getInstance;
      Function<Locale, Calendar> gregorians = GregorianCalendar::new;
      return switch (source) {
        case "supplier" -> supplier.get().toEpochDay();
        case "new" -> dates.get().getTime() / DAY_MILLIS;
        case "function" -> years.apply(ZoneOffset.UTC).getValue();
        case "calendars" -> calendars.get().get(Calendar.YEAR);
        case "library" -> ReportEntry.from("any", "thing").getTimestamp().getYear();

        case "jdk" -> new LogRecord(Level.INFO, "").getMillis() / DAY_MILLIS;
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
        case "gregorian" -> new GregorianCalendar().get(Calendar.YEAR);
        case "gregorians" -> gregorians.apply(Locale.ROOT).get(Calendar.YEAR);
        default -> Math.min(0, System.currentTimeMillis());
      };
    }
  }

  private static Result run(String source) {
    return run(Daily.class, Map.of("source", source));
  }

  private static Result run(Class<?> service, Map<String, String> settings) {
    return new Simulation(
            Scenario.parse(
                "[fleet]\nnodes = 3\npartitions = 1\n[workload]\nusers = 3\nrate = 20\nduration = '1s'"),
            Subject.of(service, settings, null),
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
        "calendar",
        "supplier",
        "new",
        "function",
        "calendars",
        "gregorian",
        "gregorians",
        "library"
      })
  void theirKeysAreUndecided(String source) {
    assertUndecided(run(source));
  }

  @Test
  void soAreThoseOfAClockInTheJdk() {
    assertUndecided(run("jdk"));
  }

  @Test
  void soAreThoseOfARandomValueInAStaticField() {
    assertUndecided(run(Prefixed.class, Map.of()));
  }

  @Test
  void aServiceWithStateInAStaticFieldReplays() {
    assertEquals(
        run(CountsInAStaticField.class, Map.of()).report().violations(),
        run(CountsInAStaticField.class, Map.of()).report().violations());
  }

  @Test
  void andItsKeysAreUndecided() {
    assertUndecided(run(CountsInAStaticField.class, Map.of()));
  }

  interface Sums {
    @Write
    long add(@Key String user, int amount);
  }

  static final class CachesItsRows implements Sums {
    private static final Map<String, Long> CACHE = new ConcurrentHashMap<>();

    private final Store store;

    CachesItsRows(Store store) {
      this.store = store;
    }

    @Override
    public long add(String user, int amount) {
      Rows rows = store.own("sum");
      byte[] row = rows.get(Rows.key(0));
      long sum = CACHE.getOrDefault(user, row == null ? 0 : Rows.number(row)) + 1 + amount;
      CACHE.put(user, sum);
      rows.put(Rows.key(0), Rows.key(sum));
      return sum;
    }
  }

  @Test
  void aStaticCacheIsToldWhatDiffered() {
    String told = run(CachesItsRows.class, Map.of()).firstViolation();
    assertTrue(
        told.matches(
            ".* call 1 of u0, add\\[\\d+], gave \\d+, but \\d+ when the same calls ran again from no data\\. The calls change the static CachesItsRows\\.CACHE\\. .*"),
        told);
  }

  @Test
  void aLookAtTheClockThatLeavesNoTraceExcusesNothing() {
    assertTrue(run("unused").firstViolation().contains("not linearizable"));
  }

  private static void assertUndecided(Result result) {
    assertEquals("undecided_keys", result.firstRule());
  }
}
