package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** A synchronous library writes its whole pipeline before it reads any reply. */
class LongPipelineTest extends GatewayFixture {
  private static final String TEXT = "x".repeat(10_000);
  private static final long ROOM_BYTES = 128 << 20;

  LongPipelineTest() throws IOException {
    super(new StubCluster(Docs.class, StubCluster.ON_A_STORE));
  }

  /** It is longer than the kernels' buffers of both directions. */
  @Test
  void oneThatFitsInTheGatewayIsAnswered() throws IOException {
    echo();
    try (RespClient client = new RespClient(cluster.startGateway(ROOM_BYTES))) {
      for (int i = 0; i < 5000; i++) {
        client.send("DOCS.PUT d " + TEXT);
      }

      assertEquals(5000, Collections.frequency(client.read(5000), "[d, " + TEXT + "]"));
    }
  }

  @Test
  void aLongerOneIsClosedAndLeavesOthersTheirRoom() throws IOException {
    echo();
    RespClient client = connect();

    assertThrows(
        IOException.class,
        () -> {
          for (int i = 0; i < 100_000; i++) {
            client.send("DOCS.PUT d " + TEXT);
          }
        });

    assertEquals("[e, x]", connect().ask("DOCS.PUT e x"));
  }
}
