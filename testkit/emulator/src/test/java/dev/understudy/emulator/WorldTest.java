package dev.understudy.emulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Connection;
import dev.understudy.env.Environment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorldTest {
  private final World world = new World(1);
  private final Machine machine = world.add("m");
  private final Environment env = machine.start();
  private final List<String> ran = new ArrayList<>();

  @Test
  void aPausedProcessSeesTheTimeThatPassed() {
    long start = env.nanos();
    env.schedule(1_000_000, () -> ran.add("after " + (env.nanos() - start)));
    machine.pause();
    world.runFor(ofSeconds(3));
    machine.resume();
    world.runFor(ofMillis(1));
    assertEquals(List.of("after 3000000000"), ran);
  }

  @Test
  void aTimerIsNeverEarlyByAClockThatSlows() {
    env.schedule(1_000_000_000, () -> ran.add("due"));
    machine.clock().drift(-500_000);
    world.await(() -> !ran.isEmpty(), ofSeconds(3));
    assertEquals(2e9, (double) world.nanos(), 1e6);
  }

  @Test
  void aHaltStopsAtOnceAndAnExceptionFailsTheRun() {
    env.atEndOfTurn(
        () -> {
          env.halt("enough");
          ran.add("went on");
        });
    world.runFor(ofMillis(1));
    assertFalse(machine.isRunning());
    assertEquals("enough", machine.haltReason());
    assertEquals(List.of(), ran);
    machine.start(
        again -> {
          throw new IllegalStateException("broken");
        });
    assertThrows(AssertionError.class, () -> world.runFor(ofMillis(1)));
  }

  @Test
  void theSeedDecidesTheTraceAndTheThreadCountDoesNot() {
    List<Long> trace = chatter(7, 1);
    assertTrue(trace.size() > 1000);
    assertEquals(trace, chatter(7, 3));
    assertNotEquals(trace, chatter(8, 1));
  }

  private static List<Long> chatter(long seed, int threads) {
    try (World busy =
        new World(
            seed, new Hardware(250_000, 100, 200, 1_000_000, 200, Prices.MEASURED), threads)) {
      List<Peer> peers = new ArrayList<>();
      List<Long> told = new ArrayList<>();
      for (int i = 0; i < 30; i++) {
        peers.add(new Peer(busy.add("m" + i, i % 5)));
      }
      for (Peer peer : peers) {
        talk(peer, peers.stream().map(peer::dial).toList(), told);
      }
      busy.after(ofMillis(20), peers.get(3).machine::powerLoss);
      busy.after(ofMillis(30), peers.get(4).machine::kill);
      busy.after(ofMillis(40), () -> peers.get(5).machine.degradeNetwork(0.1, ofMillis(1)));
      busy.runFor(ofMillis(100));
      told.add(busy.traceHash());
      told.add(busy.events());
      return told;
    }
  }

  private static void talk(Peer peer, List<Connection> connections, List<Long> told) {
    long heard = peer.heard.hashCode();
    peer.heard.clear();
    peer.machine.tell(() -> told.add(heard));
    Peer.say(
        connections.get(peer.env.random().nextInt(connections.size())), "x".repeat(999) + heard);
    peer.env.schedule(peer.env.random().nextLong(500_000), () -> talk(peer, connections, told));
  }
}
