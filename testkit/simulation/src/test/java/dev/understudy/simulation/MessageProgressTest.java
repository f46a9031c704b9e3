package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.Outbox;
import dev.understudy.api.Read;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.api.Write;
import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Work;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.call.DroppedResults;
import java.time.Clock;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a full disk nor a partition that is down or slow stops other messages. */
class MessageProgressTest {
  private static final BoundService RELAY = Services.bind(Counting.class);
  private static final int LARGE = 200_000;

  interface Relay {
    @Write
    void send(@Key String from, List<String> to, int bytes);

    /** Has another key send, so many times. */
    @Write
    void publish(@Key String from, String through, int times, List<String> to);

    /** Has another key send the text. */
    @Write
    void pass(@Key String from, String through, List<String> to, String text);

    /** Sends the text from key to key, and the last takes it. */
    @Write
    void forward(@Key String from, List<String> path, String text);

    @Write
    void take(@Key String to, String text);

    @Write
    void remind(@Key String key, int seconds);

    /** Has so many timers send a small message at once. */
    @Write
    void schedule(@Key String from, String to, int count);

    /** Stores a large row, which a timer deletes in half a minute, with a notice. */
    @Write
    void lend(@Key String key, String told);

    @Write
    void expire(@Key String key, String told);

    /** Sends a large message now, and again from a timer ten times a second. */
    @Write
    void keepSending(@Key String from, String to);

    @Read
    long taken(@Key String key);
  }

  record Counting(Store store, Outbox<Relay> outbox, Timers<Relay> timers, Clock clock)
      implements Relay {
    @Override
    public void send(String from, List<String> to, int bytes) {
      to.forEach(key -> outbox.send(relay -> relay.take(key, "x".repeat(bytes))));
    }

    @Override
    public void publish(String from, String through, int times, List<String> to) {
      for (int i = 0; i < times; i++) {
        outbox.send(relay -> relay.send(through, to, LARGE));
      }
    }

    @Override
    public void pass(String from, String through, List<String> to, String text) {
      if (from.equals(through)) {
        to.forEach(key -> outbox.send(relay -> relay.take(key, text)));
      } else {
        outbox.send(relay -> relay.pass(through, through, to, text));
      }
    }

    @Override
    public void forward(String from, List<String> path, String text) {
      if (path.isEmpty()) {
        take(from, text);
      } else {
        outbox.send(relay -> relay.forward(path.get(0), path.subList(1, path.size()), text));
      }
    }

    @Override
    public void take(String to, String text) {
      store.own("taken").put(new byte[0], Rows.key(taken(to) + 1));
    }

    @Override
    public void remind(String key, int seconds) {
      timers.set("once", clock.instant().plusSeconds(seconds), relay -> relay.take(key, ""));
    }

    @Override
    public void schedule(String from, String to, int count) {
      for (int i = 0; i < count; i++) {
        timers.set("t" + i, clock.instant(), relay -> relay.send(from, List.of(to), 1));
      }
    }

    @Override
    public void lend(String key, String told) {
      store.own("lent").put(new byte[0], new byte[LARGE]);
      timers.set("end", clock.instant().plusSeconds(30), relay -> relay.expire(key, told));
    }

    @Override
    public void expire(String key, String told) {
      store.own("lent").delete(new byte[0]);
      take(key, "");
      send(key, List.of(told), 1);
    }

    @Override
    public void keepSending(String from, String to) {
      send(from, List.of(to), LARGE);
      timers.set("next", clock.instant().plusMillis(100), relay -> relay.keepSending(from, to));
    }

    @Override
    public long taken(String key) {
      byte[] row = store.own("taken").get(new byte[0]);
      return row == null ? 0 : Rows.number(row);
    }
  }

  /** One for each partition, in their order. */
  private static List<String> keys(int partitions) {
    return IntStream.range(0, partitions)
        .mapToObj(partition -> keyIn(partition, partitions, "k"))
        .toList();
  }

  private static String keyIn(int partition, int partitions, String prefix) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> prefix + i)
        .filter(key -> Partitioning.partitionOf(key, partitions) == partition)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void messagesForPartitionsThatAreDownLeaveRoomForOthers() {
    List<String> keys = keys(24);
    try (HeapRig rig = new HeapRig(RELAY, RELAY, keys.size(), 1)) {
      List<String> up = keys.stream().filter(key -> rig.primaryOf(keys.indexOf(key)) == 0).toList();
      List<String> down = keys.stream().filter(key -> !up.contains(key)).toList();
      rig.nodes.get(1).kill();
      rig.nodes.get(2).kill();
      for (int bytes : List.of(10, 140_000, 140_000)) {
        up.forEach(key -> rig.call("send", key, down, bytes));
        rig.run(1);
      }
      rig.call("send", up.get(0), List.of(up.get(1)), 10);
      rig.run(1);

      assertEquals(1L, rig.call("taken", up.get(1)));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messagesFollowAFormerPeerOrNodesThatSwapTheirAddresses(boolean werePeers) {
    List<String> keys = keys(12);
    try (HeapRig rig = new HeapRig(RELAY, RELAY, keys.size(), 1)) {
      if (werePeers) {
        rig.ask(new OperatorMessage.Drain(0), OperatorMessage.Reply.class);
        rig.run(20);
        rig.ask(new OperatorMessage.Undrain(0), OperatorMessage.Reply.class);
        rig.run(40);
      }
      String sender =
          keys.stream().filter(key -> rig.primaryOf(keys.indexOf(key)) == 0).toList().get(0);
      rig.nodes.get(1).kill();
      rig.nodes.get(2).kill();
      rig.call("send", sender, keys, 10);
      rig.nodes.get(1).swapAddressWith(werePeers ? rig.world.add("spare") : rig.nodes.get(2));
      rig.start(1, RELAY);
      rig.start(2, RELAY);
      rig.run(10);

      keys.forEach(key -> assertEquals(1L, rig.call("taken", key), key));
    }
  }

  @Test
  void aSenderFindsAMovedPartitionWithoutTheManagers() {
    List<String> keys = keys(12);
    try (HeapRig rig = new HeapRig(RELAY, RELAY, keys.size(), 3)) {
      for (int node = 3; node < 9; node++) {
        rig.nodes.add(rig.world.add("node:" + node, node));
        rig.start(node, RELAY);
      }
      rig.run(2);
      for (int node = 0; node < 3; node++) {
        rig.ask(new OperatorMessage.Drain(node), OperatorMessage.Reply.class);
      }
      rig.run(60);
      rig.nodes.subList(0, 3).forEach(Machine::kill);
      keys.forEach(key -> assertEquals(0L, rig.call("taken", key), key));
      rig.manager.kill();
      rig.call("send", keys.get(0), keys, 10);
      rig.run(5);

      keys.forEach(key -> assertEquals(1L, rig.call("taken", key), key));
    }
  }

  @Test
  void theLastMachineGoesOnAfterACrashLoop() {
    try (HeapRig rig = new HeapRig(RELAY, RELAY)) {
      rig.restart(0, RELAY);
      rig.call("take", "ann", "");
      rig.nodes.get(1).kill();
      rig.nodes.get(2).kill();
      for (int crashes = 0; crashes < 40; crashes++) {
        rig.nodes.get(0).kill();
        rig.start(0, RELAY);
        rig.run(2);
      }

      assertEquals(null, rig.call("take", "ann", ""));
      assertEquals(2L, rig.call("taken", "ann"));
    }
  }

  @Test
  void aWriteThatEndsAtALimitSendsNoneOfItsMessages() {
    try (HeapRig rig = new HeapRig(RELAY, RELAY)) {
      // The second key makes the message too large, or is too long itself.
      for (int bytes : List.of(250_000, 10)) {
        Object answer = rig.call("send", "ann", List.of("bob", "c".repeat(20_000)), bytes);
        rig.run(1);

        assertTrue(String.valueOf(answer).contains("may take"), answer::toString);
        assertEquals(0L, rig.call("taken", "bob"));
      }
    }
  }

  @Test
  void aFullBacklogHoldsBackTheMessagesThatWouldAddToIt() {
    List<String> keys = keys(3);
    try (HeapRig rig = new HeapRig(RELAY, RELAY, 3, 1)) {
      rig.call("publish", keys.get(0), keys.get(1), 20, Collections.nCopies(15, keys.get(2)));
      long most = 0;
      for (int millis = 0; millis < 10_000; millis += 10) {
        rig.world.runFor(Duration.ofMillis(10));
        most = Math.max(most, rig.waitingMessages());
      }

      assertEquals(300L, rig.call("taken", keys.get(2)));
      assertTrue(most > 20 && most < 70, most + " messages waited");
    }
  }

  @Test
  void aSecondHopToAPartitionThatIsDownDelaysNoOtherMessage() {
    List<String> keys = keys(3);
    try (HeapRig rig = new HeapRig(RELAY, RELAY, 3, 1)) {
      rig.nodes.get(rig.primaryOf(2)).kill();
      rig.call("publish", keys.get(0), keys.get(1), 200, List.of(keys.get(2)));
      rig.call("send", keys.get(0), List.of(keys.get(1)), 10);
      rig.run(10);
      assertEquals(1L, rig.call("taken", keys.get(1)));
    }
  }

  @Test
  void butHoldsBackCallersBeforeItTakesTheRoomOfOtherWrites() {
    List<String> keys = keys(3);
    try (HeapRig rig = new HeapRig(RELAY, RELAY, 3, 1)) {
      int down = rig.primaryOf(2);
      rig.nodes.get(down).kill();
      Drive between = rig.nodes.get(rig.primaryOf(1)).drive();
      between.holdBallast(500_000_000L);
      between.resize(1_050_000_000L);
      List<String> to = List.of(keys.get(2));
      long sent = 0;
      Object answer = null;
      for (; sent < 300 && answer == null; rig.run(1)) {
        answer = rig.call("pass", keys.get(0), keys.get(1), to, "x".repeat(LARGE));
        sent += answer == null ? 1 : 0;
      }
      assertTrue(String.valueOf(answer).contains("is not taking messages"), sent + " were sent");
      assertEquals(null, rig.call("take", keys.get(1), "a new row"));
      String neighbour = keyIn(1, 3, "other");
      rig.run(20);
      assertEquals(null, rig.call("send", keys.get(0), List.of(neighbour), 10));
      rig.run(1);
      assertEquals(1L, rig.call("taken", neighbour));
      assertEquals(answer, rig.call("pass", keys.get(0), keys.get(1), to, ""));

      rig.start(down, RELAY);
      rig.run(14);
      assertEquals(sent, rig.call("taken", keys.get(2)));
      assertEquals(null, rig.call("pass", keys.get(0), keys.get(1), to, ""));
    }
  }

  @Test
  void soDoesAFourthHopBehindACycleUntilItsTargetIsBack() {
    List<String> keys = keys(3);
    try (HeapRig rig = new HeapRig(RELAY, RELAY, 3, 1)) {
      int down = rig.primaryOf(2);
      rig.nodes.get(down).kill();
      Drive last = rig.nodes.get(rig.primaryOf(1)).drive();
      last.holdBallast(500_000_000L);
      last.resize(1_050_000_000L);
      List<String> path = List.of(keys.get(1), keys.get(0), keys.get(1), keys.get(2));
      List<String> longer = Stream.concat(Stream.of(keyIn(0, 3, "first")), path.stream()).toList();
      long sent = 0;
      for (int second = 0; second < 80; second++) {
        sent += rig.call("forward", "caller", longer, "x".repeat(LARGE)) == null ? 1 : 0;
        rig.run(1);
      }
      assertTrue(sent < 30, sent + " were sent");

      rig.start(down, RELAY);
      rig.run(14);
      assertEquals(sent, rig.call("taken", keys.get(2)));
      assertEquals(null, rig.call("forward", "caller", longer, ""));
    }
  }

  @Test
  void aTimersMessagesForAPartitionThatIsDownAreBounded() {
    List<String> keys = keys(3);
    try (HeapRig rig = new HeapRig(RELAY, RELAY, 3, 1)) {
      int down = rig.primaryOf(2);
      rig.nodes.get(down).kill();
      rig.call("keepSending", keys.get(0), keys.get(2));
      rig.run(30);

      long megabytes = rig.waitingMessages() * LARGE / 1_000_000;
      assertTrue(megabytes < 40, megabytes + " MB of messages wait");

      long waiting = rig.waitingMessages();
      rig.start(down, RELAY);
      rig.run(14);
      assertTrue((Long) rig.call("taken", keys.get(2)) > waiting + 30, "the timer has not gone on");
    }
  }

  @Test
  void thousandsOfSuchTimersAreTriedAgainAtAGentlePaceAndAllFireInTheEnd() {
    List<String> keys = keys(3);
    try (HeapRig rig = new HeapRig(RELAY, RELAY, 3, 1)) {
      int down = rig.primaryOf(2);
      rig.nodes.get(down).kill();
      rig.call("publish", keys.get(1), keys.get(0), 100, List.of(keys.get(2)));
      rig.run(10);
      rig.call("schedule", keys.get(0), keys.get(2), 3000);
      rig.run(10);
      Machine sender = rig.nodes.get(rig.primaryOf(0));
      long before = sender.count(Work.CALL);
      rig.run(10);
      long tries = sender.count(Work.CALL) - before;
      assertTrue(tries > 0 && tries < 3000, tries + " tries");

      rig.start(down, RELAY);
      rig.run(45);
      assertEquals(3100L, rig.call("taken", keys.get(2)));
    }
  }

  @Test
  void aTimerThatFreesRoomOnANearlyFullDiskIsNotHeld() {
    List<String> keys = keys(3);
    try (HeapRig rig = new HeapRig(RELAY, RELAY, 3, 1)) {
      rig.nodes.get(rig.primaryOf(2)).kill();
      rig.call("lend", keys.get(0), keys.get(2));
      rig.call("publish", keys.get(1), keys.get(0), 100, List.of(keys.get(2)));
      rig.run(10);
      for (Machine node : rig.nodes) {
        node.drive().holdBallast(2_000_000_000L);
        node.drive().resize(2_250_000_000L);
      }
      rig.run(25);

      assertEquals(1L, rig.call("taken", keys.get(0)));
    }
  }

  @Test
  void hundredsOfHeldKeysLeaveTheirNeighbourAlone() {
    List<String> keys = keys(3);
    try (HeapRig rig = new HeapRig(RELAY, RELAY, 3, 1)) {
      rig.nodes.get(rig.primaryOf(2)).kill();
      Drive between = rig.nodes.get(rig.primaryOf(1)).drive();
      between.holdBallast(500_000_000L);
      between.resize(1_000_000_000L);
      List<String> to = List.of(keys.get(2));
      rig.call("publish", keys.get(0), keys.get(1), 30, to);
      rig.run(10);
      IntStream.range(0, 300)
          .forEach(i -> rig.call("pass", keys.get(0), keyIn(1, 3, i + "-"), to, ""));
      rig.run(1);

      String answer = String.valueOf(rig.call("pass", keys.get(0), keyIn(1, 3, "299-"), to, ""));
      assertTrue(answer.contains("is not taking messages"), answer);
      assertEquals(null, rig.call("send", keys.get(0), List.of(keyIn(1, 3, "other")), 10));
    }
  }

  @Test
  void fanOutsInACycleAllArrive() {
    List<String> keys = keys(3);
    try (HeapRig rig = new HeapRig(RELAY, RELAY, 3, 1)) {
      keys.stream()
          .flatMap(
              from -> keys.stream().map(through -> rig.send("publish", from, through, 30, keys)))
          .toList()
          .forEach(rig::await);
      rig.run(9);

      keys.forEach(key -> assertEquals(270L, rig.call("taken", key)));
    }
  }

  @Test
  void messagesThatFreeMoreThanTheyStoreArriveOnNearlyFullDisks() {
    List<String> keys = keys(3);
    try (HeapRig rig = new HeapRig(RELAY, RELAY, 3, 3)) {
      List<String> readers = IntStream.range(0, 30).mapToObj(i -> "reader" + i).toList();
      rig.call("send", keys.get(0), readers, LARGE);
      for (Machine node : rig.nodes) {
        node.kill();
        node.drive().holdBallast(2_000_000_000L);
        node.drive().resize(2_150_000_000L);
      }
      rig.restartAll(RELAY);

      String answer = String.valueOf(rig.call("take", "new", ""));
      assertTrue(answer.contains(DroppedResults.NO_SPACE), answer);
      readers.forEach(reader -> assertEquals(1L, rig.call("taken", reader)));
    }
  }

  @Test
  void theLastMachineFiresTimersAfterItsRestartToo() {
    List<String> keys = keys(9);
    try (HeapRig rig = new HeapRig(RELAY, RELAY, keys.size(), 3)) {
      keys.forEach(key -> rig.call("remind", key, 20));
      rig.nodes.get(1).kill();
      rig.nodes.get(2).kill();
      rig.run(2);
      rig.nodes.get(0).kill();
      rig.start(0, RELAY);
      rig.run(18 + 15);

      keys.forEach(key -> assertEquals(1L, rig.call("taken", key), key));
    }
  }

  @Test
  void onTheLastMachineOnlyPartitionsWithWaitingCallsGoOnAlone() {
    List<String> keys = keys(9);
    try (HeapRig rig = new HeapRig(RELAY, RELAY, keys.size(), 3)) {
      keys.subList(0, 3).forEach(key -> rig.call("remind", key, 10));
      rig.call("remind", keys.get(7), 1000);
      rig.run(2);
      rig.nodes.get(1).kill();
      rig.nodes.get(2).kill();
      rig.call("send", keys.get(6), keys.subList(3, 6), 10);
      rig.run(14);

      assertTrue(
          rig.status()
              .warnings()
              .contains(
                  "7 partitions have their state on ONE disk, and a stand-in logs their writes"),
          rig.status().warnings().toString());
      keys.subList(0, 6).forEach(key -> assertEquals(1L, rig.call("taken", key), key));
    }
  }
}
