package dev.understudy.runtime;

/**
 * Chooses the checks at which work that was asked to end is made to. Its {@code close()} methods
 * and {@code finally} blocks have checks too, and must get to release what other calls need.
 *
 * <p>So it has some slack before the first error, since an interrupt or its store may be unwinding
 * it already, and some after that. Then it has none, since it may be catching every error.
 */
final class LeashCheckChoice {
  private static final long NANOS_BEFORE = 100_000_000;
  private static final long NANOS_AFTER = 300_000_000;
  private static final long BYTES = 4 << 20;

  /** The start of a method may be that of a close(), so only work without loops ends there. */
  private static final int MOST_LATE_METHODS = 1000;

  private static final long MOST_BYTES_WITHOUT_A_LOOP = 4 * BYTES;

  private int errors;
  private boolean hasBegun;
  private long beganNanos;
  private long beganBytes;
  private int lateMethods;

  /** Whether this check is to throw. Only the work's thread asks. */
  boolean endsAt(boolean isLoop, long nowNanos, long allocatedBytes) {
    if (errors > 1) {
      return true;
    } else if (!hasBegun) {
      hasBegun = true;
      beganNanos = nowNanos;
      beganBytes = allocatedBytes;
      lateMethods = 0;
    }
    long bytes = allocatedBytes - beganBytes;
    long nanos = nowNanos - beganNanos;
    boolean hasTime = nanos < (hasThrown() ? NANOS_AFTER : NANOS_BEFORE);
    if ((hasTime && bytes < BYTES)
        || (!isLoop && ++lateMethods < MOST_LATE_METHODS && bytes < MOST_BYTES_WITHOUT_A_LOOP)) {
      return false;
    }
    errors++;
    hasBegun = false;
    return true;
  }

  boolean isCleaningUp() {
    return errors == 1;
  }

  boolean hasThrown() {
    return errors > 0;
  }
}
