package dev.understudy.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.World;
import dev.understudy.protocol.Condition;
import dev.understudy.protocol.Route;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a client refuses and what it waits for, at a node that answers ten calls a millisecond. */
class OverloadTest {
  private static final byte[] COMMAND = {1};
  private static final int PEAK = 10;

  private final ScriptedCluster cluster = new ScriptedCluster(30_000);
  private final World world = cluster.world;
  private final Map<Outcome, Integer> outcomes = new EnumMap<>(Outcome.class);
  private Client client = cluster.connect(ClientSettings.DEFAULTS);
  private int keys = 50;
  private int made;
  private int ended;
  private int refusedAtOnce;
  private long longestNanos;

  OverloadTest() {
    cluster.nodes.forEach(node -> node.workNanos = 1_000_000 / PEAK);
  }

  @AfterEach
  void noOutcomeIsUnknown() {
    world.await(() -> ended == made, ofSeconds(30));
    assertEquals(0, count(Outcome.UNKNOWN));
  }

  @ParameterizedTest
  @CsvSource({"1000, 2, 50", "1000, 10, 50", "30000, 2, 50", "30000, 10, 50", "30000, 2, 100000"})
  void aLastingOverloadIsRefusedAtOnceCostsNoGoodputAndEndsWithTheLoad(
      int timeout, int times, int keyCount) {
    keys = keyCount;
    client = cluster.connect(ClientSettings.DEFAULTS.withTimeoutNanos(timeout * 1_000_000L));
    writeFor(timeout / 10 + 1000, times * PEAK);

    int answered = count(Outcome.OK);
    refusedAtOnce = 0;
    writeFor(1000, times * PEAK);
    assertAtLeast(980 * PEAK, count(Outcome.OK) - answered);
    assertAtLeast(800 * (times - 1) * PEAK, refusedAtOnce);

    writeFor(1000, PEAK / 4);
    int refused = count(Outcome.REFUSED);
    longestNanos = 0;
    writeFor(200, PEAK / 4);
    assertTrue(longestNanos < ofMillis(5).toNanos(), longestNanos + " ns");
    writeFor(1, 10_000);
    world.await(() -> ended == made, ofSeconds(2));
    assertAtLeast(count(Outcome.REFUSED), refused + (timeout == 1000 ? 1500 : 0));
    assertEquals(count(Outcome.OK), cluster.applied.size(), "no refused call was sent");
  }

  @Test
  void aBatchThatTakesSecondsIsWorkedOffBesideOtherCalls() {
    writeFor(500, 10 * PEAK);
    writeFor(9000, PEAK / 2);
    assertEquals(0, count(Outcome.REFUSED));
  }

  @Test
  void aCallerThatBoundsItsOpenCallsIsNeverRefused() {
    keepOpen(2000 * PEAK, 10_000);
    assertEquals(0, count(Outcome.REFUSED));
  }

  @Test
  void moreOpenCallsThanFitTheTimeOutCostNoGoodput() {
    client = cluster.connect(ClientSettings.DEFAULTS.withTimeoutNanos(2_000_000_000));
    keepOpen(2500 * PEAK, 3000);
    assertAtLeast(2900 * PEAK, count(Outcome.OK));
    assertAtLeast(count(Outcome.REFUSED) / 2, refusedAtOnce);
  }

  @Test
  void aLongFailoverNearThePeakRefusesNothing() {
    writeFor(500, PEAK - 1);
    cluster.nodes.get(0).machine.powerLoss();
    writeFor(5000, PEAK - 1);
    cluster.appoint(new Route(2, 1, List.of(2)));
    writeFor(8000, PEAK - 1);
    assertEquals(0, count(Outcome.REFUSED));
  }

  @Test
  void nothingOfAChainIsSentBehindACallThatWasRefused() {
    client = cluster.connect(ClientSettings.DEFAULTS.withTimeoutNanos(1_000_000_000));
    writeFor(1000, 2 * PEAK);
    Chain chain = client.newChain();
    List<Outcome> chained = new ArrayList<>();
    for (int place = 0; place < 600; place++) {
      int at = place;
      chained.add(Outcome.UNKNOWN);
      Callback noted = (outcome, body) -> chained.set(at, outcome);
      // The first calls of each millisecond find the room that the last one's answers left.
      write(2 * PEAK);
      client.startIn(
          chain, Condition.NONE, true, null, "k", COMMAND, noted, cluster.clientEnv.nanos());
      world.runFor(ofMillis(1));
    }
    world.runFor(ofSeconds(1));
    int answered = chained.indexOf(Outcome.REFUSED);
    assertEquals(answered - 1, chained.lastIndexOf(Outcome.OK));
    assertEquals(answered, cluster.applied.stream().filter(each -> each.place() != null).count());
  }

  @Test
  void aCallThatIsNoLongerWantedIsNotSent() {
    made++;
    client.write(
        "k",
        COMMAND,
        new Callback() {
          @Override
          public void onDone(Outcome outcome, byte[] body) {
            onEnded(outcome, 0);
          }

          @Override
          public boolean isWanted() {
            return false;
          }
        });
    world.runFor(ofMillis(50));
    assertEquals(1, count(Outcome.REFUSED));
    assertEquals(0, cluster.nodes.get(0).requests);
  }

  @Test
  void aClientThatNeverShedsWaits() {
    client.neverShed();
    writeFor(5000, 2 * PEAK);
    assertEquals(0, count(Outcome.REFUSED));
  }

  private void keepOpen(int calls, int millis) {
    writeFor(1, calls);
    for (int i = 0; i < millis; i++) {
      writeFor(1, Math.min(10 * PEAK, calls - made + ended));
    }
  }

  private void writeFor(int millis, int perMilli) {
    for (int i = 0; i < millis; i++) {
      write(perMilli);
      world.runFor(ofMillis(1));
    }
  }

  private void write(int calls) {
    long start = world.nanos();
    for (int call = 0; call < calls; call++) {
      client.write(
          "key" + made++ % keys,
          COMMAND,
          (outcome, body) -> onEnded(outcome, world.nanos() - start));
    }
  }

  private void onEnded(Outcome outcome, long tookNanos) {
    ended++;
    outcomes.merge(outcome, 1, Integer::sum);
    refusedAtOnce += outcome == Outcome.REFUSED && tookNanos < 1_000_000 ? 1 : 0;
    longestNanos = Math.max(longestNanos, tookNanos);
  }

  private int count(Outcome outcome) {
    return outcomes.getOrDefault(outcome, 0);
  }

  private static void assertAtLeast(int least, int actual) {
    assertTrue(actual >= least, actual + " is under " + least);
  }
}
