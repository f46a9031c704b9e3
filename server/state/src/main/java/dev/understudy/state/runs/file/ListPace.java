package dev.understudy.state.runs.file;

import static dev.understudy.env.Nanos.SECOND;

/** Says when the store's list is replaced if nobody needs that at once. */
final class ListPace {

  /** Lists take about a megabyte a second, but none has to wait for more than a second. */
  private static final long GAP_NANOS_PER_BYTE = 1000;

  /** One that is longer than that also waits for so many times its length in runs, for a while. */
  private static final int RUN_BYTES_PER_BYTE = 32;

  private static final long PATIENCE_NANOS = 30 * SECOND;
  private static final long HURRY_NANOS = 5 * SECOND;

  private long savedNanos;
  private long gapNanos;
  private long awaitedBytes;
  private long hurriedUntilNanos;

  void onSaved(long now, int bytes, boolean hasFailed) {
    savedNanos = now;
    gapNanos = hasFailed ? SECOND : Math.min(SECOND, GAP_NANOS_PER_BYTE * bytes);
    awaitedBytes = hasFailed || gapNanos < SECOND ? 0 : (long) RUN_BYTES_PER_BYTE * bytes;
  }

  void onWritten(long runBytes) {
    awaitedBytes -= runBytes;
  }

  void hurry(long now) {
    hurriedUntilNanos = now + HURRY_NANOS;
  }

  /** It is 0 if the list is due. Otherwise it is to be asked again by then. */
  long restNanos(long now) {
    if (now < savedNanos + gapNanos) {
      return savedNanos + gapNanos - now;
    }
    boolean waits =
        awaitedBytes > 0 && now >= hurriedUntilNanos && now < savedNanos + PATIENCE_NANOS;
    return waits ? SECOND : 0;
  }
}
