package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FailedCommandTest extends GatewayFixture {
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
  @ExpectedToFail(
      value = "a connection that finds no room is closed with its backlog",
      withExceptions = AssertionError.class)
  void commandsBehindAToldFailureAreRefusedEvenWithoutRoom() throws Exception {
    int roomBytes = 64 << 10;
    RespClient client = connect(cluster.startGateway(roomBytes));
    client.send(put(1), put(2));
    cluster.nextCall().refuse();
    client.read(2);

    client.send("*3", "$8", "DOCS.PUT", "$1", "d", "$" + roomBytes, "x".repeat(roomBytes), put(4));

    assertEquals(2, client.readAll().stream().filter(reply -> reply.startsWith("-")).count());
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
