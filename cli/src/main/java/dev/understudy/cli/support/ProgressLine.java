package dev.understudy.cli.support;

import java.util.concurrent.TimeUnit;

/** Tells of progress on standard error, at most once a second and at least once in ten. */
public final class ProgressLine {
  private static final int BAR_WIDTH = 20;

  private final long startNanos = System.nanoTime();
  private long shownNanos = startNanos;
  private String shown = "";

  public static String bar(long done, long all, String things) {
    int filled = (int) (BAR_WIDTH * done / Math.max(1, all));
    return "[%s%s] %,d of %,d %s"
        .formatted("#".repeat(filled), "-".repeat(BAR_WIDTH - filled), done, all, things);
  }

  public void show(String text) {
    long now = System.nanoTime();
    if (now - shownNanos >= TimeUnit.SECONDS.toNanos(text.equals(shown) ? 10 : 1)) {
      shownNanos = now;
      shown = text;
      System.err.printf("[%3d s] %s%n", TimeUnit.NANOSECONDS.toSeconds(now - startNanos), text);
    }
  }
}
