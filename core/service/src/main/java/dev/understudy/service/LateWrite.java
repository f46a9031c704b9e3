package dev.understudy.service;

import java.util.Arrays;

/** The result that a partition remembers for a write which came too late for its place. */
public final class LateWrite {
  /** It is stored with the request ids, so it must never change. */
  private static final byte[] RESULT = Dropped.result("it came too late, and was not run");

  private LateWrite() {}

  public static byte[] result() {
    return RESULT.clone();
  }

  public static boolean isIn(byte[] result) {
    return Arrays.equals(result, RESULT);
  }
}
