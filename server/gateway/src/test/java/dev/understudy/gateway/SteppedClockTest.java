package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.client.RequestId;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SteppedClockTest extends GatewayFixture {
  private static final long HOUR = 3_600_000;

  SteppedClockTest() throws IOException {
    super(new StubCluster(Docs.class));
  }

  @Test
  void anIdleGatewaysIdsFollowTheNodesClocks() throws Exception {
    RespClient client = connect();
    long before = RequestId.parse(client.ask("NEWID")).issuedMillis();
    cluster.clockStepMillis = HOUR;
    while (RequestId.parse(client.ask("NEWID")).issuedMillis() < before + HOUR) {
      Thread.sleep(100);
    }
  }

  @Test
  void anIdThatAnotherGatewayDatedAheadIsTaken() throws Exception {
    echo();
    RequestId ahead = new RequestId(1, 1, System.currentTimeMillis() + HOUR);
    assertEquals("[d, x]", connect().ask("DOCS.PUT d x ID " + ahead + " AFTER NONE"));
  }
}
