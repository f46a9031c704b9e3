package dev.understudy.client;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The only manager's address that a client was given passes to another cluster. */
class OneAddressTest {
  private final ScriptedCluster cluster = new ScriptedCluster(4);
  private final Machine manager = cluster.managers.get(0);

  private Client start(String id) {
    return Client.start(
        cluster.clientEnv,
        Address.parseAll(id + manager.address()),
        ClientSettings.DEFAULTS,
        () -> {});
  }

  private void handOver() {
    manager.kill();
    cluster.startManager(manager, ScriptedCluster.CLUSTER + 1, List.of(manager));
  }

  @Test
  void aClientThatIsRunningKeepsToItsCluster() {
    Client client = start("");
    cluster.world.await(client::isReady, ofSeconds(5));
    handOver();
    client.refreshSchema();
    cluster.world.runFor(ofSeconds(10));
    assertEquals(0, cluster.foreignQuestions);
  }

  @Test
  void aNewClientDoesNotUseTheOtherCluster() {
    handOver();
    Client client = start("%016x@".formatted(ScriptedCluster.CLUSTER));
    cluster.world.runFor(ofSeconds(10));
    assertEquals(0, cluster.foreignQuestions);
    assertFalse(client.isReady());
  }

  @Test
  void anAddressWithoutAnIdMeansTheClusterThatAnswersThere() {
    handOver();
    start("");
    cluster.world.runFor(ofSeconds(10));
    assertTrue(cluster.foreignQuestions > 0);
  }
}
