package dev.understudy.emulator;

import dev.understudy.env.Work;
import java.util.Arrays;
import java.util.function.ToLongFunction;

/** The processor time of each kind of work. */
public final class Prices {
  /** As {@code checks/bench/calibrate/run} fitted them to real processes. */
  public static final Prices MEASURED =
      new Prices(
          work ->
              switch (work) {
                case WAKE_UP -> 36_600;
                case FRAME -> 10_200;
                case MESSAGE -> 620;
                case BYTE -> 1_240;
                case CONNECTION -> 53_500;
                case DISK_CALL -> 8_900;
                case WRITE -> 2_850;
                case CALL, FREEZE -> 0;
                case ROLE -> 175_000;
                case PARTITION_USE -> 5_000;
                case PARTITION_LOOK -> 200;
                case DECISION -> 7_600;
                case CONFIGURATION -> 2_800;
                case SYNC -> 105_000;
                case DISK_BYTE -> 14;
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
