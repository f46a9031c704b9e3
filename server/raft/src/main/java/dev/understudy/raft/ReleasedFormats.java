package dev.understudy.raft;

import java.util.Arrays;

/** Reads a manager's files as only earlier releases wrote them. */
final class ReleasedFormats {
  /** Format 1 ends before the {@link LogOrigin}, and this many zeros encode an empty one. */
  private static final int ORIGIN_BYTES = 3;

  private ReleasedFormats() {}

  /** Returns it in today's format. */
  static byte[] firstRecord(byte[] body) {
    return Arrays.copyOf(body, body.length + ORIGIN_BYTES);
  }
}
