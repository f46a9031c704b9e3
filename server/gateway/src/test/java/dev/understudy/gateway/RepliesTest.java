package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RepliesTest extends GatewayFixture {
  public interface Serials {
    @Read
    long last(@Key String key);
  }

  RepliesTest() throws IOException {
    super(new StubCluster(Serials.class));
  }

  @Test
  void aLibraryThatWouldRoundALongGetsItsDigits() throws IOException {
    cluster.script = call -> call.returns(out -> out.putSigned(1799406390123148291L));
    RespClient client = connect();
    assertEquals(":1799406390123148291", client.ask("SERIALS.LAST k"));
    client.ask("CLIENT SETINFO LIB-NAME ioredis");
    assertEquals("1799406390123148291", client.ask("SERIALS.LAST k"));
  }
}
