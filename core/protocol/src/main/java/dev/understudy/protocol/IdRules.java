package dev.understudy.protocol;

import org.jspecify.annotations.Nullable;

/**
 * How a partition remembers request ids from some entry on.
 *
 * @param areSecond false only in logs from before 31de97cf, whose ids follow the first rules
 */
public record IdRules(int windowMillis, boolean areSecond) {
  private static final long SECOND = 1L << Integer.SIZE;

  /** It is negative, and is stored in place of the entry's elapsed time. */
  long encode() {
    return -((areSecond ? SECOND : 0) + windowMillis);
  }

  /** Null if that is an elapsed time. */
  static @Nullable IdRules decode(long stored) {
    return stored < 0 ? new IdRules((int) -stored, stored <= -SECOND) : null;
  }
}
