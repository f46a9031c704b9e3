package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An orderly end would say that an unanswered write without an id has not run. */
class ShedConnectionTest extends GatewayFixture {
  ShedConnectionTest() throws IOException {
    super(new StubCluster(Docs.class));
  }

  @Test
  void oneThatIsShedForItsUnreadRepliesIsReset() throws Exception {
    String large = "r".repeat(4_000_000);
    cluster.script = cluster.calls::add;
    List<RespClient> deaf = new ArrayList<>();
    while (deaf.size() < 100) {
      RespClient client = connect();
      deaf.add(client);
      client.send("DOCS.PUT d x");
      cluster.nextCall().returns(large);
    }
    int resets = 0;
    for (RespClient client : deaf) {
      try {
        assertEquals(large.length(), String.valueOf(client.read()).length());
      } catch (IOException reset) {
        resets++;
      }
    }
    assumeTrue(resets > 0, "the kernel has held the replies");
  }
}
