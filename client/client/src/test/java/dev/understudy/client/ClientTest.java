package dev.understudy.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Identity;
import dev.understudy.env.Rights;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Route;
import dev.understudy.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientTest {
  private static final byte[] COMMAND = {1};
  private static final Route SUCCESSOR = new Route(2, 1, List.of(2));

  private final ScriptedCluster cluster = new ScriptedCluster(20_000);
  private final World world = cluster.world;
  private final ScriptedCluster.Node primary = cluster.nodes.get(0);
  private final List<Outcome> outcomes = new ArrayList<>();
  private final Callback record = (outcome, body) -> outcomes.add(outcome);

  /** A client that has made one write, and so has a connection to the primary. */
  private Client warmClient() {
    Client client = cluster.connect(ClientSettings.DEFAULTS.withTimeoutNanos(5_000_000_000L));
    client.write("k", COMMAND, record);
    expect(ofMillis(10), Outcome.OK);
    cluster.applied.clear();
    return client;
  }

  private void expect(Duration within, Outcome... wanted) {
    world.await(() -> outcomes.size() >= wanted.length, within);
    assertEquals(List.of(wanted), outcomes);
    outcomes.clear();
  }

  @Test
  void aSilentPrimaryIsLeftTheMomentItsSuccessorIsKnownAndNoManagerIsAsked() {
    Client client = warmClient();
    primary.machine.powerLoss();
    RequestId id = client.write("k", COMMAND, record);
    client.read("k", COMMAND, record);
    world.runFor(ofMillis(800));
    assertEquals(1, cluster.nodes.get(1).locates);
    cluster.appoint(SUCCESSOR);
    expect(ofMillis(3), Outcome.OK, Outcome.OK);
    Write applied = cluster.applied.get(0);
    assertEquals(id, new RequestId(applied.client(), applied.sequence(), applied.issuedMillis()));
    assertEquals(0, cluster.lookups);
  }

  /** A first call follows the greeting at once, so the node has it before the client objects. */
  @Test
  void aWriteToANodeWithAnothersCertificateIsNotSaidToHaveHadNoEffect() {
    cluster.appoint(new Route(2, 0, List.of()));
    Client client = cluster.connect(ClientSettings.DEFAULTS.withTimeoutNanos(500_000_000L));
    int node = cluster.nodes.size();
    cluster.nodes.add(cluster.new Node(node));
    cluster.nodes.get(node).machine.certify(new Identity(Rights.NODE, 9));
    cluster.appoint(new Route(3, node, List.of()));

    client.write("k", COMMAND, record);

    expect(ofMillis(600), Outcome.UNKNOWN);
    assertEquals(1, cluster.applied.size());
  }

  @Test
  void aQuestionThatIsAnsweredEarlyWithNoNewsIsAskedAgain() {
    Client client = warmClient();
    primary.machine.powerLoss();
    client.write("k", COMMAND, record);
    world.runFor(ofMillis(400));
    cluster.nodes.forEach(ScriptedCluster.Node::answerHeld);
    world.runFor(ofMillis(100));
    cluster.appoint(SUCCESSOR);
    expect(ofMillis(3), Outcome.OK);
  }

  @Test
  void onceANodeIsKnownToBeSilentItsOtherPartitionsDoNotWaitForIt() {
    Client client = warmClient();
    primary.machine.powerLoss();
    cluster.appoint(SUCCESSOR);
    client.write("k", COMMAND, record);
    expect(ofMillis(220), Outcome.OK);
    world.runFor(ofMillis(200));
    client.write("other", COMMAND, record);
    expect(ofMillis(5), Outcome.OK);
  }

  @Test
  void aKilledPrimaryCostsNoWaitEvenWithEveryManagerDown() {
    Client client = warmClient();
    cluster.managers.forEach(Machine::powerLoss);
    primary.machine.kill();
    cluster.appoint(SUCCESSOR);
    client.write("never used before", COMMAND, record);
    expect(ofMillis(5), Outcome.OK);
  }

  @Test
  void aPrimaryThatAnswersPingsButNotWritesIsLeftToo() {
    Client client = warmClient();
    primary.script = request -> null;
    client.write("k", COMMAND, record);
    world.runFor(ofMillis(1500));
    cluster.appoint(SUCCESSOR);
    expect(ofMillis(3), Outcome.OK);
  }

  @Test
  void aManagerIsAskedWhenNoReplicaKnows() {
    Client client = warmClient();
    cluster.nodes.forEach(node -> node.knowsRoutes = false);
    cluster.managers.get(0).powerLoss();
    cluster.appoint(SUCCESSOR);
    client.write("k", COMMAND, record);
    expect(ofMillis(500), Outcome.OK);
    assertTrue(cluster.lookups > 0);
  }

  @Test
  void aBackupRelaysWhileOnlyThisClientIsCutFromThePrimary() {
    Client client = warmClient();
    world.cut(List.of(cluster.clientMachine), List.of(primary.machine));
    client.write("k", COMMAND, record);
    expect(ofMillis(1400), Outcome.OK);
    for (int i = 0; i < 50; i++) {
      client.write("key" + i, COMMAND, record);
      expect(ofMillis(5), Outcome.OK);
      world.runFor(ofMillis(100));
    }
    world.heal();
    for (int i = 0; i < 40; i++) {
      client.write("key" + i, COMMAND, (outcome, body) -> {});
      world.runFor(ofMillis(100));
    }
    int relayed = cluster.nodes.get(1).relayed;
    client.write("k", COMMAND, record);
    expect(ofMillis(5), Outcome.OK);
    assertEquals(relayed, cluster.nodes.get(1).relayed);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theNextRelayIsTriedHoweverManyCallsOneRefusesAtOnce(int refusing) {
    Client client = warmClient();
    cluster.nodes.get(refusing).relays = false;
    cluster.nodes.get(refusing).knowsRoutes = false;
    world.cut(List.of(cluster.clientMachine), List.of(primary.machine));
    for (int i = 0; i < 4; i++) {
      client.write("k", COMMAND, record);
    }
    expect(ofSeconds(2), Outcome.OK, Outcome.OK, Outcome.OK, Outcome.OK);
  }

  @Test
  void aFormerMemberRelaysAlthoughThePrimaryOnceComplainedOfIt() {
    Client client = warmClient();
    for (int node : List.of(1, 0)) {
      cluster.appoint(new Route(3 - node, node, List.of()));
      client.write("k", COMMAND, record);
      expect(ofSeconds(1), Outcome.OK);
    }
    world.runFor(ofSeconds(2));
    primary.complainOf(1);
    world.runFor(ofMillis(100));
    world.cut(
        List.of(cluster.clientMachine), List.of(primary.machine, cluster.nodes.get(2).machine));
    client.write("k", COMMAND, record);
    expect(ofSeconds(6), Outcome.OK);
  }

  @Test
  void relayingStartsSoonerAroundACutThanAroundAPause() {
    Client client = warmClient();
    primary.machine.pause();
    client.write("k", COMMAND, record);
    world.runFor(ofMillis(900));
    assertEquals(0, cluster.nodes.get(1).relayed);
    primary.machine.resume();
    expect(ofMillis(5), Outcome.OK);

    world.cut(List.of(cluster.clientMachine), List.of(primary.machine));
    client.write("k", COMMAND, record);
    expect(ofMillis(650), Outcome.OK);
  }

  @Test
  void relayingWaitsForTheFailoverOnceAPeerComplains() {
    Client client = warmClient();
    world.cut(List.of(cluster.clientMachine), List.of(primary.machine));
    client.write("k", COMMAND, record);
    world.runFor(ofMillis(350));
    cluster.nodes.get(1).complainOf(primary.id);
    world.runFor(ofMillis(550));
    assertEquals(0, cluster.nodes.get(1).relayed);
    expect(ofMillis(500), Outcome.OK);
  }

  @Test
  void aRelayedCallIsSentAgainWhenItsRelayBecomesThePrimary() {
    Client client = warmClient();
    cluster.afterLostRelay = null;
    primary.machine.powerLoss();
    client.write("k", COMMAND, record);
    world.await(() -> cluster.nodes.get(1).relayed > 0, ofSeconds(2));
    cluster.appoint(SUCCESSOR);
    expect(ofMillis(60), Outcome.OK);
  }

  @Test
  void aWriteThatEveryAttemptRefusedIsRefusedAndTheAttemptsAreFew() {
    Client client = warmClient();
    primary.script = request -> Status.OVERLOADED;
    for (int i = 0; i < 1000; i++) {
      client.write("k", COMMAND, record);
    }
    world.await(() -> outcomes.size() == 1000, ofSeconds(6));
    assertTrue(outcomes.stream().filter(Outcome.REFUSED::equals).count() >= 990);
    assertTrue(primary.requests < 2000, primary.requests + " attempts");
  }

  @Test
  void aBacklogDrainsQuicklyOnceTheOverloadEnds() {
    Client client = warmClient();
    primary.script = request -> Status.OVERLOADED;
    for (int i = 0; i < 10_000; i++) {
      client.write("k", COMMAND, record);
    }
    world.runFor(ofSeconds(1));
    primary.script = request -> Status.OK;
    world.await(() -> outcomes.size() == 10_000, ofMillis(300));
    assertEquals(10_000, cluster.applied.size());
  }

  @Test
  void anUncertainAttemptMakesALaterRefusalUnknown() {
    Client client = warmClient();
    Iterator<Status> answers = List.of(Status.INVALID, Status.UNCERTAIN, Status.INVALID).iterator();
    primary.script = request -> answers.next();
    client.write("k", COMMAND, record);
    expect(ofMillis(50), Outcome.REFUSED);
    client.write("k", COMMAND, record);
    expect(ofMillis(50), Outcome.UNKNOWN);
  }

  @Test
  void anUnansweredWriteIsUnknownAndAnUnansweredReadIsRefused() {
    Client client = warmClient();
    cluster.nodes.forEach(node -> node.machine.powerLoss());
    client.write("k", COMMAND, record);
    client.read("k", COMMAND, record);
    expect(ofMillis(5020), Outcome.UNKNOWN, Outcome.REFUSED);
  }

  @Test
  void aWriteThatNoNodeAcceptedAConnectionForIsRefused() {
    Client client = warmClient();
    cluster.nodes.forEach(node -> node.machine.kill());
    world.runFor(ofMillis(100));
    client.write("k", COMMAND, record);
    expect(ofMillis(5020), Outcome.REFUSED);
  }

  @Test
  void anOpenWriteIsNeverConfirmedAndNorIsAnExplicitId() {
    Client client = warmClient();
    primary.script = request -> null;
    RequestId open = client.write("k", COMMAND, record);
    world.runFor(ofMillis(10));
    primary.script = request -> Status.OK;
    RequestId explicit = RequestId.parse(client.newId().toString());
    client.write("k", COMMAND, record);
    client.write(explicit, "k", COMMAND, record);
    expect(ofMillis(10), Outcome.OK, Outcome.OK);
    assertEquals(open.sequence(), cluster.applied.get(0).confirmedBelow());
    assertEquals(0, cluster.applied.get(1).confirmedBelow());
    assertNotEquals(open.client(), explicit.client());
  }

  @Test
  void wrongClocksOnTheClientAndTheManagersLockNoWriteOut() {
    cluster.managerClockErrorMillis = -3_600_000;
    cluster.clientMachine.clock().jump(Duration.ofDays(-1));
    long horizon = primary.env.wallMillis() - 60_000;
    primary.script =
        request ->
            ((CallMessage.WriteRequest) request).write().issuedMillis() < horizon
                ? Status.EXPIRED
                : Status.OK;
    Client client = cluster.connect(ClientSettings.DEFAULTS);
    client.write("k", COMMAND, record);
    expect(ofMillis(100), Outcome.OK);
    client.write(new RequestId(1, 1, horizon - 1), "k", COMMAND, record);
    expect(ofMillis(100), Outcome.UNKNOWN);
  }

  @Test
  void afterOneIdHasMetAHorizonThatIsAheadTheNextIsDatedBeyondIt() {
    Client client = warmClient();
    cluster.horizonMillis = primary.env.wallMillis() + 3_600_000;
    primary.script = request -> Status.EXPIRED;
    client.write(client.newId(), "k", COMMAND, record);
    expect(ofMillis(100), Outcome.UNKNOWN);
    assertTrue(client.newId().issuedMillis() > cluster.horizonMillis);
  }

  @Test
  void aFirstIdIsDatedByNeitherAManagerNorOneNode() {
    cluster.managerClockErrorMillis = -3_600_000;
    primary.machine.clock().jump(Duration.ofHours(-2));
    cluster.nodes.get(1).machine.powerLoss();
    Client client = cluster.connect(ClientSettings.DEFAULTS.withLoadAllRoutes(false));
    assertTrue(
        Math.abs(cluster.nodes.get(2).env.wallMillis() - client.newId().issuedMillis()) < 100);
  }

  @Test
  void aClientThatStartsWithNoNodeInReachLearnsTheTimeWithoutACall() {
    cluster.managerClockErrorMillis = -3_600_000;
    world.cut(List.of(cluster.clientMachine), cluster.nodes.stream().map(n -> n.machine).toList());
    Client client = cluster.connect(ClientSettings.DEFAULTS);
    world.runFor(ofSeconds(20));
    world.heal();
    world.runFor(ofSeconds(5));
    assertTrue(Math.abs(primary.env.wallMillis() - client.newId().issuedMillis()) < 100);
  }

  @Test
  void anExpiredWriteThatMayHaveBeenAppliedIsNotReissued() {
    Client client = warmClient();
    Iterator<Status> answers = List.of(Status.UNCERTAIN, Status.EXPIRED, Status.OK).iterator();
    primary.script = request -> answers.next();
    client.write("k", COMMAND, record);
    expect(ofMillis(100), Outcome.UNKNOWN);
  }

  @Test
  void limitsOnCallsAndConnectionsHold() {
    cluster.routes = p -> new Route(1, p % 3, List.of((p + 1) % 3, (p + 2) % 3));
    Client client = cluster.connect(new ClientSettings(Long.MAX_VALUE, 30, 1 << 20, 2, false));
    for (int i = 0; i < 31; i++) {
      client.write("key" + i, COMMAND, record);
    }
    assertEquals(List.of(), outcomes);
    world.await(() -> outcomes.size() == 31, ofSeconds(1));
    assertEquals(Outcome.REFUSED, outcomes.get(0));
    assertEquals(30, cluster.applied.size());
    world.runFor(ofMillis(10));
    assertEquals(2, cluster.nodes.stream().mapToInt(node -> node.connections).sum());
  }

  @Test
  void aBusyClientAtItsLimitOfConnectionsServesEveryNodeInTurn() {
    cluster.routes = p -> new Route(1, p % 3, List.of((p + 1) % 3, (p + 2) % 3));
    cluster.nodes.forEach(node -> node.answerAfterNanos = 3_000_000);
    Client client = cluster.connect(new ClientSettings(1_000_000_000, 1000, 1 << 20, 2, false));
    int[] answers = new int[24];
    for (int i = 0; i < 4 * answers.length; i++) {
      keepWriting(client, i % answers.length, answers);
      world.runFor(ofMillis(1));
    }
    world.runFor(ofSeconds(3));
    assertEquals(List.of(), outcomes);
    for (int count : answers) {
      assertTrue(count > 100, count + " answers");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 7})
  void aSlowCallIsAnsweredThoughItsConnectionMustTakeTurns(int seconds) {
    cluster.routes = p -> new Route(1, p % 3, List.of());
    cluster.nodes.forEach(node -> node.answerAfterNanos = 3_000_000);
    primary.answerAfterNanos = ofSeconds(seconds).toNanos();
    Client client =
        cluster.connect(new ClientSettings(ofSeconds(30).toNanos(), 1000, 1 << 20, 1, false));
    int[] answers = new int[12];
    for (int key = 0; key < answers.length; key++) {
      keepWriting(client, key, answers);
    }
    world.runFor(ofSeconds(60));
    assertEquals(List.of(), outcomes);
    assertTrue(Arrays.stream(answers).allMatch(count -> count > 1), Arrays.toString(answers));
  }

  @Test
  void aSlowerOneKeepsItsConnectionWhileOthersCanTakeTurns() {
    cluster.routes = p -> new Route(1, p % 3, List.of());
    cluster.nodes.forEach(node -> node.answerAfterNanos = 3_000_000);
    primary.answerAfterNanos = ofSeconds(20).toNanos();
    Client client =
        cluster.connect(new ClientSettings(ofSeconds(30).toNanos(), 1000, 1 << 20, 2, false));
    int[] answers = new int[12];
    for (int key = 0; key < answers.length; key++) {
      keepWriting(client, key, answers);
    }
    world.runFor(ofSeconds(40));
    assertEquals(List.of(), outcomes);
    assertTrue(Arrays.stream(answers).allMatch(count -> count > 0), Arrays.toString(answers));
  }

  @Test
  void aForgottenCallIsSentAgainThoughLargeOnesKeepPassing() {
    Client client = cluster.connect(ClientSettings.DEFAULTS);
    primary.script = request -> primary.requests == 1 ? null : Status.OK;
    client.write("forgotten", COMMAND, record);
    for (int second = 0; second < 31; second++) {
      world.runFor(ofSeconds(1));
      client.write("large", new byte[100_000], (outcome, body) -> {});
    }
    assertEquals(List.of(Outcome.OK), outcomes);
  }

  /** A node knows a repeated write by its id, but would run each copy of a read. */
  @Test
  void aReadThatTakesLongIsSentOnlyOnce() {
    Client client = cluster.connect(ClientSettings.DEFAULTS);
    int[] reads = {0};
    primary.script =
        request -> {
          reads[0] += request instanceof CallMessage.ReadRequest ? 1 : 0;
          return null;
        };
    client.write("k", COMMAND, record);
    client.read("k", COMMAND, record);

    world.runFor(ofSeconds(20));

    assertEquals(1, reads[0]);
  }

  @Test
  void aForgottenWriteIsSentAgainThoughASlowReadIsAheadOfIt() {
    Client client = cluster.connect(ClientSettings.DEFAULTS);
    primary.script = request -> primary.requests <= 2 ? null : Status.OK;
    client.read("k", COMMAND, record);
    client.write("k", COMMAND, record);

    world.runFor(ofSeconds(5));

    assertEquals(List.of(Outcome.OK), outcomes);
    assertEquals(3, primary.requests);
  }

  private void keepWriting(Client client, int key, int[] answers) {
    client.write(
        "key" + key,
        COMMAND,
        (outcome, body) -> {
          if (outcome == Outcome.OK) {
            answers[key]++;
            keepWriting(client, key, answers);
          } else {
            outcomes.add(outcome);
          }
        });
  }

  @Test
  void aSlowCallIsAnsweredAfterManyLaterOnes() {
    Client client = warmClient();
    int slow = primary.requests + 1;
    primary.script = request -> primary.requests == slow ? null : Status.OK;
    client.write("k", COMMAND, record);
    for (int i = 0; i < 100; i++) {
      client.write("k", COMMAND, record);
      expect(ofMillis(5), Outcome.OK);
    }
    expect(ofSeconds(4), Outcome.OK);
  }

  @Test
  void retriesSlowDownWhenThousandsOfPartitionsRefuse() {
    Client client = cluster.connect(ClientSettings.DEFAULTS);
    primary.script = request -> Status.OVERLOADED;
    for (int i = 0; i < 3000; i++) {
      client.write("key" + i, COMMAND, record);
    }
    world.runFor(ofSeconds(6));
    int before = primary.requests;
    world.runFor(ofSeconds(5));
    assertTrue(primary.requests - before < 5 * 2000, (primary.requests - before) + " attempts");
    primary.script = request -> Status.OK;
    world.await(() -> cluster.applied.size() == 3000, ofSeconds(4));
  }

  @Test
  void nodesThatComeBackAtEachOthersAddressesAreFound() {
    Client client = warmClient();
    List<Machine> machines = cluster.nodes.stream().map(node -> node.machine).toList();
    machines.forEach(Machine::kill);
    for (int id = 0; id < 3; id++) {
      cluster.nodes.set(id, cluster.new Node(id, machines.get((id + 1) % 3)));
    }
    world.runFor(ofMillis(100));
    client.write("k", COMMAND, record);
    expect(ofMillis(500), Outcome.OK);
    assertEquals(1, cluster.nodes.get(0).requests);
  }

  @Test
  void aNewConnectionEscapesTheBackOffOfAnOldOne() {
    Client client = warmClient();
    world.cut(List.of(cluster.clientMachine), cluster.nodes.stream().map(n -> n.machine).toList());
    client.write("k", COMMAND, record);
    world.runFor(ofMillis(1500));
    world.heal();
    expect(ofMillis(300), Outcome.OK);
  }

  @Test
  void theTimeThatACallWaitedForTheLoopCountsTowardItsTimeOut() {
    Client client = warmClient();
    primary.script = request -> null;
    long now = cluster.clientEnv.nanos();
    client.start(true, null, "k", COMMAND, record, now - 5_100_000_000L);
    expect(ofMillis(1), Outcome.REFUSED);
    client.start(true, null, "k", COMMAND, record, now - 4_000_000_000L);
    expect(ofMillis(1100), Outcome.UNKNOWN);
  }

  @Test
  void anIdleClientDoesNothing() {
    warmClient();
    world.runFor(ofSeconds(5));
    long events = world.events();
    world.runFor(ofSeconds(60));
    assertEquals(events, world.events());
  }

  @Test
  void closingEndsTheOpenCalls() {
    Client client = warmClient();
    client.write("k", COMMAND, record);
    client.close();
    client.write("k", COMMAND, record);
    expect(ofMillis(1), Outcome.UNKNOWN, Outcome.REFUSED);
  }
}
