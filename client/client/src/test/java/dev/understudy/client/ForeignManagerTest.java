package dev.understudy.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The address of one of three managers has passed to a manager of another cluster. */
class ForeignManagerTest {
  private final ScriptedCluster cluster = new ScriptedCluster(4);
  private final World world = cluster.world;
  private final Machine recycled = world.add("recycled");
  private final Machine first = world.add("first");
  private final Machine second = world.add("second");
  private final List<Machine> listed = List.of(recycled, first, second);

  ForeignManagerTest() {
    cluster.startManager(recycled, 8, List.of(recycled));
  }

  @AfterEach
  void noClientAskedTheForeigner() {
    assertEquals(0, cluster.foreignQuestions);
  }

  private Client start(List<Machine> managers, ClientSettings settings) {
    return Client.start(
        world.add("client" + world.machines().size()).start(),
        managers.stream().map(Machine::address).toList(),
        settings,
        () -> {});
  }

  @Test
  void theMajorityIsBelievedThoughItAnswersLast() {
    for (Machine own : List.of(first, second)) {
      cluster.startManager(own, ScriptedCluster.CLUSTER, List.of());
      own.degradeNetwork(0, Duration.ofMillis(10));
    }
    for (int i = 0; i < 10; i++) {
      world.await(start(listed, ClientSettings.DEFAULTS)::isReady, ofMillis(300));
    }
  }

  @Test
  void aLoneManagerIsBelievedOnlyIfTheListIsItsOwn() {
    Client client = start(listed, ClientSettings.DEFAULTS);
    world.runFor(ofSeconds(10));
    assertFalse(client.isReady());
    assertTrue(client.whyNotReady().contains("cluster 0000000000000008"), client.whyNotReady());

    cluster.startManager(first, ScriptedCluster.CLUSTER, listed);
    world.await(client::isReady, ofSeconds(3));
  }

  @Test
  void aNamedClusterNeedsNoMajorityAndOverrulesOne() {
    ClientSettings named = ClientSettings.DEFAULTS.withCluster("0000000000000007");
    Client misled = start(List.of(recycled), named);
    cluster.startManager(first, ScriptedCluster.CLUSTER, List.of());
    world.await(start(listed, named)::isReady, ofSeconds(1));
    world.runFor(ofSeconds(5));
    assertFalse(misled.isReady());
  }
}
