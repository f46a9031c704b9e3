package dev.understudy.node.link;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Wall clocks show whole milliseconds, and no rounding of them may put the time ahead. */
class ClusterTimeTest {
  private static final long EPOCH_MICROS = 1_800_000_000_000_000L;
  private static final long MOST_LATE_MILLIS = 5;

  private long nowMicros;

  static LongStream jumpsMicros() {
    return LongStream.of(5_000_000, 5_000_001, 5_000_300, 5_000_999)
        .flatMap(jump -> LongStream.of(jump, -jump));
  }

  @ParameterizedTest
  @MethodSource("jumpsMicros")
  void aNodeWhoseClockWasSetRightIsNotEarlyOnceItIsAlone(long jumpMicros) {
    atEveryPhase(
        pauseMicros -> {
          Node wrong = new Node(jumpMicros);
          Node right = new Node(0);
          wrong.hear(right);
          nowMicros += pauseMicros;
          wrong.jump(-jumpMicros);
          wrong.hear(right);

          wrong.hear();
          assertOnTime(wrong);
        });
  }

  @ParameterizedTest
  @MethodSource("jumpsMicros")
  void twoNodesWhoseClocksJumpAreNotEarly(long jumpMicros) {
    atEveryPhase(
        pauseMicros -> {
          Node one = new Node(0);
          Node other = new Node(0);
          one.hear(other);
          other.hear(one);
          nowMicros += pauseMicros;
          one.jump(jumpMicros);
          other.jump(jumpMicros);
          for (int beat = 0; beat < 20; beat++) {
            nowMicros += 50_050;
            one.hear(other);
            assertOnTime(one);
          }
        });
  }

  @ParameterizedTest
  @MethodSource("jumpsMicros")
  void aNodeThatStartsFromAPeerWhoseClockHasJumpedIsNotEarly(long jumpMicros) {
    atEveryPhase(
        pauseMicros -> {
          Node running = new Node(0);
          running.hear(new Node(0));
          nowMicros += pauseMicros;
          running.jump(jumpMicros);
          nowMicros += pauseMicros;
          Node started = new Node(0);
          started.hear(running);

          assertOnTime(started);
        });
  }

  @Test
  void anOutvotedClockDoesNotPassForMostWhenItsPeersFallSilent() {
    Node wrong = new Node(0);
    Node[] peers = {new Node(0), new Node(0)};
    peers[0].hear(peers[1]);
    peers[1].hear(peers[0]);
    wrong.hear(peers);
    wrong.jump(-5_000_000);
    wrong.hear(peers);

    wrong.hear();
    assertEquals(0, wrong.time.jumpedMillis());

    // Nobody contradicts a later jump.
    wrong.jump(-5_000_000);
    wrong.hear();
    assertEquals(-10_000, (double) wrong.time.jumpedMillis(), (double) MOST_LATE_MILLIS);
  }

  /** Begins the story, and ends its pause, in each part of a millisecond. */
  private void atEveryPhase(LongConsumer story) {
    for (int begin = 0; begin < 1000; begin += 111) {
      for (int pause = 0; pause < 1000; pause += 111) {
        nowMicros = begin;
        story.accept(50_000 + pause);
      }
    }
  }

  private void assertOnTime(Node node) {
    for (long micros = nowMicros; micros < nowMicros + 1000; micros += 10) {
      long lateMillis = (EPOCH_MICROS + micros) / 1000 - node.time.reachedMillisAt(1000 * micros);
      assertTrue(lateMillis >= 0 && lateMillis <= MOST_LATE_MILLIS, lateMillis + " ms late");
    }
  }

  private final class Node {
    final ClusterTime time;
    private long aheadMicros;

    Node(long aheadMicros) {
      this.aheadMicros = aheadMicros;
      time = new ClusterTime(wall(), 1000 * nowMicros, 0);
    }

    void jump(long micros) {
      aheadMicros += micros;
      tick();
    }

    void hear(Node... peers) {
      tick();
      time.onPeers(Stream.of(peers).map(Node::heartbeat).toList(), false);
    }

    private ClockReading heartbeat() {
      tick();
      PeerMessage.ClockNews news = time.news(0);
      return wall().corrected(news.errorMillis(), news.isAgreed(), news.leadMillis());
    }

    private void tick() {
      time.onWallClock(wall(), 1000 * nowMicros);
    }

    private ClockReading wall() {
      long millis = (EPOCH_MICROS + nowMicros + aheadMicros) / 1000;
      return ClockReading.between(millis, 1000 * nowMicros, 1000 * nowMicros);
    }
  }
}
