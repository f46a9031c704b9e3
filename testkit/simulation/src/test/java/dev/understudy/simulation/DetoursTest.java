package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.api.Cursor;
import dev.understudy.client.Client;
import dev.understudy.emulator.Machine;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.consumers.ConsumerMessage.Kind;
import dev.understudy.service.consumers.GroupCommand.Start;
import dev.understudy.service.consumers.GroupSettings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Messages and events find their way around links that are cut. */
class DetoursTest {
  private static final BoundService RELAY = Services.bind(MessageProgressTest.Counting.class);
  private static final BoundService ROOM = Services.bind(StoredCallsAndEventsTest.Lasting.class);
  private static final int NODES = 6;
  private static final int PARTITIONS = 12;

  private static String keyIn(int partition) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "k" + i)
        .filter(key -> Partitioning.partitionOf(key, PARTITIONS) == partition)
        .findFirst()
        .orElseThrow();
  }

  private static String keyLedBy(HeapRig rig, int node) {
    return keyIn(
        IntStream.range(0, PARTITIONS)
            .filter(at -> rig.primaryOf(at) == node)
            .findFirst()
            .orElseThrow());
  }

  private static void grow(HeapRig rig, BoundService service) {
    for (int node = rig.nodes.size(); node < NODES; node++) {
      rig.nodes.add(rig.world.add("node:" + node, node));
      rig.start(node, service);
    }
    rig.run(2);
  }

  /** Each node reaches only those whose numbers are next to its own. */
  private static void assertMessageCrossesAChain(int links) {
    try (HeapRig rig = new HeapRig(RELAY, RELAY, PARTITIONS, 1)) {
      grow(rig, RELAY);
      rig.run(90);
      String from = keyLedBy(rig, 0);
      String to = keyLedBy(rig, links);
      for (int node = 0; node + 2 < NODES; node++) {
        rig.world.cut(List.of(rig.nodes.get(node)), rig.nodes.subList(node + 2, NODES));
      }
      assertNull(rig.call("send", from, List.of(to), 10));
      rig.run(30);

      assertNull(rig.call("take", from, ""));
      assertEquals(1L, rig.call("taken", to), "messages that arrived");

      // By now the shortest way gets another chance.
      assertNull(rig.call("send", from, List.of(to), 10));
      rig.run(2);
      assertEquals(2L, rig.call("taken", to), "messages that arrived");
    }
  }

  @Test
  void aMessagePassesThroughAnotherNode() {
    assertMessageCrossesAChain(2);
  }

  @Test
  void aMessagePassesThroughTwoOtherNodes() {
    assertMessageCrossesAChain(3);
  }

  @Test
  void aMessagePassesThroughAllOtherNodes() {
    assertMessageCrossesAChain(NODES - 1);
  }

  @Test
  void aMessagePassesThroughAManagerWhereNoChainOfNodesLeads() {
    try (HeapRig rig = new HeapRig(RELAY, RELAY, PARTITIONS, 1)) {
      String from = keyLedBy(rig, 0);
      String to = keyLedBy(rig, 1);
      rig.world.cut(rig.nodes.subList(0, 1), rig.nodes.subList(1, 3));

      assertNull(rig.call("send", from, List.of(to), 10));
      rig.run(5);
      assertEquals(1L, rig.call("taken", to), "messages that arrived");

      // By then the shortest way gets another chance.
      rig.run(12);
      assertNull(rig.call("send", from, List.of(to), 200_000));
      rig.run(3);
      assertEquals(2L, rig.call("taken", to), "messages that arrived");
    }
  }

  private static Follower follow(HeapRig rig, Machine reader) {
    return new Follower(rig.connect(reader.start()), "ann", Cursor.OLDEST);
  }

  private static void replaceAllNodes(HeapRig rig) {
    grow(rig, ROOM);
    for (int node = 0; node < 3; node++) {
      rig.ask(new OperatorMessage.Drain(node), OperatorMessage.Reply.class);
    }
    rig.run(60);
    rig.nodes.subList(0, 3).forEach(Machine::kill);
  }

  /** The reader reaches the new primary, but neither its backup nor the manager. */
  private static void assertFollowsAFailover(HeapRig rig, Machine reader, Follower follower) {
    assertNull(rig.call("post", "ann"));
    rig.run(1);
    assertEquals(1, follower.values.size());
    List<Integer> members = rig.membersOf(0);
    rig.world.cut(List.of(reader), List.of(rig.manager, rig.nodes.get(members.get(2))));
    rig.nodes.get(members.get(0)).kill();
    assertNull(rig.call("post", "ann"));
    rig.run(30);

    assertEquals(members.get(1), rig.primary());
    assertEquals(2, follower.values.size(), "events that arrived");
  }

  @Test
  void aWatcherFollowsAFailoverWithoutTheManagers() {
    try (HeapRig rig = new HeapRig(ROOM, ROOM)) {
      Machine reader = rig.world.add("reader");
      replaceAllNodes(rig);
      assertFollowsAFailover(rig, reader, follow(rig, reader));
    }
  }

  @Test
  void soDoesOneThatBeganBeforeAllNodesWereReplaced() {
    try (HeapRig rig = new HeapRig(ROOM, ROOM)) {
      Machine reader = rig.world.add("reader");
      Follower follower = follow(rig, reader);
      replaceAllNodes(rig);
      assertFollowsAFailover(rig, reader, follower);
    }
  }

  /** It is cut off together with a backup, and its calls get through by way of the manager. */
  private static void cutOffWithABackup(HeapRig rig, Machine reader, Client client) {
    int primary = rig.primary();
    Machine near = rig.nodes.get(rig.membersOf(0).get(2));
    rig.world.cut(List.of(reader, near), rig.nodes.stream().filter(node -> node != near).toList());
    rig.run(10);
    assertNull(rig.await(rig.send(client, null, "post", new Object[] {"ann"})));
    rig.run(30);
    assertEquals(primary, rig.primary());
  }

  @Test
  void aWatcherGetsEventsWhereItsCallsGetThrough() {
    try (HeapRig rig = new HeapRig(ROOM, ROOM)) {
      Machine reader = rig.world.add("reader");
      Client client = rig.connect(reader.start());
      Follower follower = new Follower(client, "ann", Cursor.OLDEST);
      assertNull(rig.call("post", "ann"));
      rig.await(() -> follower.values.size() == 1);

      cutOffWithABackup(rig, reader, client);

      assertEquals(2, follower.values.size(), "events that arrived");
    }
  }

  @Test
  @ExpectedToFail(value = "no node relays for a consumer", with = "^events that arrived")
  void soDoesAConsumer() {
    try (HeapRig rig = new HeapRig(ROOM, ROOM)) {
      Machine reader = rig.world.add("reader");
      Client client = rig.connect(reader.start());
      CompletableFuture<Object> isNew = new CompletableFuture<>();
      client
          .groups()
          .admin
          .create(
              TestConsumer.GROUP,
              GroupSettings.DEFAULTS,
              Start.OLDEST,
              isNew::complete,
              isNew::complete);
      assertEquals(true, rig.await(isNew));
      TestConsumer consumer = new TestConsumer(client, Kind.HANDLER, ROOM.description());
      assertNull(rig.call("post", "ann"));
      rig.await(() -> consumer.got.size() == 1);
      rig.run(2);

      cutOffWithABackup(rig, reader, client);

      assertEquals(2, consumer.got.size(), "events that arrived");
    }
  }
}
