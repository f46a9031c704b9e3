package dev.understudy.simulation;

import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;

/** Shares out a test's seeds, so that no build waits for one thread to get through them all. */
final class Seeds {
  private static final int MOST_SHARES = 10;

  private Seeds() {}

  static Stream<DynamicTest> sideBySide(long first, long count, LongConsumer check) {
    long shares = Math.min(count, MOST_SHARES);
    return LongStream.range(0, shares)
        .mapToObj(
            at -> share(first + count * at / shares, first + count * (at + 1) / shares, check));
  }

  private static DynamicTest share(long first, long end, LongConsumer check) {
    return DynamicTest.dynamicTest(
        "seeds " + first + " to " + (end - 1), () -> LongStream.range(first, end).forEach(check));
  }
}
