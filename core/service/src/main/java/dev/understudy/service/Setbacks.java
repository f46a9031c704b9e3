package dev.understudy.service;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import org.jspecify.annotations.Nullable;

/** How many of a partition's timers and arrived messages have not run when they should have. */
public record Setbacks(long putOff, long failed) {
  public static final Setbacks NONE = new Setbacks(0, 0);

  private static final Codec<Setbacks> CODEC = Records.growing(Setbacks.class);
  private static final byte[] GROUP = SystemGroups.ofPartition(SystemGroups.Space.SETBACKS);
  private static final byte[] COUNTS = {0};
  private static final byte[] PAUSE = {1};

  public Setbacks plus(Setbacks other) {
    return new Setbacks(putOff + other.putOff, failed + other.failed);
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

  public static Setbacks in(SystemRows rows) {
    byte[] value = rows.system(GROUP).get(COUNTS);
    return value == null ? NONE : CODEC.fromBytes(value);
  }

  /** One row takes the place of another. Null stands for none. */
  public static void onReplaced(SystemRows rows, @Nullable TimerRow old, @Nullable TimerRow next) {
    Setbacks gone = of(old);
    Setbacks come = of(next);
    if (!gone.equals(come)) {
      Setbacks after = in(rows).plus(come).plus(new Setbacks(-gone.putOff, -gone.failed));
      rows.system(GROUP).put(COUNTS, CODEC.toBytes(after));
    }
  }

  private static Setbacks of(@Nullable TimerRow timer) {
    return timer == null ? NONE : new Setbacks(timer.isPutOff() ? 1 : 0, timer.hasFailed() ? 1 : 0);
  }
}
