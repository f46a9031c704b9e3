package dev.understudy.gateway.pipeline;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.RequestId;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdRanksTest {
  private static final long MILLIS = 1_800_000_000_000L;

  private static RequestId uuid(long twelveBits, long rest) {
    return uuid(0, twelveBits, rest);
  }

  private static RequestId uuid(long laterMillis, long twelveBits, long rest) {
    return RequestId.parse(
        new UUID((MILLIS + laterMillis) << 16 | 0x7000 | twelveBits, rest >>> 2 | Long.MIN_VALUE)
            .toString());
  }

  private static int overtakenAmong(Stream<RequestId> ids) {
    IdRanks ranks = new IdRanks(MILLIS + 4000);
    long latest = Long.MIN_VALUE;
    int overtaken = 0;
    for (RequestId id : ids.toList()) {
      ranks.onArrived(id);
      latest = Math.max(latest, ranks.of(id));
      overtaken += ranks.isBefore(id, latest) ? 1 : 0;
    }
    return overtaken;
  }

  @Test
  void aSwapShowsWhereverTheMakerKeepsItsCounter() {
    Random random = new Random(1);
    assertEquals(
        1, overtakenAmong(LongStream.of(1, 2, 0).mapToObj(n -> uuid(n, random.nextLong()))));
    assertEquals(
        1,
        overtakenAmong(
            LongStream.concat(LongStream.range(71, 95), LongStream.of(70))
                .mapToObj(n -> uuid(9, n << 34))));
  }

  @Test
  void twoIdsShowACounterThatBeginsAtRandom() {
    assertEquals(
        1, overtakenAmong(LongStream.of(0xABCD2, 0xABCD1).mapToObj(n -> uuid(0x5E7, n << 44))));
  }

  @Test
  void soDoTwoWithAnOlderIdBetweenThem() {
    assertEquals(
        2,
        overtakenAmong(
            Stream.of(
                uuid(5, 0x5E7, 0xABCD2L << 44),
                uuid(0, 0x123, 7),
                uuid(5, 0x5E7, 0xABCD1L << 44))));
  }

  @Test
  void aCounterThatBeginsAtZeroShowsInIdsOfOtherMilliseconds() {
    Random random = new Random(1);
    assertEquals(
        1,
        overtakenAmong(
            Stream.of(
                uuid(0, 1, random.nextLong()),
                uuid(5, 1, random.nextLong()),
                uuid(5, 0, random.nextLong()))));
  }

  /** Some makers leave the first bits constant. */
  @ParameterizedTest
  @CsvSource({"4096, 0", "1, 0", "1, 16"})
  void randomIdsHardlyEverPassForSwapped(int firstValues, int constantBits) {
    Random random = new Random(1);
    long connections =
        IntStream.range(0, 20_000)
            .filter(
                unused ->
                    overtakenAmong(
                            random
                                .longs(20)
                                .mapToObj(
                                    rest ->
                                        uuid(random.nextInt(firstValues), rest >>> constantBits)))
                        > 0)
            .count();
    assertTrue(connections < 20, connections + " connections had a false refusal");
  }
}
