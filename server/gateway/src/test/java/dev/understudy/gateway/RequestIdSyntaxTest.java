package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.gateway.pipeline.WriteDefaults;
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
      assertStarts("-ERR the last words", client.ask("DOCS.NOTE d " + words));
    }
  }

  @Test
  void anIdAtTheEndIsTakenWhereItCannotBeArguments() throws IOException {
    RespClient client = connect();
    assertEquals("[d, id, 7] once", client.ask("DOCS.NOTE d id 7 ID " + id + " AFTER NONE"));
    assertEquals("[d, a, null] once", client.ask("DOCS.NOTE d a ID " + id + " after none"));
    assertEquals("[d, null, null] once", client.ask("DOCS.CROP d ID " + id + " AFTER NONE"));
  }

  @Test
  void afterAnIdInFrontAllWordsAreArguments() throws IOException {
    RespClient client = connect();
    assertEquals("[d, null, null] once", client.ask("ID " + id + " AFTER NONE DOCS.NOTE d"));
    assertEquals("[d, id, " + id + "]", client.ask("id none docs.note d id " + id));
    assertStarts("-ERR wrong number", client.ask("ID NONE DOCS.PUT d x ID " + id));
    assertStarts("-ERR", client.ask("ID " + id));
  }

  @Test
  void aWriteWithAnIdMustStateItsOrder() throws IOException {
    RespClient client = connect();
    for (String write : List.of("DOCS.PUT d x ID " + id, "ID " + id + " DOCS.PUT d x")) {
      String error = client.ask(write);
      assertStarts("-ERR a write with an id must state its order", error);
      assertTrue(error.contains("DOCS.PUT ARG... ID id AFTER NONE"), error);
    }
    assertStarts("-ERR", client.ask("DOCS.PUT d x ID " + id + " AFTER 7"));
    assertStarts("-ERR", client.ask("DOCS.PUT d x ID " + id + " AFTER " + id));
    assertStarts("-ERR", client.ask("DOCS.PUT d x AFTER NONE"));
  }

  @Test
  void unlessItsGatewayStatesThatForAll() throws IOException {
    var defaults = new WriteDefaults(false, true);
    RespClient client = connect(cluster.startGateway(Gateway.Limits.of(9, defaults)));
    assertEquals("[d, x] once", client.ask("DOCS.PUT d x ID " + id));
    assertEquals("[d, x] once", client.ask("ID " + id + " DOCS.PUT d x"));
    assertStarts("-ERR a write needs an id", client.ask("DOCS.PUT d x"));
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
    RespClient client = connect(cluster.startGateway(Gateway.Limits.of(9, WriteDefaults.NONE)));
    client.send(opening, "PING");
    while (!"+PONG".equals(client.read())) {
      // The opening's reply has several lines.
    }
    AtomicInteger applied = new AtomicInteger();
    cluster.script = call -> call.returns("copy " + applied.incrementAndGet());
    String error = client.ask("docs.put d x");
    assertStarts("-ERR a write needs an id", error);
    assertTrue(error.endsWith("ID NONE DOCS.PUT ARG..."), error);
    assertEquals("copy 1", client.ask("DOCS.PUT d x ID " + id + " AFTER NONE"));
    assertEquals("copy 2", client.ask("ID NONE DOCS.PUT d x"));
    assertEquals(error, client.ask("DOCS.PUT d x"));
  }
}
