package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FailedCommandTest extends GatewayFixture {
  /** Longer than it takes a connection to count as calm. */
  private static final long PAUSE_MILLIS = 3500;

  FailedCommandTest() throws IOException {
    super(new StubCluster(Docs.class, StubCluster.ON_THE_HEAP));
  }

  @Test
  void aWriteWithAnIdIsNeverSaidToHaveHadNoEffect() throws Exception {
    RespClient client = connect();
    client.send(
        "DOCS.PUT d 1 ID " + RespClient.newId(),
        "DOCS.PUT d 2 ID " + RespClient.newId(),
        "DOCS.PUT d 3",
        "DOCS.GET d ID " + RespClient.newId());
    cluster.nextCall().refuse();
    assertStarts("-UNKNOWN", client.read());
    assertStarts("-UNKNOWN", client.read());
    assertStarts("-REFUSED", client.read());
    assertStarts("-REFUSED", client.read());
  }

  @Test
  void nothingTakesEffectBehindAFailureHoweverLongThePipelineIs() throws Exception {
    RespClient client = connect();
    client.send(IntStream.range(0, 500).mapToObj(i -> "DOCS.PUT d " + i).toArray(String[]::new));
    StubCluster.Call first = cluster.nextCall();
    echo();
    first.refuse();
    client.read(500).forEach(reply -> assertStarts("-REFUSED", reply));
  }

  @Test
  void aPipelinesLaterPartIsRefusedOnThatKeyUntilTheConnectionIsReplaced() throws Exception {
    RespClient client = connect();
    client.send("DOCS.PUT d 1", "DOCS.PUT d 2");
    StubCluster.Call first = cluster.nextCall();
    echo();
    first.refuse();
    client.read(2);
    client.send("DOCS.PUT d 3", "DOCS.PUT other 1");
    assertStarts("-REFUSED", client.read());
    assertEquals(List.of("[other, 1]"), client.readAll());
    assertEquals("[d, 1]", connect().ask("DOCS.PUT d 1"));
  }

  @Test
  void repeatingTheFailedWritesUnderTheirIdsOpensTheKeyAgain() throws Exception {
    RespClient client = connect();
    String[] pipeline = {"DOCS.PUT d 1 ID " + RespClient.newId(), put(2)};
    client.send(pipeline);
    StubCluster.Call first = cluster.nextCall();
    echo();
    first.refuse();
    client.read(2);
    client.send(pipeline);
    assertEquals(List.of("[d, 1]", "[d, 2]"), client.read(2));
    assertEquals("[d, 3]", client.ask("DOCS.PUT d 3"));
  }

  /** A library sends unanswered commands again on a new connection, which knows of no failure. */
  @Test
  void commandsBehindAToldFailureAreRefusedEvenWithoutRoom() throws Exception {
    int roomBytes = 64 << 10;
    RespClient client = connect(cluster.startGateway(roomBytes));
    client.send(put(1), put(2));
    cluster.nextCall().refuse();
    client.read(2);

    client.send("*3", "$8", "DOCS.PUT", "$1", "d", "$" + roomBytes, "x".repeat(roomBytes), put(4));

    client.read(2).forEach(reply -> assertStarts("-UNKNOWN", reply));
  }

  @Test
  void aCommandThatFindsNoRoomBeforeTheFailureIsKnownIsRefusedToo() throws Exception {
    int roomBytes = 64 << 10;
    RespClient client = connect(cluster.startGateway(roomBytes));
    client.send(put(1), "*3", "$8", "DOCS.PUT", "$1", "e", "$" + roomBytes, "x".repeat(roomBytes));
    StubCluster.Call first = cluster.nextCall();
    client.sendRaw("DOCS.PUT e 2\n".repeat(1000));
    Thread.sleep(500);
    first.refuse();
    client.read(1002).forEach(reply -> assertStarts("-UNKNOWN", reply));
    assertEquals("+PONG", client.ask("PING"));
    assertStarts("-REFUSED", client.ask("DOCS.PUT e 3"));
  }

  /** Skipped commands are the only sign here that the client pipelines. */
  @Test
  void alsoWhenTheFailureTakesLongToCome() throws Exception {
    int roomBytes = 64 << 10;
    RespClient client = connect(cluster.startGateway(roomBytes));
    client.send(put(1), "*3", "$8", "DOCS.PUT", "$1", "e", "$" + roomBytes, "x".repeat(roomBytes));
    StubCluster.Call first = cluster.nextCall();
    client.send(put(2));
    Thread.sleep(2500);
    first.refuse();
    client.read(3).forEach(reply -> assertStarts("-UNKNOWN", reply));
  }

  @Test
  void failedConnectionsGiveBackTheirPlaceAndTheirRoom() throws Exception {
    int roomBytes = 64 << 10;
    Gateway small = cluster.startGateway(new Gateway.Limits(5, roomBytes, Resending.NEEDS_IDS));
    String half = "x".repeat(roomBytes / 2);
    cluster.script = StubCluster.Call::refuse;
    for (int i = 0; i < 20; i++) {
      try (RespClient client = new RespClient(small)) {
        assertStarts("-UNKNOWN", client.ask(put(1)));
        client.send("*3", "$4", "ECHO", "$" + half.length(), half, "$" + roomBytes, half + half);
        assertStarts("-UNKNOWN", client.read());
      }
    }
    assertEquals(half, connect(small).ask("ECHO " + half));
  }

  @Test
  void aCommandThatIsTooLargeDoesNotCutOffTheBacklogBehindAFailure() throws Exception {
    RespClient client = afterFailureOf(put(1), put(2));
    int bytes = 5 << 20;
    client.send("*3", "$8", "DOCS.PUT", "$1", "d", "$" + bytes, "x\n".repeat(bytes / 2), put(4));
    assertStarts("-ERR Protocol error: a command may take at most", client.read());
    assertStarts("-UNKNOWN", client.read());
  }

  @Test
  void aClientThatReadsLateGetsAnErrorForAllOfItsBacklog() throws Exception {
    var limits = new Gateway.Limits(9, 1 << 20, Resending.NEEDS_IDS, Duration.ofSeconds(1));
    RespClient client = connect(cluster.startGateway(limits));
    String last = put(3);
    client.send(put(1), put(2));
    cluster.nextCall().refuse();
    client.sendRaw(("ECHO " + "x".repeat(10_000) + "\r\n").repeat(5000) + last + "\r\n");
    assertStarts("-UNKNOWN", client.read(5003).get(5002));
  }

  @ParameterizedTest
  @ValueSource(strings = {"*1\r\n:1", "*259", "*1\r\n$5000000"})
  void aProtocolErrorBehindAFailureLosesNoReply(String nonsense) throws Exception {
    RespClient client = connect();
    client.send("DOCS.PUT d 1", "DOCS.PUT other x", nonsense);
    StubCluster.Call failing = cluster.nextCall();
    cluster.nextCall().returns("ran");
    Thread.sleep(500);
    failing.refuse();
    assertStarts("-REFUSED", client.read());
    assertEquals("ran", client.read());
    assertStarts("-ERR Protocol error", client.read());
  }

  @Test
  void aClientThatPausesFindsItsBacklogRefusedUntilItMakesANewWrite() throws Exception {
    String backlog = put(3);
    RespClient client = afterFailureOf(put(1), put(2));
    Thread.sleep(PAUSE_MILLIS);
    assertStarts("-UNKNOWN", client.ask(backlog));
    Thread.sleep(PAUSE_MILLIS);
    client.send(put(4));
    assertEquals(List.of(), client.readAll());
  }

  @Test
  void aProgramThatOnlyReadsOrRepeatsAfterAFailureIsNotShutOut() throws Exception {
    String second = put(2);
    RespClient client = afterFailureOf(put(1), second);
    Thread.sleep(PAUSE_MILLIS);
    cluster.script = call -> call.returns(page -> page.putInt(2).putString("t"));
    assertEquals("[title, t]", client.ask("DOCS.GET d"));
    client.send(second);
    assertEquals(List.of(), client.readAll());
  }

  @Test
  @ExpectedToFail(
      value = "a gateway that stops cannot wait for a client that has paused",
      withExceptions = AssertionError.class)
  void aStopRefusesTheBacklogOfAClientThatHasPaused() throws Exception {
    String backlog = put(3);
    RespClient client = afterFailureOf(put(1), put(2));
    gateway.drain(Duration.ofSeconds(35));
    client.send(backlog);
    assertStarts("-UNKNOWN", client.readAll().stream().findFirst().orElse(null));
  }

  private static String put(int number) {
    return "DOCS.PUT d " + number + " ID " + RespClient.newId();
  }

  /** A connection on which the first of those commands has failed, and so all of them. */
  private RespClient afterFailureOf(String... pipeline) throws Exception {
    RespClient client = connect();
    client.send(pipeline);
    StubCluster.Call first = cluster.nextCall();
    echo();
    first.refuse();
    client.read(pipeline.length);
    return client;
  }

  @Test
  void aRetryDoesNotOpenTheKeyForWhatIsBehindOtherFailures() throws Exception {
    String first = put(1);
    RespClient client = afterFailureOf(first, put(2));
    client.send(first, put(3));
    assertEquals("[d, 1]", client.read());
    assertStarts("-UNKNOWN", client.read());
  }

  @Test
  void aWriteWithoutAnIdCannotBeToldFromANewOneAndKeepsTheKeyClosed() throws Exception {
    String first = put(1);
    RespClient client = afterFailureOf(first, "DOCS.PUT d 2");
    client.send(first, "DOCS.PUT d 2");
    assertStarts("-REFUSED", client.read(2).get(1));
  }

  @Test
  void aRetryThatFailsAgainIsNotOvertakenByTheNext() throws Exception {
    String[] pipeline = {put(1), put(2)};
    RespClient client = afterFailureOf(pipeline);
    cluster.script = StubCluster.Call::refuse;
    assertStarts("-UNKNOWN", client.ask(pipeline[0]));
    echo();
    assertStarts("-UNKNOWN", client.ask(pipeline[1]));
  }

  @Test
  void aQuickFailureMayHaveOvertakenTheRestOfItsPipeline() throws Exception {
    RespClient client = connect();
    cluster.script = StubCluster.Call::refuse;
    assertStarts("-REFUSED", client.ask("DOCS.PUT d 1"));
    echo();
    assertStarts("-REFUSED", client.ask("DOCS.PUT d 2"));
  }

  @Test
  void aClientThatWaitsForEachReplyMayTryAgainAtOnce() throws Exception {
    RespClient client = connect();
    client.send("DOCS.PUT d 1");
    StubCluster.Call call = cluster.nextCall();
    Thread.sleep(2100);
    echo();
    call.refuse();
    assertStarts("-REFUSED", client.read());
    assertEquals("[d, 1]", client.ask("DOCS.PUT d 1"));
  }

  @Test
  void anotherMethodsResultUnderAReusedIdFailsOnlyThatCommand() throws Exception {
    RespClient client = connect();
    echo();
    assertStarts("-UNKNOWN", client.ask("DOCS.OPEN d ID " + RespClient.newId()));
    assertEquals("[d, 1]", client.ask("DOCS.PUT d 1"));
  }
}
