package dev.understudy.emulator;

import dev.understudy.env.Work;
import java.util.Arrays;
import java.util.function.ToLongFunction;

/** The processor time of each kind of work. */
public final class Prices {
  /**
   * As {@code bench/calibrate/run} fitted them to real processes. The two of a manager were later
   * scaled by what {@code bench/managers/run} measured before and after a change of its code.
   */
  public static final Prices MEASURED =
      new Prices(
          work ->
              switch (work) {
                case WAKE_UP -> 19_500;
                case FRAME -> 25_300;
                case MESSAGE -> 660;
                case BYTE -> 2_150;
                case CONNECTION -> 41_700;
                case DISK_CALL -> 47_200;
                case WRITE -> 1_030;
                case ROLE -> 59_000;
                case DECISION -> 7_300;
                case CONFIGURATION -> 1_600;
                case SYNC -> 131_000;
                case DISK_BYTE -> 990;
              });

  private final long[] nanosPerLot;

  /** Takes the nanoseconds for each kind's {@link Work#lot}. */
  public Prices(ToLongFunction<Work> nanosPerLot) {
    this.nanosPerLot = Arrays.stream(Work.values()).mapToLong(nanosPerLot).toArray();
  }

  public long nanos(Work work, long count) {
    return count * nanosPerLot[work.ordinal()] / work.lot();
  }
}
