package dev.understudy.emulator;

import static dev.understudy.emulator.Peer.say;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Connection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NetworkTest {
  private final World world = new World(1);
  private final Peer a = new Peer(world.add("a"));
  private final Peer b = new Peer(world.add("b"));

  private Connection connected() {
    Connection connection = a.dial(b);
    world.runFor(ofMillis(5));
    return connection;
  }

  @Test
  void framesArriveInOrderAndThenTheClose() {
    Connection connection = a.dial(b);
    say(connection, "one");
    say(connection, "two");
    connection.close();
    world.runFor(ofMillis(5));
    assertEquals(List.of("one", "two", "closed"), b.heard);
    assertEquals(List.of(), a.heard);
  }

  @Test
  void aKilledProcessResetsAndRefuses() {
    connected();
    b.machine.kill();
    world.runFor(ofMillis(5));
    connected();
    assertEquals(List.of("closed", "refused"), a.heard);
  }

  @Test
  void aMachineWithoutPowerIsSilentAndResetsOnceBack() {
    Connection connection = connected();
    b.machine.powerLoss();
    say(connection, "anyone?");
    world.runFor(ofSeconds(2));
    assertEquals(List.of(), a.heard);
    Peer again = new Peer(b.machine);
    world.runFor(ofSeconds(2));
    assertEquals(List.of("closed"), a.heard);
    assertEquals(List.of(), again.heard);
  }

  @Test
  void aPausedProcessIsAcknowledgedForAndAMachineWithoutPowerIsNot() {
    Connection connection = connected();
    b.machine.pause();
    say(connection, "paused?");
    world.runFor(ofSeconds(1));
    assertEquals(0, connection.unacknowledgedNanos());
    b.machine.powerLoss();
    say(connection, "dead?");
    world.runFor(ofMillis(100));
    assertTrue(connection.unacknowledgedNanos() > ofSeconds(1).toNanos());
  }

  @Test
  void aOneWayCutHoldsOneDirectionUntilTheRetransmission() {
    Connection connection = connected();
    Runnable heal = world.cutOneWay(List.of(a.machine), List.of(b.machine));
    say(connection, "there");
    say(b.accepted.get(0), "back");
    world.runFor(ofSeconds(1));
    heal.run();
    world.runFor(ofMillis(100));
    assertEquals(List.of("back"), a.heard);
    assertEquals(List.of(), b.heard);
    world.runFor(ofMillis(400));
    assertEquals(List.of("there"), b.heard);
  }

  @Test
  void lossDelaysButKeepsOrder() {
    Connection connection = connected();
    a.machine.degradeNetwork(0.3, ofMillis(2));
    List<String> sent = IntStream.range(0, 200).mapToObj(i -> "m".repeat(1000) + i).toList();
    sent.forEach(text -> say(connection, text));
    world.await(() -> b.heard.size() == sent.size(), ofSeconds(100));
    assertEquals(sent, b.heard);
    assertTrue(world.nanos() > 200_000_000);
  }

  /** Real Linux keeps up with this, in at most 2.6 s. Losing each frame by itself would not. */
  @Test
  void smallFramesThatWaitShareASegment() {
    List<Long> trips = LossFigures.roundTrips(1_000_000, 0.1, 1000, 1);
    assertTrue(LossFigures.millis(trips, 1) < 15_000);
  }

  /** The last of 30 s of frames is later by as much as the link is slower than the offer. */
  @Test
  void aLinkThatLosesAFifthCarriesLessThanAHundredKilobytesASecond() {
    List<Long> trips = LossFigures.roundTrips(40_000_000, 0.2, 110, 1, 1500);
    double seconds = 30 + LossFigures.millis(trips, 1) / 1000.0;
    double bytesPerSecond = trips.size() * 1500 / seconds;
    assertTrue(bytesPerSecond < 100_000, bytesPerSecond + " bytes a second");
  }

  @Test
  void aReaderThatStopsMakesTheBacklogGrow() {
    Connection connection = connected();
    b.accepted.get(0).setReading(false);
    IntStream.range(0, 100).forEach(i -> say(connection, "x".repeat(10_000)));
    world.runFor(ofSeconds(1));
    assertTrue(connection.backlogBytes() > 800_000);
    b.accepted.get(0).setReading(true);
    world.runFor(ofSeconds(1));
    assertEquals(100, b.heard.size());
    assertEquals(0, connection.backlogBytes());
  }

  @Test
  void bulkTrafficFillsTheLinkAndSmallFramesStillPass() {
    Connection bulk = connected();
    Connection small = connected();
    long start = world.nanos();
    bulk.sendBallast(125_000_000);
    say(bulk, "bulk");
    world.runFor(ofMillis(100));
    say(small, "small");
    world.await(() -> b.heard.contains("small"), ofMillis(2));
    world.await(() -> b.heard.contains("bulk"), ofSeconds(2));
    assertEquals(1e9, (double) (world.nanos() - start), 5e7);
  }

  @Test
  void aRackSharesItsUplink() {
    World racks =
        new World(1, new Hardware(250_000, 1000, 1000, 1_000_000, 200, new Prices(work -> 0)), 1);
    List<Peer> receivers =
        IntStream.range(0, 4).mapToObj(i -> new Peer(racks.add("r" + i, 9))).toList();
    for (int i = 0; i < 4; i++) {
      Connection connection = new Peer(racks.add("s" + i, i)).dial(receivers.get(i));
      connection.sendBallast(125_000_000);
      say(connection, "done");
    }
    racks.await(() -> receivers.stream().noneMatch(peer -> peer.heard.isEmpty()), ofSeconds(9));
    assertEquals(4e9, (double) racks.nanos(), 2e8);
  }
}
