package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.remote.Connection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyQueueTest extends GatewayFixture {
  private record Queued(boolean writes) implements KeyQueue.Member {
    @Override
    public boolean fitsInChain() {
      return true;
    }

    @Override
    public boolean mayStart() {
      return true;
    }
  }

  KeyQueueTest() throws IOException {
    super(new StubCluster(Docs.class, StubCluster.ON_A_STORE));
  }

  /** Their results are logged, and may be far larger than their method's last ones. */
  @Test
  void onlySoManyReadsAreOpenInAChain() {
    Connection connection = cluster.connect();
    KeyQueue<Queued> queue = new KeyQueue<>();
    for (int i = 0; i < 6000; i++) {
      queue.add(new Queued(i % 2 == 0));
    }
    List<Queued> started = new ArrayList<>();

    queue.start(connection::newChain, (command, chain) -> started.add(command));

    int atOnce = started.size();
    assertTrue(atOnce > 100 && atOnce < 300, atOnce + " started");
    for (int done = 0; done < started.size(); done++) {
      queue.onDone(started.get(done));
      queue.start(connection::newChain, (command, chain) -> started.add(command));
      assertTrue(started.size() - done - 1 <= atOnce);
    }
    assertEquals(6000, started.size());
  }
}
