package dev.understudy.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.Route;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class SilentFleetTest {
  private static final int NODES = 1000;

  /** A smaller stack stands in for a larger fleet, which would take long to emulate. */
  private static final int STACK_BYTES = 256 << 10;

  /** Each primary is a backup of the partition before, so each lost link leads to the next. */
  @Test
  void manyLinksThatGoSilentTogetherDoNotOverflowTheStack() throws Exception {
    FutureTask<Void> story = new FutureTask<>(SilentFleetTest::silenceEveryNode, null);
    new Thread(null, story, "small stack", STACK_BYTES).start();
    story.get();
  }

  private static void silenceEveryNode() {
    ScriptedCluster cluster = new ScriptedCluster(NODES);
    while (cluster.nodes.size() < NODES) {
      cluster.nodes.add(cluster.new Node(cluster.nodes.size()));
    }
    cluster.routes = partition -> new Route(1, partition, List.of((partition + 1) % NODES));
    Map<Integer, String> keys = new TreeMap<>();
    for (int key = 0; keys.size() < NODES; key++) {
      keys.putIfAbsent(Partitioning.partitionOf("k" + key, NODES), "k" + key);
    }
    Client client = cluster.connect(ClientSettings.DEFAULTS.withTimeoutNanos(5_000_000_000L));
    List<Outcome> outcomes = new ArrayList<>();
    Runnable writeToAll =
        () ->
            keys.values()
                .forEach(key -> client.write(key, new byte[1], (end, body) -> outcomes.add(end)));
    writeToAll.run();
    cluster.world.await(() -> outcomes.size() == NODES, ofSeconds(20));
    outcomes.clear();
    cluster.world.runFor(ofMillis(500));

    cluster.nodes.forEach(node -> node.machine.pause());
    writeToAll.run();
    cluster.world.await(() -> outcomes.size() == NODES, ofSeconds(40));
    assertEquals(Collections.nCopies(NODES, Outcome.UNKNOWN), outcomes);
  }
}
