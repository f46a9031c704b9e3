package dev.understudy.service.call;

import java.util.Arrays;

/** The result that a partition remembers for a write which came too late for its place. */
public final class LateWrite {
  /** They are stored with the request ids, so they must never change. */
  private static final byte[] RESULT = DroppedResults.result("it came too late, and was not run");

  private static final byte[] ORPHAN =
      DroppedResults.result("its predecessor was forgotten, and it was not run");

  private LateWrite() {}

  public static byte[] result() {
    return RESULT.clone();
  }

  public static boolean isIn(byte[] result) {
    return Arrays.equals(result, RESULT) || isOrphanIn(result);
  }

  /** That of a write which came after the id of the one that it must follow had expired. */
  public static byte[] orphan() {
    return ORPHAN.clone();
  }

  public static boolean isOrphanIn(byte[] result) {
    return Arrays.equals(result, ORPHAN);
  }
}
