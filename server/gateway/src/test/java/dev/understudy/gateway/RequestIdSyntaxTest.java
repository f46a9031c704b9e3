package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RequestIdSyntaxTest extends GatewayFixture {
  private final UUID id = RespClient.newId();

  RequestIdSyntaxTest() throws IOException {
    super(new StubCluster(Docs.class, StubCluster.ON_A_STORE));
    cluster.script =
        call ->
            call.returns(
                call.arguments + (call.idClient == id.getLeastSignificantBits() ? " once" : ""));
  }

  @Test
  void twoWordsThatCouldBeAnIdOrArgumentsAreRefused() throws IOException {
    RespClient client = connect();
    for (String words : List.of("id " + id, "ID " + id, "id 2027-01-07")) {
      assertStarts("-ERR the last two words", client.ask("DOCS.NOTE d " + words));
    }
  }

  @Test
  void anIdAtTheEndIsTakenWhereItCannotBeArguments() throws IOException {
    RespClient client = connect();
    assertEquals("[d, id, 7] once", client.ask("DOCS.NOTE d id 7 ID " + id));
    assertEquals("[d, a, null] once", client.ask("DOCS.NOTE d a ID " + id));
    assertEquals("[d, null, null] once", client.ask("DOCS.CROP d ID " + id));
  }

  @Test
  void afterAnIdInFrontAllWordsAreArguments() throws IOException {
    RespClient client = connect();
    assertEquals("[d, null, null] once", client.ask("ID " + id + " DOCS.NOTE d"));
    assertEquals("[d, id, " + id + "]", client.ask("id none docs.note d id " + id));
    assertStarts("-ERR wrong number", client.ask("ID NONE DOCS.PUT d x ID " + id));
    assertStarts("-ERR", client.ask("ID " + id));
  }

  @ParameterizedTest
  @ValueSource(strings = {"INFO", "HELLO 2"})
  void aNamelessLibraryThatOpensAsResendingOnesDoNeedsIds(String opening) throws IOException {
    RespClient client = connect();
    client.send(opening, "PING");
    while (!"+PONG".equals(client.read())) {
      // The opening's reply has several lines.
    }
    assertStarts("-ERR this library may send commands again", client.ask("DOCS.PUT d x"));
    assertEquals("[d, x] once", client.ask("DOCS.PUT d x ID " + id));
  }

  /** Their clients for several endpoints resend, and give the same name as the plain ones. */
  @ParameterizedTest
  @ValueSource(strings = {"jedis", "node-redis"})
  void aLibraryOfWhichOneClientResendsNeedsIds(String name) throws IOException {
    RespClient client = connect();
    client.ask("CLIENT SETINFO LIB-NAME " + name);
    assertStarts("-ERR this library may send commands again", client.ask("DOCS.PUT d x"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMAND DOCS", "CLIENT SETINFO LIB-NAME redis-cli"})
  void aPersonOrALibraryThatSendsOnceNeedsNone(String introduction) throws IOException {
    RespClient client = connect();
    client.send("HELLO 2", introduction, "HELLO 2");
    client.read(3);
    assertEquals("[d, x]", client.ask("DOCS.PUT d x"));
  }

  @Test
  @ExpectedToFail(
      value = "redis-py 4 sends exactly what `redis-cli COMMAND` does, which may write",
      withExceptions = AssertionError.class)
  void aLibraryThatSaysNothingAndResendsAppliesAWriteOnce() throws Exception {
    AtomicInteger applied = new AtomicInteger();
    cluster.script = call -> call.returns("copy " + applied.incrementAndGet());
    connect().ask("DOCS.PUT d x");
    connect().ask("DOCS.PUT d x");
    assertTrue(applied.get() <= 1);
  }
}
