package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.logged;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor;
import dev.understudy.env.Environment.Level;
import dev.understudy.log.SharedLog;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.state.memory.Pack;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node cannot read it takes from a peer, and gives nothing up before that. */
class BadSectorTest {
  private static final String GIVES_UP = "so it goes on without them";
  private static final List<Integer> NODES = List.of(0, 1, 2);

  private enum Place {
    LOG,
    CHECKPOINT
  }

  private static Story storyFor(String store, Place place) {
    return place == Place.LOG
        ? new Story(1, "settings.store", store)
        : Story.withSmallLog(1, store, "4KB");
  }

  /** Leaves every node stopped, with the writes in a checkpoint or in an older segment. */
  private static List<String> fillAndStop(Story story) {
    IntStream.range(0, 150).forEach(i -> story.client.append("write " + i + " ".repeat(100)));
    List<String> saved = new ArrayList<>(story.client.bodies());
    NODES.forEach(node -> story.stop(node, Machine::kill));
    NODES.forEach(story::start);
    story.run(ofSeconds(5));
    NODES.forEach(node -> story.stop(node, Machine::kill));
    return saved;
  }

  private static void spoil(Story story, int node, Place place) {
    story.cluster.nodes.get(node).mayHalt = true;
    Drive drive = story.node(node).drive();
    if (place == Place.LOG) {
      drive.failSector(drive.list().ceilingKey("log-"), 5000);
    } else {
      drive.list().keySet().stream()
          .filter(name -> Pack.numberOf(name) >= 0)
          .forEach(name -> drive.failSector(name, Pack.HEAD_BYTES));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "memory, LOG, 0",
    "memory, LOG, 1",
    "disk, LOG, 0",
    "memory, CHECKPOINT, 0",
    "memory, CHECKPOINT, 2"
  })
  void twoReplicasWithABadSectorTakeTheStateOfTheThird(String store, Place place, int intact) {
    try (Story story = storyFor(store, place)) {
      List<String> saved = fillAndStop(story);
      List<Integer> spoilt = NODES.stream().filter(node -> node != intact).toList();
      spoilt.forEach(node -> spoil(story, node, place));
      NODES.forEach(story::start);
      assertEquals(saved, story.client.bodies());
      story.run(ofSeconds(15));
      assertEquals(2, story.count(logged(Level.INFO, "runs again, from the primary's state")));
      story.stop(intact, Machine::kill);
      assertEquals(saved, story.client.bodies());
    }
  }

  @ParameterizedTest
  @CsvSource({"memory, LOG", "disk, LOG", "memory, CHECKPOINT"})
  void anErrorThatEveryReplicaSharesLosesNothingOnceItHasPassed(String store, Place place) {
    try (Story story = storyFor(store, place)) {
      List<String> saved = fillAndStop(story);
      NODES.forEach(node -> spoil(story, node, place));
      NODES.forEach(story::start);
      story.run(ofSeconds(60));
      assertTrue(story.count(logged(Level.ALARM, "cannot be read")) >= NODES.size());
      NODES.forEach(node -> story.stop(node, Machine::kill));
      NODES.forEach(node -> story.node(node).drive().heal());
      NODES.forEach(story::start);
      assertEquals(saved, story.client.bodies());
      story.awaitWhole(3);
    }
  }

  /** A node that stops is started again, as by a supervisor. */
  @ParameterizedTest
  @CsvSource({"memory, LOG", "disk, LOG", "memory, CHECKPOINT"})
  void thePartitionThenResumesWithNoOperator(String store, Place place) {
    try (Story story = storyFor(store, place)) {
      List<String> saved = fillAndStop(story);
      NODES.forEach(node -> spoil(story, node, place));
      NODES.forEach(story::start);
      story.run(ofSeconds(30));
      NODES.forEach(node -> story.node(node).drive().heal());
      story.run(Story.LIMIT);
      assertEquals(saved, story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"charter", "heard"})
  void aNodeDoesNotGoOnWithoutWhatItKnowsOfTheManagers(String file) {
    try (Story story = new Story(1)) {
      story.cluster.nodes.get(0).mayHalt = true;
      story.stop(0, Machine::kill);
      story.node(0).drive().failReads(file::equals);
      story.start(0);
      story.await(() -> String.valueOf(story.node(0).haltReason()).contains(file));
      story.node(0).drive().heal();
      story.client.append("saved");
    }
  }

  @ParameterizedTest
  @CsvSource({"charter, 0", "charter, 4096", "heard, 0", "store-list, 0", "store-list, 4096"})
  void aSmallFileCanLoseASector(String file, int offset) {
    try (Story story = new Story(1, "settings.store", "disk")) {
      story.client.append("saved");
      story.run(ofSeconds(70));
      story.stop(0, Machine::kill);
      story.node(0).drive().failSector(file, offset);
      story.start(0);
      story.run(ofSeconds(2));
      story.awaitWhole(3);
      List.of(1, 2).forEach(node -> story.stop(node, Machine::kill));
      assertEquals(2L, story.client.append("alone"));
    }
  }

  @Test
  void resumeDoesNoHarmWhereItCannotHelp() {
    try (Story story = storyFor("disk", Place.LOG)) {
      List<String> saved = fillAndStop(story);
      NODES.forEach(node -> spoil(story, node, Place.LOG));
      NODES.forEach(story::start);
      story.run(ofSeconds(10));
      new StoryOperator(story)
          .ask(new OperatorMessage.Resume(0, true), OperatorMessage.Reply.class);
      story.run(ofSeconds(2));
      assertEquals(0, story.count(logged(Level.ALARM, "is resumed by an operator")));
      NODES.forEach(node -> story.node(node).drive().heal());
      story.run(Story.LIMIT);
      assertEquals(saved, story.client.bodies());
    }
  }

  private static void restartWithAnUnreadEnd(Story story, List<Integer> nodes) {
    nodes.forEach(node -> story.stop(node, Machine::kill));
    startWithAnUnreadEnd(story, nodes);
  }

  private static void startWithAnUnreadEnd(Story story, List<Integer> nodes) {
    for (int node : nodes) {
      failSectorWith(story, node, "the last");
      story.start(node);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void besideTwoSoundCopiesItGoesOnWithoutItsEndAndTakesNoCopy(String store) {
    try (Story story = new Story(1, "settings.store", store)) {
      IntStream.range(0, 20).forEach(i -> story.client.append(i + "x".repeat(1000)));
      story.client.append("the last");
      List<String> saved = story.client.bodies();
      restartWithAnUnreadEnd(story, List.of(0));

      story.awaitEvent(logged(Level.ALARM, GIVES_UP));
      story.run(ofSeconds(2));
      story.awaitWhole(3);

      assertEquals(0, story.count(Seen.copyReceived()));
      List.of(1, 2).forEach(node -> story.stop(node, Machine::kill));
      assertEquals(saved, story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void alsoIfPrimariesHaveMovedAmongTheOthersMeanwhile(int streams) {
    try (Story story =
        new Story(
            1, "settings.store", "disk", "fleet.partitions", 48, "settings.streams", streams)) {
      IntStream.range(0, 20).forEach(i -> story.client.append(i + "x".repeat(1000)));
      story.client.append("the last");
      story.stop(0, Machine::kill);
      story.run(ofSeconds(5));
      story.stop(1, Machine::kill);
      story.start(1);
      story.run(ofSeconds(20));
      startWithAnUnreadEnd(story, List.of(0));

      story.awaitEvent(logged(Level.ALARM, GIVES_UP));
      story.awaitWhole(3);
      assertEquals(21, story.client.bodies().size());
    }
  }

  @Test
  void itKeepsItsEndWhileOnlyOneOtherHasThoseWrites() {
    try (Story story = new Story(1)) {
      IntStream.range(0, 20).forEach(i -> story.client.append(i + "x".repeat(1000)));
      story.client.append("the last");
      story.stop(1, Machine::kill);
      restartWithAnUnreadEnd(story, List.of(0));
      story.client.append("beside a log keeper");

      story.run(ofSeconds(30));

      assertEquals(0, story.count(logged(Level.ALARM, GIVES_UP)));
    }
  }

  @Test
  @ExpectedToFail(
      value = "it may start only beside two whole members",
      with = "still waiting",
      at = "isComplete")
  void itBecomesTheSecondCopyBesideThatOne() {
    try (Story story = new Story(1)) {
      IntStream.range(0, 20).forEach(i -> story.client.append(i + "x".repeat(1000)));
      story.client.append("the last");
      List.of(0, 1).forEach(node -> story.stop(node, Machine::kill));
      story.client.append("beside a log keeper");

      startWithAnUnreadEnd(story, List.of(0));

      story.await(() -> story.config().isComplete(0));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aNodeGivesNothingUpForAnEndThatItCannotRead(int failing) {
    try (Story story = new Story(1)) {
      story.client.append("the last");
      List<Integer> nodes = NODES.subList(0, failing);
      restartWithAnUnreadEnd(story, nodes);
      story.run(ofSeconds(60));
      NODES.forEach(node -> story.node(node).drive().heal());
      nodes.stream().filter(node -> !story.node(node).isRunning()).forEach(story::start);

      assertEquals(List.of("the last"), story.client.bodies());
      story.awaitWhole(3);
      assertEquals(0, story.count(logged(Level.ALARM, SharedLog.NEW_DISK_ALARM)));
    }
  }

  @Test
  void recoverFindsAnEndThatWasSetAsideOnceTheErrorHasPassed() {
    try (Story story = new Story(1)) {
      IntStream.range(0, 20).forEach(i -> story.client.append(i + "x".repeat(1000)));
      story.client.append("the last");
      List<String> saved = story.client.bodies();
      story.stop(0, Machine::kill);
      story.run(ofSeconds(3));
      Runnable mend =
          story.world.cut(List.of(story.node(0)), List.of(story.node(1), story.node(2)));
      startWithAnUnreadEnd(story, List.of(0));
      story.awaitEvent(logged(Level.ALARM, GIVES_UP));
      story.run(ofSeconds(2));
      story.node(0).drive().heal();

      story.leaveTheModel();
      List.of(1, 2).forEach(story::wipe);
      mend.run();
      List.of(1, 2).forEach(story::start);
      new StoryOperator(story).recover();
      assertEquals(saved, story.client.bodies());
    }
  }

  private static void failSectorWith(Story story, int node, String text) {
    Host host = story.cluster.node(node);
    host.mayHalt = true;
    story.harms.onHarm(story.cluster.machine(node), Monitor.Harm.DAMAGED);
    Drive drive = story.cluster.machine(node).drive();
    for (String name :
        drive.list().keySet().stream().filter(each -> each.contains("log-")).toList()) {
      int at = new String(drive.read(name), StandardCharsets.ISO_8859_1).indexOf(text);
      if (at >= 0) {
        drive.failSector(name, at);
      }
    }
  }

  /** Gives what was saved. The write in the bad sector is then in an older file. */
  private static List<String> writeAroundABadSector(Story story) {
    List<String> saved = writeAround(story);
    failSectorWith(story, story.primary(), "in the sector");
    return saved;
  }

  private static List<String> writeAround(Story story) {
    IntStream.range(0, 10).forEach(i -> story.client.append(i + "x".repeat(1000)));
    story.client.append("in the sector");
    IntStream.range(0, 40).forEach(i -> story.client.append(i + "y".repeat(4000)));
    return story.client.bodies();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aPrimaryThatMeetsOneWhileItFeedsAPeerRunsOn(int absent) {
    try (Story story = new Story(1)) {
      int primary = story.primary();
      List<Integer> away = story.backups().subList(0, absent);
      away.forEach(node -> story.stop(node, Machine::kill));
      List<String> saved = writeAroundABadSector(story);

      away.forEach(story::start);
      story.awaitEvent(logged(Level.ALARM, "cannot be read"));
      story.awaitWhole(3);
      assertEquals(1, story.cluster.nodes.get(primary).life());
      assertEquals(0, story.count(Seen.copyReceived()));
      story.wipe(primary);
      assertEquals(saved, story.client.bodies());
    }
  }

  @Test
  void aNewLogKeeperFetchesTheEarlierWritesOnceTheErrorHasPassed() {
    try (Story story = new Story(1)) {
      int last = story.primary();
      int older = story.backups().get(0);
      story.backups().forEach(node -> story.stop(node, Machine::kill));
      writeAroundABadSector(story);
      LogKeeperTest.wipe(story.cluster.node(story.logKeeper()));
      story.client.append("beside another");
      story.run(ofSeconds(20));

      story.node(last).drive().heal();
      story.run(ofSeconds(10));

      List<String> saved = story.client.bodies();
      story.wipe(last);
      story.start(older);
      assertEquals(saved, story.client.bodies());
    }
  }

  @Test
  void recoverKeepsWhatALogKeeperCanStillRead() {
    try (Story story = new Story(1)) {
      int last = story.primary();
      List<Integer> older = story.backups();
      older.forEach(node -> story.stop(node, Machine::kill));
      List<String> saved = writeAround(story);
      failSectorWith(story, story.logKeeper(), "in the sector");
      story.wipe(last);
      older.forEach(story::start);
      story.run(ofSeconds(30));

      new StoryOperator(story).recover();

      List<String> kept = story.client.bodies();
      assertTrue(!kept.isEmpty() && kept.size() <= saved.indexOf("in the sector"), kept::toString);
      assertEquals(saved.subList(0, kept.size()), kept);
    }
  }

  @Test
  void aLastNodeThatStartsWithOneFetchesItsEntriesFromTheLogKeeper() {
    try (Story story = new Story(1)) {
      int last = story.primary();
      story.backups().forEach(node -> story.stop(node, Machine::kill));
      List<String> saved = writeAroundABadSector(story);
      story.stop(last, Machine::kill);
      story.start(last);
      assertEquals(saved, story.client.bodies());
      assertTrue(
          story
              .world
              .coverage()
              .counts()
              .containsKey("unread entries are fetched from a follower"));
    }
  }
}
