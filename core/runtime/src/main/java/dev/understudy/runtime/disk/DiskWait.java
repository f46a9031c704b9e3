package dev.understudy.runtime.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Follows one thread's waits for the disk, by what the kernel says of it. */
public final class DiskWait {
  private static final Pattern WAITING =
      Pattern.compile("(?ms)^State:\\tD.*^voluntary_ctxt_switches:\\t(\\d+)");

  private final Path status;

  /** How often the thread had slept when it was last seen waiting, which names that wait. */
  private String sleeps = "";

  private long sinceNanos;

  DiskWait(Path status) {
    this.status = status;
  }

  public static DiskWait ofThisThread() {
    try {
      return new DiskWait(Path.of("/proc/thread-self/status").toRealPath());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** For how long it has been seen in its present wait, or 0. */
  public long nanos(long nowNanos) {
    String before = sleeps;
    try {
      Matcher waiting = WAITING.matcher(Files.readString(status, ISO_8859_1));
      sleeps = waiting.find() ? waiting.group(1) : "";
    } catch (IOException ended) {
      sleeps = "";
    }
    sinceNanos = sleeps.isEmpty() || !sleeps.equals(before) ? nowNanos : sinceNanos;
    return nowNanos - sinceNanos;
  }
}
