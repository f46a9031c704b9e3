package dev.understudy.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.World;
import dev.understudy.protocol.Route;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client whose calls end before it would ask anyone must still find the new primary. */
class ShortTimeoutTest {
  private static final byte[] COMMAND = {1};
  private static final Route SUCCESSOR = new Route(2, 1, List.of(2));

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final World world = cluster.world;
  private final ScriptedCluster.Node primary = cluster.nodes.get(0);
  private @Nullable Outcome outcome;

  private Client warmClient(int timeoutMillis) {
    Client client =
        cluster.connect(ClientSettings.DEFAULTS.withTimeoutNanos(timeoutMillis * 1_000_000L));
    assertEquals(Outcome.OK, write(client));
    return client;
  }

  private @Nullable Outcome write(Client client) {
    outcome = null;
    client.write("k", COMMAND, (ended, body) -> outcome = ended);
    world.await(() -> outcome != null, ofSeconds(2));
    return outcome;
  }

  @Test
  void aCallsTimeCountsFromWhenItsCallerSays() {
    Client client = warmClient(600);
    primary.holdsRequests = true;
    long lastProgressNanos = cluster.clientEnv.nanos() + ofSeconds(2).toNanos();
    client.write(
        "k",
        COMMAND,
        new Callback() {
          @Override
          public void onDone(Outcome ended, byte[] body) {
            outcome = ended;
          }

          @Override
          public long timeCountsFromNanos() {
            return Math.min(lastProgressNanos, cluster.clientEnv.nanos());
          }
        });
    outcome = null;

    world.runFor(ofMillis(2400));
    assertEquals(null, outcome);
    world.runFor(ofMillis(600));
    assertEquals(Outcome.UNKNOWN, outcome);
  }

  private void writeUntilAnswered(Client client, Duration within) {
    long deadline = primary.env.nanos() + within.toNanos();
    while (write(client) != Outcome.OK) {
      assertTrue(primary.env.nanos() < deadline, "no answer within " + within);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 150, 400, 600})
  void itLeavesADeposedPrimaryThatAnswersPings(int timeoutMillis) {
    Client client = warmClient(timeoutMillis);
    primary.holdsRequests = true;
    cluster.appoint(SUCCESSOR);
    writeUntilAnswered(client, ofMillis(700));
    assertEquals(0, cluster.lookups);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 150})
  void itLeavesASilentPrimary(int timeoutMillis) {
    Client client = warmClient(timeoutMillis);
    world.cut(List.of(cluster.clientMachine), List.of(primary.machine));
    cluster.appoint(SUCCESSOR);
    writeUntilAnswered(client, ofMillis(300));
    assertEquals(0, cluster.lookups);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 600, 1500})
  void itAsksAManagerIfTheBackupsHaveNoNews(int timeoutMillis) {
    Client client = warmClient(timeoutMillis);
    primary.holdsRequests = true;
    cluster.nodes.forEach(node -> node.hearsNews = false);
    cluster.appoint(SUCCESSOR);
    writeUntilAnswered(client, ofMillis(2_100));
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 600})
  void itFindsTheBackupThatCanRelay(int timeoutMillis) {
    Client client = warmClient(timeoutMillis);
    world.cut(List.of(cluster.clientMachine), List.of(primary.machine));
    cluster.nodes.get(1).holdsRequests = true;
    writeUntilAnswered(client, ofMillis(1_300));
  }

  @Test
  void oneFailedCallIsEnoughHoweverLateTheNextComes() {
    Client client = warmClient(20);
    primary.holdsRequests = true;
    cluster.nodes.forEach(node -> node.hearsNews = false);
    cluster.appoint(SUCCESSOR);
    assertEquals(Outcome.UNKNOWN, write(client));
    world.runFor(ofSeconds(60));
    assertEquals(Outcome.OK, write(client));
  }

  @Test
  void theSearchEndsByItself() {
    Client client = warmClient(20);
    primary.holdsRequests = true;
    assertEquals(Outcome.UNKNOWN, write(client));
    world.runFor(ofSeconds(60));
    assertEquals(2, cluster.lookups);
    assertTrue(cluster.nodes.get(1).locates <= 5, cluster.nodes.get(1).locates + " questions");
  }

  @Test
  void anAnswerOrClosingEndsItAtOnce() {
    Client client = warmClient(20);
    primary.holdsRequests = true;
    assertEquals(Outcome.UNKNOWN, write(client));
    primary.holdsRequests = false;
    assertEquals(Outcome.OK, write(client));
    world.runFor(ofSeconds(10));

    primary.holdsRequests = true;
    client.write("k", COMMAND, (ended, body) -> client.close());
    world.runFor(ofSeconds(10));
    assertEquals(0, cluster.lookups + cluster.nodes.get(1).locates);
    cluster.nodes.forEach(node -> assertEquals(0, node.connections));
  }
}
