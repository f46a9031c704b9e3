package dev.understudy.workload.clock;

import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.Calendar;

/** What a {@link ShiftedCopy} calls in place of the JDK's methods of the same names. */
public final class ShiftedTime {
  /** It changes every field of a date, from the year and the weekday to the second. */
  private static final Duration SHIFT = Duration.parse("P400DT13H31M31S");

  private static final ThreadLocal<Boolean> HAS_READ_UNSHIFTED =
      ThreadLocal.withInitial(() -> false);

  private ShiftedTime() {}

  /** Follows a call in which the JDK, which cannot be loaded again, has read the true time. */
  public static void onUnshiftedRead() {
    HAS_READ_UNSHIFTED.set(true);
  }

  /** Whether that has happened on this thread since it last asked. */
  public static boolean takeUnshiftedRead() {
    boolean hasRead = HAS_READ_UNSHIFTED.get();
    HAS_READ_UNSHIFTED.remove();
    return hasRead;
  }

  public static long currentTimeMillis() {
    return System.currentTimeMillis() + SHIFT.toMillis();
  }

  public static long nanoTime() {
    return System.nanoTime() + SHIFT.toNanos();
  }

  public static Instant now() {
    return systemUTC().instant();
  }

  public static Clock systemUTC() {
    return Clock.offset(Clock.systemUTC(), SHIFT);
  }

  public static Clock systemDefaultZone() {
    return system(ZoneId.systemDefault());
  }

  public static Clock system(ZoneId zone) {
    return systemUTC().withZone(zone);
  }

  public static InstantSource system() {
    return systemUTC();
  }

  /** Moves a calendar that has just been made for the present. */
  public static Calendar shift(Calendar present) {
    present.setTimeInMillis(currentTimeMillis());
    return present;
  }
}
