package dev.understudy.service.rows;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import org.jspecify.annotations.Nullable;

/** How many of a partition's timers and arrived messages have not run when they should have. */
public record OverdueCounts(long putOff, long failed) {
  public static final OverdueCounts NONE = new OverdueCounts(0, 0);

  private static final Codec<OverdueCounts> CODEC = Records.growing(OverdueCounts.class);
  private static final byte[] GROUP = SystemGroups.ofPartition(SystemGroups.Space.SETBACKS);
  private static final byte[] COUNTS = {0};
  private static final byte[] PAUSE = {1};

  public OverdueCounts plus(OverdueCounts other) {
    return new OverdueCounts(putOff + other.putOff, failed + other.failed);
  }

  public static byte[] group() {
    return GROUP.clone();
  }

  /** While the group has a row with this key, none of the partition's due work is done. */
  public static byte[] pauseKey() {
    return PAUSE.clone();
  }

  public static boolean isPaused(SystemRows rows) {
    return rows.system(GROUP).get(PAUSE) != null;
  }

  public static OverdueCounts in(SystemRows rows) {
    byte[] value = rows.system(GROUP).get(COUNTS);
    return value == null ? NONE : CODEC.fromBytes(value);
  }

  /** One row takes the place of another. Null stands for none. */
  public static void onReplaced(SystemRows rows, @Nullable TimerRow old, @Nullable TimerRow next) {
    OverdueCounts gone = of(old);
    OverdueCounts come = of(next);
    if (!gone.equals(come)) {
      OverdueCounts after = in(rows).plus(come).plus(new OverdueCounts(-gone.putOff, -gone.failed));
      rows.system(GROUP).put(COUNTS, CODEC.toBytes(after));
    }
  }

  private static OverdueCounts of(@Nullable TimerRow timer) {
    return timer == null
        ? NONE
        : new OverdueCounts(timer.isPutOff() ? 1 : 0, timer.hasFailed() ? 1 : 0);
  }
}
