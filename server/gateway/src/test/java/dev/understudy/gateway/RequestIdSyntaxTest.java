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

class RequestIdSyntaxTest extends GatewayFixture {
  private final UUID id = RespClient.newId();

  RequestIdSyntaxTest() throws IOException {
    super(new StubCluster(Docs.class));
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
  @ValueSource(
      strings = {
        "",
        "INFO",
        "HELLO 2",
        "COMMAND DOCS",
        "CLIENT SETINFO LIB-NAME jedis",
        "CLIENT SETINFO LIB-NAME node-redis",
        "CLIENT SETINFO LIB-NAME redis-cli"
      })
  void aWriteNeedsAnIdOrIdNoneHoweverTheClientOpens(String opening) throws IOException {
    RespClient client = connect(cluster.startGateway(Gateway.Limits.of(9, false)));
    client.send(opening, "PING");
    while (!"+PONG".equals(client.read())) {
      // The opening's reply has several lines.
    }
    AtomicInteger applied = new AtomicInteger();
    cluster.script = call -> call.returns("copy " + applied.incrementAndGet());
    String error = client.ask("docs.put d x");
    assertStarts("-ERR a write needs an id", error);
    assertTrue(error.endsWith("ID NONE DOCS.PUT ARG..."), error);
    assertEquals("copy 1", client.ask("DOCS.PUT d x ID " + id));
    assertEquals("copy 2", client.ask("ID NONE DOCS.PUT d x"));
    assertEquals(error, client.ask("DOCS.PUT d x"));
  }
}
