package dev.understudy.state.engine;

import dev.understudy.env.Environment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/** How gently a store reads its cold files for damage. */
public final class ScrubPace {
  public static final long FIRST_REST_NANOS = 120_000_000_000L;
  public static final long REST_NANOS = 600_000_000_000L;
  public static final int STEP_BYTES = 256 << 10;

  /** A read costs at least as much as so many bytes do. */
  private static final int SEEK_BYTES = 16 << 10;

  private static final double LEAST_BYTES_A_SECOND = 1 << 20;

  /** A large store is read as much faster as gets it done in a week. */
  private static final double LONGEST_PASS_SECONDS = 7 * 86_400;

  private ScrubPace() {}

  public static long nanosAfter(long readBytes, long storeBytes) {
    double bytesASecond = Math.max(LEAST_BYTES_A_SECOND, storeBytes / LONGEST_PASS_SECONDS);
    return (long) ((SEEK_BYTES + readBytes) * 1e9 / bytesASecond);
  }

  /** It begins anywhere, or a node that restarts often would never reach the last ones. */
  public static <T> List<T> pass(Collection<T> all, Environment env) {
    List<T> ordered = new ArrayList<>(all);
    Collections.rotate(ordered, Long.hashCode(env.wallMillis()));
    return ordered;
  }
}
