package dev.understudy.runtime;

import static dev.understudy.runtime.Loops.next;
import static dev.understudy.runtime.Loops.on;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Pacing;
import dev.understudy.runtime.Loops.Heard;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PacingTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long LONGEST = 8 * MILLISECOND;

  @AutoClose private final Loops loops = new Loops();
  private double busyShare = 1;
  private final Pacing pacing = new Pacing(LONGEST, () -> busyShare);
  private long nowNanos;

  /** Five seconds in which each peer sends at that interval. */
  private long gapAfter(int peerCount, int everyMillis) {
    List<Pacing.Peer> peers = Stream.generate(Pacing.Peer::new).limit(peerCount).toList();
    for (int millis = 0; millis < 5000; millis += everyMillis) {
      nowNanos += everyMillis * MILLISECOND;
      pacing.gapNanos(nowNanos);
      peers.forEach(pacing::onRead);
    }
    return pacing.gapNanos(nowNanos);
  }

  @Test
  void theGapFollowsHowBusyTheMachineIs() {
    assertEquals((double) LONGEST, (double) gapAfter(16, 5), 0.01 * LONGEST);
    busyShare = 0.7;
    assertEquals(0.5 * LONGEST, (double) gapAfter(16, 5), 0.01 * LONGEST);
    busyShare = 0.3;
    assertEquals(0, gapAfter(16, 5));
  }

  @Test
  void fewPeersAndHeartbeatsAreNeverPaced() {
    assertEquals(0, gapAfter(2, 1));
    assertEquals(0, gapAfter(16, 50));
  }

  @Test
  void aLoopSendsOnceInAGapAndReadsTwice() {
    gapAfter(16, 5);
    long gap = gapAfter(16, 5);
    PacingTicks ticks = new PacingTicks();
    ticks.follow(pacing);
    List<String> sent = new ArrayList<>();
    assertEquals(0, ticks.restNanos(nowNanos, false));
    ticks.hold(() -> sent.add("prepare"));
    assertEquals(gap / 2 - MILLISECOND, ticks.restNanos(nowNanos + MILLISECOND, false));
    assertEquals(0, ticks.restNanos(nowNanos + gap / 2, false));
    ticks.hold(() -> sent.add("ack"));
    assertTrue(ticks.restNanos(nowNanos + gap - MILLISECOND, false) > 0 && sent.isEmpty());
    assertEquals(0, ticks.restNanos(nowNanos + gap, false));
    assertEquals(List.of("prepare", "ack"), sent);

    ticks.hold(() -> sent.add("late"));
    ticks.restNanos(nowNanos + gap * 3 / 2, false);
    assertFalse(sent.contains("late"));
    ticks.restNanos(nowNanos + 2 * gap + MILLISECOND, false);
    assertTrue(sent.contains("late"));
  }

  @Test
  void inACrowdABusyClientIsWrittenToInEverySecondGap() {
    gapAfter(16, 5);
    assertEquals(List.of(true, false, true, false), sendingsToOneOf(PacingTicks.CROWD));
    assertEquals(List.of(true, true, true, true), sendingsToOneOf(PacingTicks.CROWD - 1));
  }

  private List<Boolean> sendingsToOneOf(int connections) {
    PacingTicks ticks = new PacingTicks();
    ticks.follow(pacing);
    List<Boolean> written = new ArrayList<>();
    long[] last = {-1};
    for (int tick = 0; tick < 4; tick++) {
      ticks.hold(
          () -> {
            written.add(!ticks.skipsClient(last[0]));
            last[0] = ticks.skipsClient(last[0]) ? last[0] : ticks.sending();
          });
      for (int other = 1; other < connections; other++) {
        ticks.hold(() -> {});
      }
      ticks.restNanos(nowNanos + tick * LONGEST, false);
    }
    return written;
  }

  @Test
  void aPacedLoopKeepsHeldAndLargeFramesInOrder() throws Exception {
    nowNanos = System.nanoTime();
    // This clock is then five seconds ahead, so the gap stays for that long.
    gapAfter(16, 5);
    Address address = Loops.freeAddress();
    RealEnvironment server = loops.start(address);
    server.pace(pacing);
    on(server, () -> Loops.echo(server));
    RealEnvironment client = loops.start((Address) null);
    Heard heard = new Heard();
    Connection connection = client.call(() -> client.network().connect(address, heard)).join();
    Random random = new Random(1);
    List<byte[]> frames = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      byte[] frame = new byte[random.nextInt(1 << random.nextInt(17))];
      random.nextBytes(frame);
      frames.add(frame);
      on(client, () -> connection.send(frame, frame.length));
    }
    for (byte[] frame : frames) {
      assertArrayEquals(frame, next(heard.frames));
    }
  }
}
