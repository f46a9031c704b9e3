package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.copyReceived;
import static dev.understudy.simulation.Seen.logged;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Environment.Level;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.simulation.audit.LostRows;
import dev.understudy.simulation.audit.StateReader;
import dev.understudy.state.copy.Copies;
import dev.understudy.state.copy.CopySettings;
import dev.understudy.state.runs.StoreFiles;
import dev.understudy.state.runs.file.RunFile;
import dev.understudy.state.runs.shipping.FileImport;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to the disk store is found early and told at once, and costs only the damaged rows. */
class DamagedRowsTest {
  private static final List<Integer> NODES = List.of(0, 1, 2);
  static final List<String> USERS =
      IntStream.range(0, 30).mapToObj(number -> "u" + number).toList();
  private static final String HIT = "u7";
  private static final Seen ALARM = logged(Level.ALARM, "needs a full copy");

  /** Each user's message is in the stores' files, and in no log or cache. */
  private static Story storyWithColdRows() {
    return storyWithColdRows("settings.min_copies", 1);
  }

  static Story storyWithColdRows(Object... keysAndValues) {
    return storyWithColdRowsAt(Environment.BUILD_LEVEL, keysAndValues);
  }

  private static Story storyWithColdRowsAt(int level, Object... keysAndValues) {
    Object[] all =
        Stream.concat(Stream.of("settings.log_bytes", "64KB"), Stream.of(keysAndValues)).toArray();
    Story story = new Story(Story.smallLog("disk", "2KB", all), 1, level);
    USERS.forEach(user -> story.client.send("append", user, bodyOf(user)).result());
    appendMany(story, 100);
    story.run(ofSeconds(70));
    NODES.forEach(node -> story.stop(node, Machine::kill));
    NODES.forEach(story::start);
    story.client.append("warm");
    story.run(ofSeconds(5));
    story.awaitWhole(3);
    return story;
  }

  private static void appendMany(Story story, int count) {
    IntStream.range(0, count)
        .forEach(number -> story.client.send("append", "busy" + number, "y".repeat(2000)).result());
  }

  private static String bodyOf(String user) {
    return "for " + user + "x".repeat(5000);
  }

  static List<String> runsOn(Drive drive) {
    return drive.list().keySet().stream().filter(StoreFiles::isOfRuns).toList();
  }

  static Drive harmed(Story story, int node) {
    story.cluster.nodes.get(node).mayHalt = true;
    story.harms.onHarm(story.node(node), Monitor.Harm.DAMAGED);
    return story.node(node).drive();
  }

  /** The files are then as an earlier release wrote them, and the node cannot mend them. */
  static void spoil(Story story, int node, String user, boolean unreadable) {
    spoilSector(story, node, user, unreadable);
    dropParity(story.node(node).drive());
  }

  static void dropParity(Drive drive) {
    drive.list().keySet().stream()
        .filter(name -> name.startsWith("store-parity"))
        .forEach(drive::delete);
  }

  private static void spoilSector(Story story, int node, String user, boolean unreadable) {
    Drive drive = harmed(story, node);
    ObjIntConsumer<String> fault = unreadable ? drive::failSector : drive::flipBit;
    for (String file : runsOn(drive)) {
      int at = new String(drive.read(file), StandardCharsets.ISO_8859_1).indexOf(bodyOf(user));
      if (at >= 0) {
        fault.accept(file, at + 2500);
      }
    }
  }

  static void assertServed(Story story, String user) {
    assertTrue(story.client.send("list", user, 5).result().toString().contains(bodyOf(user)));
  }

  @Test
  void anIdleReplicaThatLacksAFileIsRepairedAtOnce() {
    try (Story story = storyWithColdRows()) {
      int backup = story.backups().get(0);
      Drive drive = harmed(story, backup);
      story.run(ofSeconds(70));
      story.stop(backup, Machine::kill);
      runsOn(drive).forEach(drive::delete);

      story.start(backup);

      story.awaitEvent(copyReceived().on(story.node(backup)));
      story.awaitWhole(3);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageToRowsThatNobodyReadsIsFoundAndRepaired(boolean unreadable) {
    try (Story story = storyWithColdRows()) {
      int backup = story.backups().get(0);
      spoil(story, backup, HIT, unreadable);

      story.run(ofSeconds(150));

      assertEquals(1, story.count(ALARM));
      story.awaitWhole(3);
      NODES.stream()
          .filter(node -> node != backup)
          .forEach(node -> story.stop(node, Machine::kill));
      assertServed(story, HIT);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastCopyServesItsOtherRowsAndPassesItsWritesOn(boolean unreadable) {
    try (Story story = storyWithColdRows()) {
      int last = story.primary();
      List<Integer> others = story.backups();
      others.forEach(node -> story.stop(node, Machine::kill));
      story.client.append("alone");
      spoil(story, last, HIT, unreadable);

      StoryClient.Pending read = story.client.send("list", HIT, 5);
      String refusal = assertThrows(RuntimeException.class, read::result).toString();
      assertTrue(refusal.contains("no running replica can read"), refusal);
      assertTrue(LostRows.areDue(story.cluster, story.config()));
      USERS.stream().filter(user -> !user.equals(HIT)).forEach(user -> assertServed(story, user));
      story.client.append("damaged");

      others.forEach(story::start);
      story.awaitEvent(copyReceived().on(story.node(last)));
      story.awaitWhole(3);
      assertServed(story, HIT);
      assertEquals(List.of("warm", "alone", "damaged"), story.client.bodies());
      assertFalse(LostRows.areDue(story.cluster, story.config()));
    }
  }

  @Test
  void noCallIsDroppedOnceASoundMemberIsBack() {
    try (Story story = storyWithColdRows("settings.min_copies", 2)) {
      List<Integer> others = story.backups();
      spoil(story, story.primary(), HIT, false);
      others.forEach(node -> story.stop(node, Machine::kill));
      story.run(ofSeconds(150));
      assertEquals(1, story.count(ALARM));

      others.forEach(story::start);
      story.awaitEvent(Seen.sent(PeerMessage.Opened.class, opened -> true));
      assertServed(story, HIT);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "heap"})
  void filesThatStayUnreadableStopNoNode(String kind) {
    try (Story story = Story.withSmallLog(1, "disk", "2KB", "settings.inbox_state", kind)) {
      story.client.append("first");
      story.run(ofSeconds(70));
      NODES.forEach(node -> story.stop(node, Machine::kill));
      NODES.forEach(node -> harmed(story, node).failReads(StoreFiles::isOfRuns));
      NODES.forEach(node -> dropParity(story.node(node).drive()));
      NODES.forEach(story::start);
      for (int tenth = 0; tenth < 2000; tenth++) {
        story.run(Duration.ofMillis(100));
        NODES.forEach(node -> assertEquals(null, story.node(node).haltReason()));
      }
      String warnings = new StoryOperator(story).status().warnings().toString();
      assertTrue(warnings.contains("no replica can go on"), warnings);

      NODES.forEach(node -> story.node(node).drive().heal());
      story.run(Story.LIMIT);
      assertEquals(2L, story.client.append("second"));
    }
  }

  @Test
  void aLastCopyThatHasLostItsIdsKeepsItsRowsUntilItIsResumed() {
    try (Story story = Story.withSmallLog(1, "disk", "2KB")) {
      int last = story.primary();
      List<Integer> others = story.backups();
      others.forEach(story::wipe);
      story.client.append("alone");
      story.run(ofSeconds(70));
      story.stop(last, Machine::kill);
      Drive drive = harmed(story, last);
      runsOn(drive).forEach(file -> drive.flipBit(file, drive.read(file).length - 10));
      dropParity(drive);
      story.start(last);
      story.run(ofSeconds(70));
      StatusOfWaitsTest.assertSays(story, "is out of service");

      new StoryOperator(story)
          .ask(new OperatorMessage.Resume(0, true), OperatorMessage.Progress.class);
      story.run(ofSeconds(11));
      story.client.append("resumed");
      others.forEach(story::start);
      story.awaitWhole(3);
      assertEquals(List.of("alone", "resumed"), story.client.bodies());
    }
  }

  @Test
  void aNodeThatCannotReadItsStoreIsNotGivenTheLeadAgain() {
    try (Story story = Story.withSmallLog(1, "disk", "2KB", "fleet.partitions", 3)) {
      USERS.forEach(user -> story.client.send("append", user, bodyOf(user)).result());
      appendMany(story, 100);
      story.run(ofSeconds(70));
      NODES.forEach(node -> story.stop(node, Machine::kill));
      NODES.forEach(story::start);
      appendMany(story, 20);
      story.run(ofSeconds(60));
      harmed(story, story.primary()).failReads(StoreFiles::isOfRuns);
      long before = sumOfTerms(story);

      for (int round = 0; round < 40; round++) {
        USERS.forEach(user -> assertServed(story, user));
        story.run(ofSeconds(1));
      }

      long handovers = sumOfTerms(story) - before;
      assertTrue(handovers > 0 && handovers < 20, handovers + " handovers");
    }
  }

  private static long sumOfTerms(Story story) {
    return USERS.stream().map(story::config).distinct().mapToLong(each -> each.term()).sum();
  }

  private static Story storyWithNoSoundCopy(boolean hasParity) {
    Story story = storyWithColdRows();
    spoilSector(story, 1, HIT, false);
    spoilSector(story, 2, "u20", false);
    if (!hasParity) {
      NODES.forEach(node -> dropParity(story.node(node).drive()));
    }
    story.wipe(0);
    story.start(0);
    story.run(ofSeconds(30));
    return story;
  }

  @Test
  void twoCopiesThatAreDamagedInDifferentRowsMakeAWholeOne() {
    try (Story story = storyWithNoSoundCopy(true)) {
      story.awaitWhole(3);
      USERS.forEach(user -> assertServed(story, user));
    }
  }

  /** They start together, and so check their files together, each before it hears of the other. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoCopiesThatMeetTheirDamageAtOnceDoNotGiveEachOtherUp(int dead) {
    try (Story story = storyWithColdRows("fleet.latency", "40ms")) {
      story.stop(dead, Machine::kill);
      story.client.append("on two");
      List<Integer> left = NODES.stream().filter(node -> node != dead).toList();
      left.forEach(node -> story.stop(node, Machine::kill));
      left.forEach(node -> spoilSector(story, node, HIT, false));
      left.forEach(story::start);

      story.run(ofSeconds(125));

      assertEquals(2, story.count(ALARM));
      story.client.append("mended");
      USERS.forEach(user -> assertServed(story, user));
    }
  }

  @Test
  void soDoTwoWhoseParityIsOfNoHelp() {
    try (Story story = storyWithNoSoundCopy(false)) {
      story.awaitWhole(3);
      USERS.forEach(user -> assertServed(story, user));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOtherRowsGetASecondCopyThoughSomeAreOnNoReplica(boolean unreadable) {
    try (Story story = storyWithColdRows()) {
      spoil(story, 1, HIT, unreadable);
      spoil(story, 2, HIT, unreadable);
      // In the end every replica is a copy, and the last one that of copies.
      for (int node : NODES) {
        story.wipe(node);
        story.start(node);
        story.run(ofSeconds(30));
        story.awaitWhole(3);
      }
      assertOnlyLost(story, HIT, unreadable);
    }
  }

  /** A backup fetches a partition's rows as this does. */
  @Test
  @ExpectedToFail(value = "rows go all or none", with = "still waiting", at = "await")
  void theOtherRowsCanBeBackedUp() {
    try (Story story = storyWithColdRows()) {
      NODES.forEach(node -> spoil(story, node, HIT, false));
      story.run(ofSeconds(150));
      Environment env = story.world.add("backup").start();
      AtomicBoolean isRead = new AtomicBoolean();
      Copies copies =
          new Copies(
              env,
              new Switchboard(env, 0, Member.NOBODY),
              new StateReader((state, partition) -> {}),
              CopySettings.DEFAULTS,
              0,
              Observer.NONE);
      List<Address> primary = List.of(story.node(story.primary()).address());
      env.schedule(0, () -> copies.receive(0, 1, () -> primary, true, () -> isRead.set(true)));
      story.await(isRead::get);
    }
  }

  /** No call is answered as if its key had no rows. */
  static void assertOnlyLost(Story story, String lost, boolean isASector) {
    story.run(ofSeconds(15));
    List<String> refused = new ArrayList<>();
    for (String user : USERS) {
      StoryClient.Pending read = story.client.send("list", user, 5);
      try {
        assertTrue(read.result().toString().contains(bodyOf(user)), user);
      } catch (RuntimeException refusal) {
        assertTrue(refusal.toString().contains("no running replica can read"), refusal::toString);
        refused.add(user);
      }
    }
    // A sector may reach into the next block.
    assertTrue(refused.contains(lost) && refused.size() <= (isASector ? 2 : 1), refused::toString);
  }

  @Test
  void suchACopyKnowsWhatItLacksAfterARestartAndIsMendedByAFormerThatReturns() {
    try (Story story = storyWithColdRows()) {
      int last = story.primary();
      int former = story.backups().get(0);
      int standIn = story.backups().get(1);
      assertEquals(200, writeBesideAStandInWithoutTheState(story), "no write has waited");

      long told = story.count(ALARM.on(story.node(standIn)));
      story.stop(standIn, Machine::kill);
      story.start(standIn);
      story.run(ofSeconds(5));
      assertTrue(story.count(ALARM.on(story.node(standIn))) > told, "before any read of the rows");

      story.start(former);
      story.run(ofSeconds(150));
      story.awaitWhole(3);
      List.of(last, former).forEach(node -> story.stop(node, Machine::kill));
      USERS.forEach(user -> assertServed(story, user));
    }
  }

  /** The former is too old to give the rows, but the log that is kept for it has them. */
  @Test
  void suchACopyDoesNotCountWhileAFormerMayStillCatchUp() {
    try (Story story = storyWithColdRows()) {
      int last = story.primary();
      int former = story.backups().get(0);
      int emptied = story.backups().get(1);
      story.stop(former, Machine::kill);
      story.wipe(emptied);
      story.client.send("append", "late", bodyOf("late")).result();
      appendMany(story, 100);
      story.run(ofSeconds(70));
      spoil(story, last, "late", false);
      story.start(emptied);
      story.run(ofSeconds(60));
      assertEquals(1, story.count(logged(Level.ALARM, FileImport.BAD_PLACES_ALARM)));

      Runnable mend = story.world.cut(List.of(story.node(former)), List.of(story.node(last)));
      story.start(former);
      story.run(ofSeconds(5));
      assertFalse(story.config().isComplete(emptied), story.config()::toString);
      mend.run();
      story.run(ofSeconds(90));

      assertServed(story, "late");
    }
  }

  @Test
  void aStateThatIsTooOldToMendTakesSuchACopyAndKeepsItsOwnFiles() {
    try (Story story = storyWithColdRows()) {
      int former = story.backups().get(0);
      story.stop(former, Machine::kill);
      story.client.send("append", "late", bodyOf("late")).result();
      appendMany(story, 100);
      story.run(ofSeconds(70));
      NODES.stream()
          .filter(node -> node != former)
          .forEach(node -> spoil(story, node, "late", false));

      story.start(former);
      story.run(ofSeconds(60));

      story.awaitWhole(3);
      assertTrue(
          story.node(former).drive().list().keySet().stream()
              .anyMatch(name -> name.startsWith("damaged-store-runs")));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "0, false"})
  void recoverSaysThatItsCopyLacksRows(int streams, boolean isDamaged) {
    try (Story story = storyWithColdRows("settings.streams", streams)) {
      int former = story.backups().get(0);
      story.stop(former, Machine::kill);
      story.client.append("missed");
      story.run(ofSeconds(5));
      NODES.stream()
          .filter(node -> node != former)
          .forEach(node -> story.stop(node, Machine::powerLoss));
      if (isDamaged) {
        spoil(story, former, HIT, false);
      }
      story.start(former);
      story.run(ofSeconds(150));

      OperatorMessage.Recovery offer =
          new StoryOperator(story)
              .ask(new OperatorMessage.Recover(0, 0), OperatorMessage.Recovery.class);

      assertEquals(former, offer.source());
      assertEquals(isDamaged, offer.loss().contains("cannot be read"), offer.loss());
    }
  }

  @Test
  void requestIdsThatANewerRunHasReplacedBarNoCopy() {
    try (Story story = Story.withSmallLog(1, "disk", "2KB", "settings.log_bytes", "64KB")) {
      IntStream.range(0, 30)
          .forEach(
              number -> story.client.send("append", "big" + number, "b".repeat(60_000)).result());
      story.run(ofSeconds(70));
      story.client.append("later");
      story.run(ofSeconds(70));
      int last = story.primary();
      List<Integer> others = story.backups();
      Drive drive = harmed(story, last);
      runsOn(drive).stream()
          .sorted(Comparator.comparingLong(RunFile::numberOf).reversed())
          .skip(1)
          .forEach(older -> drive.flipBit(older, drive.read(older).length - 1));

      others.forEach(story::wipe);
      others.forEach(story::start);
      story.run(ofSeconds(10));

      story.awaitWhole(3);
      assertEquals(0, story.count(ALARM));
    }
  }

  @Test
  void thoseThatWaitForSuchACopyKeepTheirLogsToTheLimitAndTakeALaterOne() {
    try (Story story = storyWithColdRows()) {
      spoil(story, 1, HIT, true);
      spoil(story, 2, HIT, true);
      story.wipe(0);
      story.start(0);
      story.run(ofSeconds(60));
      for (int round = 0; round < 100; round++) {
        appendMany(story, 5);
        story.run(ofSeconds(1));
      }
      NODES.forEach(node -> assertLogIsShort(story, node));

      NODES.forEach(node -> story.node(node).drive().heal());
      story.run(Story.LIMIT);
      story.awaitWhole(3);
      List.of(1, 2).forEach(node -> story.stop(node, Machine::kill));
      assertServed(story, HIT);
      assertEquals(102L, story.client.send("append", "busy0", "last").result());
    }
  }

  @Test
  void aStandInThatWaitsForSuchACopyKeepsEveryWriteThatItAcknowledged() {
    try (Story story = storyWithColdRows()) {
      int last = story.primary();
      int former = story.backups().get(0);
      int saved = writeBesideAStandInWithoutTheState(story);

      story.stop(last, Machine::kill);
      story.start(former);
      assertTrue(story.client.append("last") > saved + 1);
    }
  }

  @Test
  void itsLogStaysWithinTheLimitAndWritesResumeOnceItHasItsCopy() {
    // From the next level on it gets a copy at once.
    try (Story story = storyWithColdRowsAt(Levels.THIRD)) {
      int standIn = story.backups().get(1);
      int saved = writeBesideAStandInWithoutTheState(story);
      assertLogIsShort(story, standIn);
      assertEquals(1, story.count(logged(Level.WARN, "takes no writes")));
      assertServed(story, "u20");

      story.node(story.primary()).drive().heal();
      story.run(Story.LIMIT);
      assertTrue(story.client.append("last") > saved + 1);
    }
  }

  /** Goes on until a write waits, or far beyond the log's limit. Returns how many were saved. */
  private static int writeBesideAStandInWithoutTheState(Story story) {
    List<Integer> backups = story.backups();
    story.stop(backups.get(0), Machine::kill);
    story.wipe(backups.get(1));
    spoil(story, story.primary(), HIT, true);
    story.start(backups.get(1));
    story.standIn();
    story.run(ofSeconds(60));
    int saved = 0;
    for (; saved < 200; saved++) {
      StoryClient.Pending write = story.client.sendAppend("y".repeat(2000));
      story.run(ofSeconds(1));
      if (write.outcome == null) {
        break;
      }
      write.result();
    }
    assertTrue(saved > 0);
    return saved;
  }

  static long logBytes(Story story, int node) {
    return story.node(node).drive().list().entrySet().stream()
        .filter(file -> file.getKey().startsWith("log-"))
        .mapToLong(file -> file.getValue())
        .sum();
  }

  private static void assertLogIsShort(Story story, int node) {
    long logBytes = logBytes(story, node);
    assertTrue(logBytes < 300_000, logBytes + " bytes of log on node " + node);
  }

  /** One key's rows fill many blocks. The peer is behind, and the primary has restarted since. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andTwoThatAreDamagedInTheRowsOfOneKey(boolean unreadable) {
    try (Story story = Story.withSmallLog(1, "disk", "2KB", "settings.log_bytes", "64KB")) {
      List<String> bodies = new ArrayList<>(USERS.stream().map(DamagedRowsTest::bodyOf).toList());
      bodies.forEach(story.client::append);
      story.run(ofSeconds(70));
      story.wipe(0);
      story.stop(2, Machine::kill);
      spoil(story, 1, HIT, unreadable);
      spoil(story, 2, "u20", unreadable);
      bodies.add("later");
      story.client.append("later");
      appendMany(story, 100);
      story.run(ofSeconds(70));
      story.stop(1, Machine::kill);
      NODES.forEach(story::start);
      story.run(ofSeconds(30));

      story.awaitWhole(3);
      assertEquals(1, story.count(logged(Level.WARN, "damaged rows back")));
      assertEquals(bodies, story.client.bodies());
    }
  }

  /** The peer is too far behind for the log, and must not bring an older value back. */
  @Test
  void aLostRootIsMadeGoodByAPeerThatWaitsForACopy() {
    try (Story story = storyWithColdRows()) {
      int last = story.primary();
      List<Integer> others = story.backups();
      story.stop(others.get(0), Machine::kill);
      story.client.send("append", HIT, "later").result();
      IntStream.range(0, 600).forEach(unused -> story.client.send("append", "few", "z").result());
      story.run(ofSeconds(70));
      story.wipe(others.get(1));
      story.stop(last, Machine::kill);
      spoilRootAbove(story, last, HIT);

      NODES.forEach(story::start);
      story.run(ofSeconds(30));

      story.awaitWhole(3);
      assertEquals(1, story.count(logged(Level.WARN, "damaged rows back")));
      USERS.forEach(user -> assertServed(story, user));
      assertEquals(3L, story.client.send("append", HIT, "last").result());
    }
  }

  /** Every sector from that user's message to the end of its file goes bad. */
  static void spoilRootAbove(Story story, int node, String user) {
    Drive drive = harmed(story, node);
    for (String file : runsOn(drive)) {
      byte[] bytes = drive.read(file);
      int at = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(bodyOf(user));
      for (; at >= 0 && at < bytes.length; at += 16) {
        drive.flipBit(file, at);
      }
    }
  }

  /** A file ends with a run's root and its request ids, which every call needs. */
  @ParameterizedTest
  @CsvSource({
    "store, end, false",
    "store, end, true",
    "store, row, false",
    "store, row, true",
    "heap, row, false",
    "heap, row, true"
  })
  void oneBadSectorCostsALastCopyNothing(String kind, String where, boolean unreadable) {
    try (Story story = Story.withSmallLog(1, "disk", "2KB", "settings.inbox_state", kind)) {
      List<String> users = USERS.subList(5, 10);
      users.forEach(user -> story.client.send("append", user, bodyOf(user)).result());
      int last = story.primary();
      List<Integer> others = story.backups();
      others.forEach(story::wipe);
      story.client.append("alone");
      story.run(ofSeconds(70));
      story.stop(last, Machine::kill);
      Drive drive = harmed(story, last);
      if (where.equals("row")) {
        spoilSector(story, last, HIT, unreadable);
      } else {
        ObjIntConsumer<String> fault = unreadable ? drive::failSector : drive::flipBit;
        runsOn(drive).forEach(file -> fault.accept(file, drive.read(file).length - 10));
      }
      story.start(last);
      users.forEach(user -> assertServed(story, user));
      story.client.append("mended");
      others.forEach(story::start);
      story.awaitWhole(3);
      assertTrue(story.count(logged(Level.WARN, "restored from its parity")) > 0);
      assertEquals(List.of("alone", "mended"), story.client.bodies());
    }
  }

  @Test
  void aCopyThatMeetsABadBlockInEachSourceLeavesThePartitionServing() {
    try (Story story = storyWithNoSoundCopy(false)) {

      assertEquals(2, story.count(ALARM));
      USERS.subList(8, 20).forEach(user -> assertServed(story, user));
      story.client.append("later");
    }
  }

  @Test
  void aSectorThatOnlyMergesMeetHoldsUpNoWrite() {
    try (Story story = storyWithColdRows()) {
      int backup = story.backups().get(0);
      spoil(story, backup, HIT, true);

      for (int round = 0; round < 30; round++) {
        appendMany(story, 20);
        story.run(ofSeconds(1));
      }

      assertEquals(1, story.count(copyReceived().on(story.node(backup))));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 200})
  void anErrorThatAllReplicasShareCostsNothingOnceItHasPassed(int seconds) {
    try (Story story = storyWithColdRows()) {
      NODES.forEach(node -> spoil(story, node, HIT, true));
      story.client.send("list", HIT, 5);
      story.run(ofSeconds(seconds));

      NODES.forEach(node -> story.node(node).drive().heal());
      story.run(Story.LIMIT);

      assertServed(story, HIT);
      story.awaitWhole(3);
    }
  }

  @ParameterizedTest
  @CsvSource({"store, 3", "store, 30", "heap, 3", "heap, 30"})
  void readsThatFailAtAPartitionsFirstUseStopNoNode(String kind, int seconds) {
    try (Story story = Story.withSmallLog(1, "disk", "2KB", "settings.inbox_state", kind)) {
      story.client.append("first");
      story.run(ofSeconds(70));
      NODES.forEach(node -> story.stop(node, Machine::kill));
      NODES.forEach(node -> harmed(story, node).failReads(StoreFiles::isOfRuns));
      NODES.forEach(story::start);
      StoryClient.Pending write = story.client.sendAppend("second");
      story.run(ofSeconds(seconds));

      NODES.forEach(node -> story.node(node).drive().heal());

      assertEquals(2L, write.result());
      story.run(Story.LIMIT);
      story.awaitWhole(3);
      assertEquals(List.of("first", "second"), story.client.bodies());
    }
  }

  @Test
  void norDoThoseOfAHeapServicesRows() {
    try (Story story = Story.withSmallLog(1, "disk", "2KB", "settings.inbox_state", "heap")) {
      story.client.send("append", HIT, bodyOf(HIT)).result();
      story.run(ofSeconds(70));
      NODES.forEach(node -> story.stop(node, Machine::kill));
      NODES.forEach(node -> spoil(story, node, HIT, true));
      NODES.forEach(story::start);
      StoryClient.Pending write = story.client.send("append", HIT, "second");
      story.run(ofSeconds(4));

      NODES.forEach(node -> story.node(node).drive().heal());

      assertEquals(2L, write.result());
    }
  }

  @Test
  void backupsWhoseErrorsHavePassedCanTakeOverAtOnce() {
    try (Story story = storyWithColdRows()) {
      NODES.forEach(node -> spoil(story, node, HIT, true));
      story.run(ofSeconds(150));
      assertEquals(3, story.count(ALARM));

      NODES.forEach(node -> story.node(node).drive().heal());
      story.stop(story.primary(), Machine::kill);

      assertServed(story, HIT);
    }
  }
}
