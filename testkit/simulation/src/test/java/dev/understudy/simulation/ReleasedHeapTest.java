package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.Versions;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What heap services stored in the releases is converted, with every answer as it was. */
public class ReleasedHeapTest {
  private static final BoundService PLAIN = Services.bind(Till.Plain.class);
  private static final BoundService WITH_FEE = Services.bind(Till.WithFee.class);
  private static final String LOGGED = "a part of a converted state is logged";
  private static final String INSTALLED = "a converted state is installed";

  private ReleasedRig rig;

  /** Differs only where no write's result shows it. */
  public static class Stingy extends Till.Plain {
    @Override
    public void give(String name, int cents) {
      add(name, cents - 1);
    }
  }

  /** Keeps something that no call of the image shows, and that differs from run to run. */
  public static class Moody extends Till.Plain {
    private static final AtomicInteger RUNS = new AtomicInteger();

    @Override
    public long add(String name, int cents) {
      totals.put("mood", (long) RUNS.incrementAndGet());
      return super.add(name, cents);
    }
  }

  public static class Failing extends Till.Plain {
    @Override
    public void give(String name, int cents) {
      add(name, cents);
      throw new StackOverflowError();
    }
  }

  public static class Sorting extends Till.Plain {
    @Override
    public void load(Till.Saved state) {
      super.load(state);
      arrivals = new TreeMap<>(arrivals);
    }
  }

  public static class Mended extends Till.Plain {
    @Override
    public Till.Saved save() {
      padding.removeIf(Objects::isNull);
      return super.save();
    }
  }

  /** The tally, as a later jar with another meaning of its write would have it. */
  public static final class Doubling implements Tally, HeapState<Map<String, Long>> {
    private final Tally.OnHeap tally = new Tally.OnHeap();

    @Override
    public long add(String name, int amount) {
      return tally.add(name, 2 * amount);
    }

    @Override
    public long total(String name) {
      return tally.total(name);
    }

    @Override
    public Map<String, Long> save() {
      return tally.save();
    }

    @Override
    public void load(Map<String, Long> state) {
      tally.load(state);
    }
  }

  @AfterEach
  void close() {
    rig.close();
  }

  /** Versions 1, 2 and so on, of which the last is the node's own. */
  private static Service keeping(Service... kept) {
    List<Long> names = LongStream.rangeClosed(1, kept.length).boxed().toList();
    return new Versions(names, kept.length, name -> kept[(int) name - 1], () -> {});
  }

  private void unpack(String image, long seed) {
    rig = new ReleasedRig("heap-left-by-31de97cf/" + image, PLAIN, seed);
  }

  private void open(String image, Service service) {
    unpack(image, 2);
    rig.startAll(service);
  }

  private void restart(Service service) {
    rig.blackOut();
    rig.startAll(service);
  }

  private static void assertSays(String expected, Object text) {
    assertTrue(text.toString().contains(expected), text.toString());
  }

  private void assertStopped(String reason) {
    rig.settle();
    assertSays(reason, rig.call("total", "k"));
    assertSays(reason, rig.call("add", "k", 1));
    assertSays(reason, rig.status().warnings());
    assertEquals(0, rig.status().serving());
  }

  private String resume(boolean confirmed) {
    String said =
        rig.ask(new OperatorMessage.Resume(-1, confirmed), OperatorMessage.Progress.class).text();
    rig.settle();
    return said;
  }

  private void assertWhole() {
    assertEquals(List.of(), rig.settleWhole());
  }

  /** Has each node fail in turn, so that the others answer. */
  private void onEveryReplica(Service service, Runnable check) {
    for (int round = 0; round < 2 * rig.nodes.size(); round++) {
      assertWhole();
      rig.nodes.get(round % rig.nodes.size()).kill();
      check.run();
      rig.startAll(service);
    }
  }

  private long count(String event) {
    return rig.world.coverage().counts().getOrDefault(event, 0L);
  }

  /** Sends again the write that each user had open, which may have run. */
  private void checkBusyUsers() {
    assertEquals(6, rig.written.size());
    rig.written.forEach(
        (user, line) -> {
          String[] words = line.split(" ", -1);
          long acknowledged = Long.parseLong(words[0]);
          assertEquals(acknowledged + 1, rig.callAs(words[2], "add", user, 1));
          assertEquals(acknowledged + 1, rig.call("total", user));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClusterThatWasKilledUnderLoadOpensWhole(boolean keepsVersions) {
    Service service = keepsVersions ? keeping(PLAIN) : PLAIN;
    open(keepsVersions ? "busy" : "busy-unnamed", service);

    checkBusyUsers();
    for (int user = 0; user < 30; user++) {
      assertEquals(1L, rig.call("add", "idle" + user, 1));
    }
    onEveryReplica(service, this::checkBusyUsers);
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void unusedPartitionsOpenThoughOnlyOneReplicaHasACheckpoint() {
    open("idle", PLAIN);
    List<String> users = IntStream.range(0, 30).mapToObj(user -> "u" + user).toList();

    users.forEach(user -> assertEquals(1L, rig.call("add", user, 1)));

    onEveryReplica(PLAIN, () -> users.forEach(user -> assertEquals(1L, rig.call("total", user))));
    assertEquals(100L, rig.call("total", "k"));
    assertTrue(count("a released checkpoint holds nothing to convert") > 0);
    assertEquals(List.of(), rig.alarms);
  }

  private static LongStream seeds() {
    return LongStream.range(2, 2 + Long.getLong("conversion.seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void faultsDuringTheConversionAreHarmless(long seed) {
    Service service = seed % 2 == 0 ? keeping(PLAIN) : PLAIN;
    unpack(seed % 2 == 0 ? "busy" : "busy-unnamed", seed);
    rig.world.takeRareBranches(seed % 3 == 0);
    rig.backOff = Duration.ofSeconds(60);
    SplittableRandom random = new SplittableRandom(seed);
    rig.startAll(service);
    for (int fault = 0; fault < 5; fault++) {
      String step = random.nextBoolean() ? LOGGED : INSTALLED;
      long before = count(step);
      rig.world.runUntil(() -> count(step) > before, Duration.ofSeconds(5));
      rig.world.runFor(Duration.ofNanos(random.nextLong(4_000_000)));
      Machine victim = rig.nodes.get(random.nextInt(3));
      switch (random.nextInt(fault == 4 ? 4 : 3)) {
        case 0 -> victim.kill();
        case 1 -> victim.powerLoss();
        case 2 -> rig.blackOut();
        default -> rig.replaceDisk(victim);
      }
      rig.world.runFor(Duration.ofMillis(random.nextLong(1000)));
      rig.startAll(service);
    }

    checkBusyUsers();
    onEveryReplica(service, this::checkBusyUsers);
  }

  @Test
  void aStateThatNoEntryCouldHoldIsConvertedAgainIfItsPrimaryDiesHalfway() {
    open("large", keeping(PLAIN));
    rig.world.await(() -> count(LOGGED) > 40, Story.LIMIT);
    assertEquals(0, count(INSTALLED));

    restart(keeping(PLAIN));

    assertEquals(20, rig.call("padding", "k"));
    assertEquals(101L, rig.call("add", "k", 1));
    assertWhole();
  }

  @Test
  void aNodeThatReturnsLongAfterwardsRunsNothing() {
    open("plain", keeping(PLAIN));
    rig.world.await(() -> count(LOGGED) > 0, Story.LIMIT);
    rig.nodes.get(0).powerLoss();
    assertEquals(201L, rig.call("add", "k", 1));
    rig.settle();

    restart(keeping(WITH_FEE));

    onEveryReplica(keeping(WITH_FEE), () -> assertEquals(201L, rig.call("total", "k")));
  }

  @Test
  void emptyDisksTakeTheConvertedStateIntoTheDiskStore() {
    open("busy", keeping(PLAIN));
    for (Machine node : rig.nodes) {
      assertWhole();
      rig.replaceDisk(node);
      rig.startAll(keeping(PLAIN));
    }
    assertWhole();
    restart(keeping(PLAIN));

    checkBusyUsers();
  }

  @Test
  void replicasEndEqualThoughTheServiceIsNotDeterministic() {
    Service moody = keeping(Services.bind(Moody.class));
    open("large", moody);
    Object mood = rig.call("total", "mood");
    assertTrue((Long) mood > 0);

    for (Machine node : rig.nodes) {
      assertWhole();
      node.kill();
      assertEquals(mood, rig.call("total", "mood"));
      rig.startAll(moody);
    }
  }

  @Test
  void anUpgradeThatWasHalfDoneEndsAfterTheConversion() {
    open("half-upgraded", keeping(PLAIN, WITH_FEE));

    assertEquals(300L, rig.call("total", "k"));
    assertSays("poisoned", rig.callAs(rig.written.get("poisoned"), "add", "k", 5));
    assertWhole();
    assertEquals(399L, rig.call("add", "k", 100));
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void skippedWritesStaySkippedAndTheOthersRunWithTheirVersion() {
    open("upgraded", keeping(PLAIN, WITH_FEE, PLAIN));

    assertEquals(298L, rig.call("total", "k"));
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void aReplicaThatHadStoppedIsWholeAgain() {
    open("stopped", PLAIN);

    onEveryReplica(PLAIN, () -> assertEquals(100L, rig.call("total", "k")));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theOneReplicaThatGetsTheLoggedResultsConverts(int faithful) {
    unpack("plain", 2);
    rig.start(rig.nodes.get(faithful), keeping(PLAIN));
    rig.startAll(keeping(WITH_FEE));

    onEveryReplica(keeping(WITH_FEE), () -> assertEquals(200L, rig.call("total", "k")));
  }

  private static Stream<Arguments> differences() {
    return Stream.of(
        Arguments.of("plain", Till.WithFee.class, "the result of add (request ", 198),
        Arguments.of("plain", Stingy.class, "the state at entry ", 199),
        Arguments.of("read-unsampled", Stingy.class, "the result of the read total", 99),
        Arguments.of("plain", Failing.class, "overflowed its stack", 100));
  }

  @ParameterizedTest
  @MethodSource("differences")
  void ifNoReplicaGetsThemOnlyAnOperatorLetsItGoOn(
      String image, Class<?> code, String reason, long total) {
    Service service = keeping(Services.bind(code));
    open(image, service);
    assertStopped(reason);
    assertSays("Nothing has changed", resume(false));
    assertStopped(reason);

    resume(true);

    onEveryReplica(service, () -> assertEquals(total, rig.call("total", "k")));
  }

  @Test
  void aStopGivesUpNothing() {
    open("plain", keeping(WITH_FEE));
    assertStopped("is not what it was");

    restart(keeping(PLAIN));

    assertWhole();
    assertEquals(200L, rig.call("total", "k"));
  }

  @Test
  void aLinkedMapKeepsItsOrderAndAHashTableNeedNot() {
    open("orders", keeping(PLAIN));

    assertEquals("zoe max eve bob ann kim tom cy", rig.call("arrivals", "k"));
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void anOrderThatLoadLosesChangesOnlyWithConsent() {
    open("orders", keeping(Services.bind(Sorting.class)));
    assertStopped("lose the order within a collection");

    resume(true);

    assertEquals("ann bob cy eve kim max tom zoe", rig.call("arrivals", "k"));
  }

  @Test
  void aStateThatCannotBeSavedIsConvertedByMendedCode() {
    open("null", keeping(PLAIN));
    assertStopped("null is not a valid string");
    restart(keeping(PLAIN, Services.bind(Mended.class)));
    assertStopped("null is not a valid string");

    resume(true);

    assertEquals(List.of(100L, 2), List.of(rig.call("total", "k"), rig.call("padding", "k")));
  }

  private void openSecondRelease(String image, BoundService contract, Service service) {
    rig = new ReleasedRig("heap-left-by-6434e623/" + image, contract);
    rig.startAll(service);
  }

  @Test
  void aWriteThatWasAcknowledgedWithoutItsNewArgumentStays() {
    BoundService next = Services.bind(HeapReplicasTest.Next.Unloadable.class);
    openSecondRelease(
        "left-behind", next, keeping(Services.bind(HeapReplicasTest.Plain.class), next));

    assertEquals(101L, rig.call("balance", "k", Optional.empty()));
  }

  @Test
  void whatTheSecondReleaseCouldNotSaveOpensAndIsCopied() {
    BoundService papers = Services.bind(HeapValuesTest.Papers.class);
    openSecondRelease("unsavable", papers, papers);
    assertWhole();
    assertEquals(List.of(), rig.alarms);

    for (Machine node : rig.nodes) {
      rig.replaceDisk(node);
      rig.startAll(papers);
      assertWhole();
    }

    assertEquals("a\ud83d", rig.call("preview", "k"));
    assertEquals(1040, rig.call("scale", "k"));
  }

  @Test
  void decimalsThatTheSecondReleaseTookForOneKeyReplayAsTheyRan() {
    BoundService book = Services.bind(Book.OnHeap.class);
    openSecondRelease("decimals", book, book);
    assertEquals("{1.5=1, 1.50=1, 2.5=1}", rig.call("offers", "k").toString());

    rig.call("offerAll", "k", Set.of(new BigDecimal("2.5"), new BigDecimal("2.50")));
    restart(book);

    assertEquals("{1.5=1, 1.50=1, 2.5=2, 2.50=1}", rig.call("offers", "k").toString());
    assertEquals(List.of(), rig.alarms);
  }

  private void checkTalliesAndAdd() {
    assertFalse(rig.written.isEmpty());
    rig.written.replaceAll(
        (user, count) -> {
          long total = Long.parseLong(count);
          assertEquals(total, rig.call("total", user));
          assertEquals(total + 1, rig.call("add", user, 1));
          return Long.toString(total + 1);
        });
  }

  @Test
  void theFirstReleaseOpensWholeOnceItsJarIsNamed() {
    BoundService tally = Services.bind(Tally.OnHeap.class);
    rig = new ReleasedRig("left-by-6bfe78a/heap", tally);
    rig.state = rig.state.withLoggedBy(Versions.name(1));

    for (int boot = 0; boot < 2; boot++) {
      restart(keeping(tally));
      checkTalliesAndAdd();
      assertWhole();
    }
  }

  @Test
  void aJarThatIsChangedInTheUpgradeItselfChangesNoAnswer() {
    BoundService doubling = Services.bind(Doubling.class);
    rig = new ReleasedRig("left-by-6bfe78a/heap", doubling);
    rig.startAll(keeping(doubling));
    rig.settle();
    resume(true);
    assertSays("--set logged_by=" + Versions.name(1), rig.status().warnings());
    rig.written.forEach(
        (user, count) -> {
          String answer = rig.call("total", user).toString();
          assertTrue(answer.equals(count) || answer.contains("logged_by"), answer);
        });

    rig.state = rig.state.withLoggedBy(Versions.name(2));
    restart(keeping(doubling, Services.bind(Tally.OnHeap.class)));

    assertWhole();
    checkTalliesAndAdd();
  }
}
