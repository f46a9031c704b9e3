package dev.understudy.service.saved;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.Arrays;
import java.util.Date;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The values with which a state may note when it was saved. */
public final class Times {
  private static final Pattern DATE_OR_TIME =
      Pattern.compile("(20\\d\\d)(-\\d\\d-\\d\\d)|(\\d)(:\\d\\d:\\d\\d)");

  /** A run of what the usual formats put around a date or a time of day. */
  private static final Pattern TIME_WORDS =
      Pattern.compile(
          "(?:[-+:.,/\\h\\d]|(?<=\\d)[TZ]|\\b(?:at|[AP]M|[ap]m|UTC|[A-Z]{2,3}T"
              + "|(?:Mon|Tue|Wed|Thu|Fri|Sat|Sun)(?:[a-z]*day)?"
              + "|Jan(?:uary)?|Feb(?:ruary)?|Mar(?:ch)?|Apr(?:il)?|May|June?|July?|Aug(?:ust)?"
              + "|(?:Sept?|Oct|Nov|Dec)(?:[a-z]*ber)?)\\b)++");

  private static final long FIRST_SECOND = Instant.parse("2020-01-01T00:00:00Z").getEpochSecond();
  private static final long LAST_SECOND = Instant.parse("2100-01-01T00:00:00Z").getEpochSecond();

  /** So long ago, every date existed and fell on the same day of the week. */
  private static final int CALENDAR_YEARS = 28;

  private Times() {}

  /** Takes a scalar. A number may count seconds, or thousandths of them down to nanoseconds. */
  static boolean holdsTime(Object value) {
    if (value instanceof Number number) {
      return LongStream.iterate((long) number.doubleValue(), units -> units / 1000)
          .limit(4)
          .anyMatch(Times::isSecond);
    }
    return value instanceof String text
        ? DATE_OR_TIME.matcher(text).find()
        : value instanceof Instant instant && isSecond(instant.getEpochSecond());
  }

  private static boolean isSecond(long number) {
    return number >= FIRST_SECOND && number < LAST_SECOND;
  }

  static String withoutTimes(String text) {
    return TIME_WORDS
        .matcher(text)
        .replaceAll(run -> DATE_OR_TIME.matcher(run.group()).find() ? "" : "$0");
  }

  /** An earlier time of the same class, or the very object if it holds none. */
  @SuppressWarnings("JavaUtilDate") // A service may hold one.
  public static @Nullable Object earlier(@Nullable Object value) {
    if (value instanceof Number number && holdsTime(number)) {
      return earlierNumber(number);
    } else if (value instanceof String text && holdsTime(text)) {
      return DATE_OR_TIME
          .matcher(text)
          .replaceAll(
              found ->
                  found.group(1) != null
                      ? (Integer.parseInt(found.group(1)) - CALENDAR_YEARS) + "$2"
                      : found.group(3).equals("1") ? "2$4" : "1$4");
    } else if (value instanceof Temporal time) {
      return back(back(time, 400, ChronoUnit.DAYS), 61, ChronoUnit.MINUTES);
    } else if (value instanceof Date date) {
      return new Date(lessened(date.getTime()));
    } else if (value instanceof long[] all) {
      return Arrays.stream(all).map(each -> holdsTime(each) ? lessened(each) : each).toArray();
    } else if (value instanceof int[] all) {
      return Arrays.stream(all)
          .map(each -> holdsTime(each) ? (int) lessened(each) : each)
          .toArray();
    }
    return value;
  }

  private static Number earlierNumber(Number time) {
    long less = lessened(time.longValue());
    if (time instanceof Integer) {
      return (int) less;
    } else if (time instanceof Double) {
      return (double) less;
    } else if (time instanceof Float) {
      return (float) less;
    } else if (time instanceof BigDecimal) {
      return BigDecimal.valueOf(less);
    } else if (time instanceof AtomicLong) {
      return new AtomicLong(less);
    }
    return time instanceof Long ? Long.valueOf(less) : time;
  }

  /** By some years, whatever the unit. */
  private static long lessened(long sinceEpoch) {
    return sinceEpoch - sinceEpoch / 16;
  }

  private static Temporal back(Temporal time, int amount, ChronoUnit unit) {
    try {
      return time.minus(amount, unit);
    } catch (DateTimeException lacksTheUnitOrIsTheEarliest) {
      return time;
    }
  }
}
