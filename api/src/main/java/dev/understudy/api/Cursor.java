package dev.understudy.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A place among a key's events: that of an event, after which a reader goes on. It holds in every
 * process, whatever fails, for as long as the events behind it are kept.
 *
 * @param millis when the event was emitted, or the time of an earlier one if the clocks have gone
 *     back
 * @param serial tells the events of one millisecond apart. No event has 0, so with 0 the cursor
 *     stands for a time.
 */
public record Cursor(long millis, long serial) implements Comparable<Cursor> {
  /** Stands before the oldest event that is kept when it is used, and so is never too old. */
  public static final Cursor OLDEST = new Cursor(0, 0);

  private static final Pattern TEXT = Pattern.compile("([0-9]{1,18})(?:-([0-9]{1,18}))?");
  private static final long LIMIT = 1_000_000_000_000_000_000L;

  /** Refuses a number that is negative or has over 18 digits. */
  public Cursor {
    if (millis < 0 || serial < 0 || millis >= LIMIT || serial >= LIMIT) {
      throw new IllegalArgumentException("a cursor's numbers are from 0 and of up to 18 digits");
    }
  }

  /** Reads what {@link #toString} wrote, or a time in milliseconds since 1970. */
  public static Cursor parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "'%.60s' is not a cursor: give that of an event, or 0 for the oldest that is kept"
              .formatted(text));
    }
    return new Cursor(
        Long.parseLong(parts.group(1)),
        parts.group(2) == null ? 0 : Long.parseLong(parts.group(2)));
  }

  /** Whether it stands later than the other. */
  public boolean isAfter(Cursor other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Cursor other) {
    return millis == other.millis
        ? Long.compare(serial, other.serial)
        : Long.compare(millis, other.millis);
  }

  @Override
  public String toString() {
    return millis + "-" + serial;
  }
}
