package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ConnectionCommandsTest extends GatewayFixture {
  ConnectionCommandsTest() throws IOException {
    super(new StubCluster(Docs.class));
  }

  @Test
  void aPasswordIsNeverAccepted() throws IOException {
    RespClient client = connect();
    assertStarts("-ERR the gateway has no passwords", client.ask("HELLO 3 AUTH default wrong"));
    assertStarts("-ERR the gateway has no passwords", client.ask("hello 3 setname a auth b c"));
    assertStarts("-ERR the gateway has no passwords", client.ask("AUTH wrong"));
    assertStarts("-ERR", client.ask("HELLO 3 SETNAME"));
    assertStarts("[server, understudy", client.ask("HELLO"));
    assertStarts("[server, understudy", client.ask("HELLO 2 SETNAME auth"));
  }

  @Test
  void questionsAboutCommandsAndSettingsGetTheTypesThatRedisGives() throws IOException {
    RespClient client = connect();
    assertEquals("[]", client.ask("COMMAND"));
    assertEquals(":0", client.ask("COMMAND COUNT"));
    assertEquals("[$-1, $-1]", client.ask("COMMAND INFO get set"));
    assertStarts("-ERR", client.ask("COMMAND NOSUCH"));
    assertEquals("[]", client.ask("CONFIG GET nosuch"));
    assertEquals("[appendonly, yes]", client.ask("CONFIG GET nosuch APPENDONLY"));
  }
}
