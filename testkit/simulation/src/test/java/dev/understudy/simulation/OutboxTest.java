package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.node.replica.due.DueQueue;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.LaterCalls;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.schema.Schemas;
import dev.understudy.simulation.inboxes.OwnInbox;
import dev.understudy.simulation.inboxes.SendingInbox;
import dev.understudy.state.machine.Deliver;
import dev.understudy.state.machine.ListFailed;
import dev.understudy.state.machine.ResolveFailed;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.mail.Stamp;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class OutboxTest {
  private static final int PARTITIONS = 6;
  private static final BoundService STORED = Services.bind(Post.InAStore.class);
  private static final String FILLER = " " + "x".repeat(200_000);

  static List<Class<?>> kinds() {
    return List.of(Post.InAStore.class, Post.ByKey.class, Post.OnTheHeap.class);
  }

  private static HeapRig rigOf(Class<?> kind, int replicas) {
    BoundService service = Services.bind(kind);
    return new HeapRig(service, service, PARTITIONS, replicas);
  }

  private static int partitionOf(String key) {
    return Partitioning.partitionOf(key, PARTITIONS);
  }

  private static String keyWhere(Predicate<String> wanted) {
    return IntStream.range(0, 1000).mapToObj(i -> "k" + i).filter(wanted).findFirst().orElseThrow();
  }

  private static String keyLedBy(HeapRig rig, int node) {
    return keyWhere(key -> rig.primaryOf(partitionOf(key)) == node);
  }

  private static List<String> numbers(int count) {
    return IntStream.range(0, count).mapToObj(String::valueOf).toList();
  }

  private static void assertSays(String expected, @Nullable Object text) {
    assertTrue(String.valueOf(text).contains(expected), String.valueOf(text));
  }

  private static List<ListFailed.Failed> failedAt(HeapRig rig, String key) {
    return ListFailed.RESULT.fromBytes(
        rig.operate(partitionOf(key), new ListFailed(new byte[0]), false));
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void eachArrivesOnceAndInOrderWhileEveryNodeIsKilledInTurn(Class<?> kind) {
    List<String> members = IntStream.range(0, 20).mapToObj(i -> "m" + i).toList();
    try (HeapRig rig = rigOf(kind, 3)) {
      for (String text : numbers(27)) {
        int number = Integer.parseInt(text);
        assertEquals(20, rig.call("send", "group", members, text));
        if (number % 3 == 2) {
          rig.world.runFor(Duration.ofMillis(number / 3));
          rig.restart(number / 3 % 3, Services.bind(kind));
        }
      }
      members.forEach(member -> assertEquals(numbers(27), rig.call("taken", member)));
      assertEquals(LaterCalls.NONE, rig.status().laterCalls());
    }
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void anExceptionKeepsItsMessageAndAnErrorDoesNot(Class<?> kind) {
    try (HeapRig rig = rigOf(kind, 3)) {
      assertEquals("thrown", rig.call("send", "ann", List.of("ann", "bob"), "throw"));
      assertSays("it changed nothing", rig.call("send", "ann", List.of("bob"), "crash"));
      rig.run(1);
      assertEquals(List.of("throw"), rig.call("taken", "bob"));
      assertEquals(List.of("throw"), rig.call("taken", "ann"));
    }
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void aFailedCallIsKeptUntilAnOperatorRetriesOrDiscardsIt(Class<?> kind) {
    try (HeapRig rig = rigOf(kind, 3)) {
      for (String text : List.of("bad", "poison", "next", "bad", "cure")) {
        rig.call("send", "ann", List.of("bob"), text);
      }
      rig.run(1);
      rig.restartAll(Services.bind(kind));
      assertEquals(List.of("next", "cure"), rig.call("taken", "bob"));
      assertEquals(3, rig.status().laterCalls().failed());
      assertSays(DueQueue.DROP_ALARM, rig.alarms);
      List<ListFailed.Failed> failed = failedAt(rig, "bob");
      assertSays("no good", failed.get(0).timer().failure());
      for (int repeats = 0; repeats < 2; repeats++) {
        rig.operate(partitionOf("bob"), new ResolveFailed(failed.subList(0, 2), true), true);
        rig.operate(partitionOf("bob"), new ResolveFailed(failed.subList(2, 3), false), true);
        rig.run(3);
      }
      assertEquals(List.of("next", "cure", "bad", "poison"), rig.call("taken", "bob"));
      assertEquals(List.of(), failedAt(rig, "bob"));
      assertEquals(LaterCalls.NONE, rig.status().laterCalls());
    }
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void aDeadTargetDelaysOnlyItsOwnAndItsFullBacklogRefusesOnlyItsSenders(Class<?> kind) {
    try (HeapRig rig = rigOf(kind, 1)) {
      String from = keyLedBy(rig, 0);
      String dead = keyLedBy(rig, 1);
      String alive = keyLedBy(rig, 2);
      rig.nodes.get(1).powerLoss();
      for (String text : numbers(21)) {
        assertEquals(2, rig.call("send", from, List.of(dead, alive), text + FILLER));
      }
      rig.nodes.get(0).kill();
      rig.start(0, Services.bind(kind));
      List<CompletableFuture<Object>> refused =
          Stream.generate(() -> rig.send("send", from, List.of(alive, dead), "no"))
              .limit(50)
              .toList();
      assertEquals(1, rig.call("send", from, List.of(alive), "21"));
      refused.forEach(each -> assertSays("full backlog", rig.await(each)));
      rig.run(60);
      rig.run(3);
      assertEquals(numbers(22), rig.call("taken", alive));
      assertEquals(21, rig.status().laterCalls().waitingMessages());

      rig.start(1, Services.bind(kind));
      rig.run(3);
      assertEquals(1, rig.call("send", from, List.of(dead), "21"));
      rig.run(1);
      assertEquals(numbers(22), rig.call("taken", dead));
    }
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void aFullBacklogThatMovesOnlySlowsItsSenders(Class<?> kind) {
    try (HeapRig rig = rigOf(kind, 3)) {
      List<String> flood = Collections.nCopies(25, "bob");
      Stream.generate(() -> rig.send("send", "ann", flood, "word" + FILLER))
          .limit(4)
          .toList()
          .forEach(each -> assertEquals(25, rig.await(each)));
      rig.run(1);
      assertEquals(Collections.nCopies(100, "word"), rig.call("taken", "bob"));
    }
  }

  @Test
  void twoKeysWithFullBacklogsForEachOtherGoOn() {
    try (HeapRig rig = rigOf(Post.InAStore.class, 1)) {
      String one = keyLedBy(rig, 0);
      String other = keyLedBy(rig, 1);
      rig.nodes.get(1).kill();
      rig.call("send", one, Collections.nCopies(30, other), "ping" + FILLER);
      rig.nodes.get(0).kill();
      rig.start(1, STORED);
      rig.call("send", other, Collections.nCopies(30, one), "ping" + FILLER);
      rig.start(0, STORED);
      rig.run(10);
      for (String key : List.of(one, other)) {
        assertEquals(30, Collections.frequency((List<?>) rig.call("taken", key), "pong"));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {Post.ByKey.class, Post.OnTheHeap.class})
  void thoseThatWaitForAnotherVersionKeepTheirOrder(Class<?> kind) {
    try (HeapRig rig = rigOf(kind, 1)) {
      String from = keyLedBy(rig, 0);
      String to = keyLedBy(rig, 1);
      rig.call("send", from, List.of(to), "0");
      rig.run(1);
      rig.restart(1, unableToRead(Services.bind(kind)));
      rig.call("send", from, List.of(to), "1");
      rig.run(2);
      rig.call("send", from, List.of(to), "2");
      rig.run(4);
      assertEquals(2, rig.status().laterCalls().putOff());
      rig.nodes.get(1).kill();
      rig.start(1, Services.bind(kind));
      for (String text : numbers(60).subList(3, 60)) {
        rig.call("send", from, List.of(to), text);
        rig.world.runFor(Duration.ofMillis(100));
      }
      assertEquals(numbers(60), rig.call("taken", to));
    }
  }

  private static Service unableToRead(BoundService service) {
    return TimersTest.unableToRead(service, "words");
  }

  @Test
  void theDryRunOfARecoverySaysWhatItWouldDoToMessages() {
    try (HeapRig rig = rigOf(Post.InAStore.class, 1)) {
      rig.nodes.get(rig.primary()).kill();
      rig.run(20);
      assertSays(
          "messages",
          rig.ask(new OperatorMessage.Recover(0, 0), OperatorMessage.Recovery.class).loss());
    }
  }

  /** The sender's node is no member of the target, so nobody has told it. */
  @Test
  void aFirstMessageSoonFindsThatItsTargetHasAnotherPrimary() {
    try (HeapRig rig = HeapRig.inAFleet(STORED, PARTITIONS)) {
      String to = "bob";
      int dead = rig.primaryOf(partitionOf(to));
      String from =
          keyWhere(
              key ->
                  !rig.membersOf(partitionOf(key)).contains(dead)
                      && !rig.membersOf(partitionOf(to)).contains(rig.primaryOf(partitionOf(key))));
      rig.call("send", from, List.of(to), "first");
      rig.run(1);
      rig.nodes.get(dead).powerLoss();
      rig.run(2);
      assertEquals(List.of("first"), rig.call("taken", to));
      rig.call("send", from, List.of(to), "second");
      rig.world.runFor(Duration.ofMillis(80));
      assertEquals(List.of("first", "second"), rig.call("taken", to));
    }
  }

  @Test
  void aMessageOnItsWayToAKilledPrimaryFollowsTheNewRouteAtOnce() {
    try (HeapRig rig = rigOf(Post.InAStore.class, 3)) {
      String from = keyLedBy(rig, 0);
      String to = keyLedBy(rig, 1);
      rig.run(5);
      rig.call("send", from, List.of(to), "first");
      rig.world.runFor(Duration.ofMillis(20));
      // The first batch brings one of them, so that the next is lost.
      rig.call("send", from, Collections.nCopies(5, to), "next" + FILLER);
      rig.nodes.get(1).kill();
      rig.call("taken", to);
      rig.world.runFor(Duration.ofMillis(60));
      assertEquals(6, ((List<?>) rig.call("taken", to)).size());
    }
  }

  @Test
  void aCutBetweenTwoNodesIsGoneRound() {
    try (HeapRig rig = rigOf(Post.InAStore.class, 1)) {
      String from = keyLedBy(rig, 0);
      String to = keyLedBy(rig, 1);
      rig.world.cut(List.of(rig.nodes.get(0)), List.of(rig.nodes.get(1)));
      rig.call("send", from, List.of(to), "ping");
      rig.run(1);
      assertEquals(List.of("pong"), rig.call("taken", from));
    }
  }

  @Test
  void neitherAClientNorAnOperatorCanForgeOne() {
    byte[] key = "bob".getBytes(StandardCharsets.UTF_8);
    byte[] call = STORED.contract().method("take").encode("bob", "ann", "forged");
    byte[] forged =
        new Deliver(0, 0, Stamp.NONE, new Stamp(0, 1, 1, 0), new Parcel.Message(key, key, call))
            .encode();
    int partition = partitionOf("bob");
    CallMessage request =
        new CallMessage.WriteRequest(1, partition, false, new Write(1, 1, 0, 0, forged));
    try (HeapRig rig = rigOf(Post.InAStore.class, 3)) {
      for (Hello.Purpose purpose : List.of(Hello.Purpose.CALLS, Hello.Purpose.BACKUPS)) {
        assertEquals(CallMessage.Status.INVALID, rig.sendRaw(partition, purpose, request).status());
      }
      assertEquals(List.of(), rig.call("taken", "bob"));
    }
  }

  @Test
  void whatCouldNotBeSentIsRefusedAtOnce() {
    try (HeapRig rig = rigOf(Post.InAStore.class, 3)) {
      assertSays("262144 bytes", rig.call("send", "ann", List.of("bob"), FILLER + FILLER));
      assertSays("16384 bytes", rig.call("send", "ann", List.of("b".repeat(20_000)), "hi"));
      assertSays("over 8 MiB", rig.call("send", "ann", Collections.nCopies(50, "bob"), FILLER));
      rig.run(1);
      assertEquals(List.of(), rig.call("taken", "bob"));
    }
  }

  @Test
  void aVersionMayAddAnOutboxButNotRemoveIt() {
    byte[] plain = Services.bind(OwnInbox.class).schema();
    byte[] sending = Services.bind(SendingInbox.InTables.class).schema();
    assertNull(Schemas.objection(sending, plain));
    assertSays("Keep Outbox", Schemas.objection(plain, sending));
  }

  @ParameterizedTest
  @CsvSource({"own, 3, 4", "key, 3, 4", "heap, 3, 4", "own, 90, 180"})
  void theCheckersFollowMessagesThroughAFailover(String state, int nodes, int partitions)
      throws IOException {
    Scenario scenario =
        Scenario.parse(
            """
            fleet = { nodes = %d, partitions = %d }
            workload = { users = 40, rate = 100, duration = "4s", keep = 5, body_bytes = [20, 30] }
            settings = { inbox_messages = true, inbox_state = "%s" }
            fault = [{ at = "2s", do = "kill", target = "primary:u0", for = "1s" }]
            """
                .formatted(nodes, partitions, state));
    Result result = new Simulation(scenario, Subject.inbox(), 1).run();
    assertEquals(List.of(), result.report().violations());
    assertEquals(0.0, result.report().number("undecided_keys"));
    Map<String, Long> counts = result.coverage().counts();
    assertTrue(counts.getOrDefault("messages are settled", 0L) > 10);
    assertTrue(nodes < 64 || counts.getOrDefault("mail is passed on", 0L) > 10);
  }
}
