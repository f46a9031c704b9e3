package dev.understudy.service.call;

import java.util.Arrays;

/**
 * The result that a partition remembers for a write which can no longer take its place behind its
 * predecessor, so that no other copy of it runs either.
 */
public final class NeverRun {
  /** They are stored with the request ids, so they must never change. */
  private static final byte[] RESULT = DroppedResults.result("it came too late, and was not run");

  private static final byte[] OTHER_RESULT_OF_0_6 =
      DroppedResults.result("its predecessor was forgotten, and it was not run");

  private NeverRun() {}

  public static byte[] result() {
    return RESULT.clone();
  }

  public static boolean isIn(byte[] result) {
    return Arrays.equals(result, RESULT) || Arrays.equals(result, OTHER_RESULT_OF_0_6);
  }
}
