package dev.understudy.simulation;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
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

  /**
   * The results in the seeds' order, for a test that stops at the first failure. Several are run at
   * a time, and no more once the stream is left.
   */
  static <T> Stream<T> inOrder(long first, long count, LongFunction<T> run) {
    long end = first + count;
    int atOnce = Math.min(MOST_SHARES, Runtime.getRuntime().availableProcessors());
    return LongStream.iterate(first, from -> from < end, from -> from + atOnce)
        .boxed()
        .flatMap(
            from ->
                LongStream.range(from, Math.min(end, from + atOnce))
                    .mapToObj(
                        seed ->
                            CompletableFuture.supplyAsync(
                                () -> run.apply(seed), task -> new Thread(task).start()))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join));
  }

  private static DynamicTest share(long first, long end, LongConsumer check) {
    return DynamicTest.dynamicTest(
        "seeds " + first + " to " + (end - 1), () -> LongStream.range(first, end).forEach(check));
  }
}
