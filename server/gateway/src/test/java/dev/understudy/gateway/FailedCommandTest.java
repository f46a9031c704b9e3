package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.gateway.pipeline.WriteDefaults;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailedCommandTest extends GatewayFixture {
  FailedCommandTest() throws IOException {
    super(new StubCluster(Docs.class));
  }

  private static String put(int number) {
    return "DOCS.PUT d " + number + " ID " + RespClient.newId() + " AFTER NONE";
  }

  /** However long the client then pauses, its library begins again at the failed command. */
  @Test
  void repliesEndBeforeAFailedWriteAndNothingStartsBehindIt() throws Exception {
    RespClient client = connect();
    client.send(
        "DOCS.PUT other x ID " + RespClient.newId() + " AFTER NONE",
        put(2),
        put(3),
        "PING",
        "DOCS.PUT d 4",
        "DOCS.GET d");
    cluster.nextCall().returns("one");
    cluster.nextCall().refuse();
    assertEquals(List.of("one"), client.readAll());
    client.send(put(5));
    assertNoCallCame(gateway);
  }

  /** A closed connection would have its library send that command for ever. */
  @Test
  void aCallOfAnInternalMethodGetsItsErrorAndItsPipelineGoesOn() throws Exception {
    RespClient client = connect();
    echo();
    client.send(put(1), "DOCS.INDEX d ID " + RespClient.newId() + " AFTER NONE", put(2));
    assertEquals("[d, 1]", client.read());
    assertStarts("-ERR Docs.index is @Internal", client.read());
    assertEquals("[d, 2]", client.read());
    String listed = String.valueOf(client.ask("METHODS"));
    assertTrue(listed.contains("DOCS.PUT") && !listed.contains("DOCS.INDEX"), listed);
  }

  @Test
  void anIdFromBeforeTheMarkMayHaveRun() throws Exception {
    UUID earlier = new UUID((System.currentTimeMillis() - 120_000) << 16 | 0x7000, Long.MIN_VALUE);
    assertStarts("-UNKNOWN", connect().ask("DOCS.INDEX d ID " + earlier + " AFTER NONE"));
  }

  /** A write behind it may destroy what it was to fetch. */
  @Test
  void theyEndBeforeAFailedReadToo() throws Exception {
    RespClient client = connect();
    client.send("DOCS.GET d");
    cluster.nextCall().refuse();
    assertEquals(List.of(), client.readAll());
  }

  @Test
  void commandsBeforeAFailedOneStillRunAndAreAnswered() throws Exception {
    RespClient client = connect();
    client.send(put(1), put(2), "DOCS.GET other", put(3));
    StubCluster.Call first = cluster.nextCall();
    cluster.nextCall().refuse();
    first.returns("one");
    cluster.nextCall().returns("two");
    assertEquals(List.of("one", "two"), client.readAll());
    assertNoCallCame(gateway);
  }

  @ParameterizedTest
  @ValueSource(ints = {64 << 10, 5 << 20})
  void aCommandThatIsTooLargeForTheRoomOrTheLimitBringsOutNoFailure(int bytes) throws Exception {
    Gateway small = cluster.startGateway(64 << 10);
    RespClient client = connect(small);
    client.send(put(1), "*3", "$8", "DOCS.PUT", "$1", "e", "$" + bytes, "x".repeat(bytes), put(2));
    cluster.nextCall().refuse();
    assertEquals(List.of(), client.readAll());
    assertNoCallCame(small);
  }

  @Test
  void aClientThatReadsLateCanFinishWritingAndHearsOfNoFailure() throws Exception {
    var limits = new Gateway.Limits(9, 1 << 20, WriteDefaults.NONE, Duration.ofSeconds(1));
    Gateway small = cluster.startGateway(limits);
    RespClient client = connect(small);
    client.send(put(1), put(2));
    cluster.nextCall().refuse();
    client.sendRaw(("ECHO " + "x".repeat(10_000) + "\r\n").repeat(5000) + put(3) + "\r\n");
    assertEquals(List.of(), client.readAll());
    assertNoCallCame(small);
  }

  @Test
  void failedConnectionsGiveBackTheirPlaceAndTheirRoom() throws Exception {
    int roomBytes = 64 << 10;
    Gateway small = cluster.startGateway(new Gateway.Limits(3, roomBytes, WriteDefaults.NONE));
    String half = "x".repeat(roomBytes / 2);
    cluster.script = StubCluster.Call::refuse;
    for (int i = 0; i < 4; i++) {
      try (RespClient client = new RespClient(small)) {
        client.send(
            put(1), "*3", "$4", "ECHO", "$" + half.length(), half, "$" + roomBytes, half + half);
        assertEquals(List.of(), client.readAll());
      }
    }
    assertEquals(half, connect(small).ask("ECHO " + half));
  }

  @Test
  void nothingStartsForAClientThatHasGivenUp() throws Exception {
    RespClient client = connect();
    client.send(put(1), put(2));
    StubCluster.Call first = cluster.nextCall();
    Thread.sleep(1500);
    client.endOutput();
    assertEquals(List.of(), client.readAll());
    first.returns("one");
    assertNoCallCame(gateway);
  }

  /** The second round trip is behind whatever the answers before the first could start. */
  private void assertNoCallCame(Gateway from) throws Exception {
    RespClient other = connect(from);
    for (int i = 0; i < 2; i++) {
      other.send("ID NONE DOCS.PUT probe x");
      StubCluster.Call next = cluster.nextCall();
      assertEquals(List.of("probe", "x"), next.arguments);
      next.returns("");
      other.read();
    }
  }

  @Test
  void aSenderWithoutIdsIsToldThatItsWholePipelineWasRefused() throws Exception {
    RespClient client = connect();
    client.send(IntStream.range(0, 500).mapToObj(i -> "DOCS.PUT d " + i).toArray(String[]::new));
    StubCluster.Call first = cluster.nextCall();
    echo();
    first.refuse();
    client.read(500).forEach(reply -> assertStarts("-REFUSED", reply));
  }

  @Test
  void aBusySenderWithoutIdsIsRefusedOnlyUntilItsConnectionCloses() throws Exception {
    RespClient client = connect();
    cluster.script = StubCluster.Call::refuse;
    String reply = client.ask("DOCS.PUT d 1");
    echo();
    long beganNanos = System.nanoTime();
    do {
      assertStarts("-REFUSED", reply);
      assertTrue(System.nanoTime() - beganNanos < 15_000_000_000L);
      reply = client.ask("DOCS.PUT d 2");
    } while (!reply.equals("null"));
    assertEquals("[d, 1]", connect().ask("DOCS.PUT d 1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"*1\r\n:1", "*20007", "*1\r\n$5000000"})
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
  void anotherMethodsResultUnderAReusedIdFailsOnlyThatCommand() throws Exception {
    RespClient client = connect();
    echo();
    assertStarts("-UNKNOWN", client.ask("DOCS.OPEN d ID " + RespClient.newId() + " AFTER NONE"));
    assertEquals("[d, 1]", client.ask("DOCS.PUT d 1"));
  }
}
