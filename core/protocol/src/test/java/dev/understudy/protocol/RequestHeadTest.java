package dev.understudy.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.MalformedException;
import org.junit.jupiter.api.Test;

class RequestHeadTest {
  private static RequestHead withFlags(int flags) {
    return RequestHead.decode(new Decoder(new byte[] {7, 3, (byte) flags}, 0, 3));
  }

  @Test
  void aRequestOfAReleasedClientIsRead() {
    assertEquals(
        new RequestHead(7, 3, true, false, false, false, ConnectionClock.NEVER), withFlags(1));
  }

  @Test
  void aChainOfAReleasedGatewayIsRefusedBeforeItCanBeMisread() {
    assertThrows(MalformedException.class, () -> withFlags(2));
  }
}
