package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.copyReceived;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Outcome;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to a partition's rows costs its stream a copy of that partition, and no more. */
class DamagedStreamsTest {
  private static final List<Integer> NODES = List.of(0, 1, 2);

  private static Story story() {
    return DamagedRowsTest.storyWithColdRows("fleet.partitions", 40, "settings.streams", 1);
  }

  /** Each node in turn is the only one whose rows are read. */
  private static void assertEveryReplicaIsSound(Story story) {
    for (int round = 0; round < 4; round++) {
      DamagedRowsTest.USERS.forEach(user -> DamagedRowsTest.assertServed(story, user));
      int primary = story.primary();
      story.stop(primary, Machine::powerLoss);
      story.client.append("on");
      story.start(primary);
      story.awaitWhole(3);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPrimaryHandsOverAndStaysAMemberWhileItCopies(boolean unreadable) {
    try (Story story = story()) {
      int first = story.primary();
      DamagedRowsTest.spoil(story, first, "u7", unreadable);

      DamagedRowsTest.assertServed(story, "u7");

      assertNotEquals(first, story.primary());
      long version = story.config().version();
      story.awaitEvent(copyReceived().on(story.node(first)));
      story.run(ofSeconds(1));
      assertTrue(story.config().isComplete(first));
      assertTrue(story.config().version() <= version + 1, "only the floor has been raised");
      assertEveryReplicaIsSound(story);
    }
  }

  @Test
  void membersThatAreEachDamagedInAnotherPartitionAllBecomeWhole() {
    try (Story story = story()) {
      NODES.forEach(node -> DamagedRowsTest.spoil(story, node, "u" + (7 + node), false));

      story.run(ofSeconds(200));

      NODES.forEach(node -> assertEquals(1, story.count(copyReceived().on(story.node(node)))));
      assertEveryReplicaIsSound(story);
    }
  }

  @Test
  void membersThatHaveEachLostOtherRowsOfOnePartitionAllBecomeWhole() {
    try (Story story =
        DamagedRowsTest.storyWithColdRows("fleet.partitions", 2, "settings.streams", 1)) {
      List<String> neighbours =
          DamagedRowsTest.USERS.stream()
              .filter(user -> Partitioning.partitionOf(user, 2) == 1)
              .toList();
      NODES.forEach(node -> DamagedRowsTest.spoil(story, node, neighbours.get(4 * node), false));

      story.run(ofMinutes(5));

      assertEquals(2, story.count(copyReceived()));
      assertEveryReplicaIsSound(story);
    }
  }

  @Test
  void aPrimaryThatHasLostARootBecomesWholeBesideADamagedPeer() {
    try (Story story = story()) {
      int first = story.primary();
      List<Integer> others = story.backups();
      DamagedRowsTest.spoilRootAbove(story, first, "u7");
      DamagedRowsTest.spoil(story, others.get(0), "u8", false);

      story.run(ofSeconds(200));

      assertEveryReplicaIsSound(story);
    }
  }

  @Test
  void requestIdsThatTheLastMemberHasLostStopOnlyTheirPartition() {
    // The first block of a file has the ids of its lowest partition.
    assertFewPartitionsStop(file -> IntStream.of(10));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idsThatEveryMemberHasLostKeepNoOtherPartitionFromBeingTrimmedOrCopied(boolean isOneLate) {
    try (Story story = story()) {
      story.run(ofSeconds(70));
      // These are only in the log, so every replica meets the damage as it starts.
      IntStream.range(0, 100)
          .mapToObj(number -> story.client.send("append", "busy" + number, "z"))
          .toList()
          .forEach(StoryClient.Pending::result);
      for (int node : NODES) {
        story.stop(node, Machine::kill);
        var drive = DamagedRowsTest.harmed(story, node);
        DamagedRowsTest.runsOn(drive).forEach(file -> drive.flipBit(file, 10));
        DamagedRowsTest.dropParity(drive);
      }
      NODES.stream().filter(node -> node != 2 || !isOneLate).forEach(story::start);
      IntStream.range(0, 100).forEach(number -> story.client.send("list", "busy" + number, 1));
      if (isOneLate) {
        story.await(() -> story.config().member(2) == null);
        story.start(2);
      }
      story.run(ofSeconds(70));

      Config sound =
          story.configs().max(Comparator.comparing(Config::partitionCount)).orElseThrow();
      assertTrue(sound.partitionCount() > 20 && sound.partitionCount() < 40, sound.name());
      List<String> users =
          IntStream.range(0, 400)
              .mapToObj(number -> "later" + number)
              .filter(user -> story.config(user).partition() == sound.partition())
              .toList();
      users.forEach(user -> story.client.send("append", user, "y".repeat(6000)).result());
      story.run(ofSeconds(25));
      // Over 2 MB have been written. The log from before the division stays, beside the limit.
      NODES.forEach(node -> assertTrue(DamagedRowsTest.logBytes(story, node) < 500_000));
      story.wipe(0);
      story.start(0);
      story.run(ofSeconds(5));
      story.await(() -> story.config(users.get(0)).isComplete(0));

      new StoryOperator(story)
          .ask(new OperatorMessage.Resume(-1, true), OperatorMessage.Progress.class);
      story.run(ofSeconds(11));
      for (int number = 0; number < 100; number++) {
        assertEquals(3L, story.client.send("append", "busy" + number, "resumed").result());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneBadRootStopsNone(boolean isTheFirst) {
    try (Story story = story()) {
      List<Integer> others = story.backups();
      restartTheLastMemberDamaged(
          story, file -> IntStream.of(file.length - 10 - (isTheFirst ? lastRootLength(file) : 0)));

      for (int number = 0; number < 100; number++) {
        assertEquals(2L, story.client.send("append", "busy" + number, "on").result());
      }
      others.forEach(story::start);
      story.awaitWhole(3);
      assertEveryReplicaIsSound(story);
    }
  }

  /** A file ends with a root, the same again, and a checksum. */
  private static int lastRootLength(byte[] file) {
    int end = file.length - Integer.BYTES;
    return IntStream.rangeClosed(10, end / 2)
        .filter(n -> Arrays.equals(file, end - 2 * n, end - n, file, end - n, end))
        .findFirst()
        .orElse(0);
  }

  @Test
  @ExpectedToFail(value = "a shard shares each run's two roots", with = "were refused")
  void soDoesTheEndOfAFile() {
    assertFewPartitionsStop(
        file -> IntStream.of(file.length - 10, file.length - 10 - lastRootLength(file)));
  }

  @Test
  @ExpectedToFail(
      value = "a stream in which a partition has stopped gives no copy",
      with = "still waiting",
      at = "await")
  void theOtherPartitionsGetCopiesThoughOneHasLostItsIdsOnTheLastMember() {
    try (Story story = story()) {
      List<Integer> others = story.backups();
      restartTheLastMemberDamaged(story, file -> IntStream.of(10));
      others.forEach(story::start);
      story.run(ofSeconds(30));
      story.await(() -> story.configs().filter(each -> each.completeMembers() == 3).count() > 20);
    }
  }

  private static void restartTheLastMemberDamaged(Story story, Function<byte[], IntStream> places) {
    int last = story.primary();
    story.backups().forEach(story::wipe);
    story.client.append("alone");
    story.run(ofSeconds(70));
    story.stop(last, Machine::kill);
    var drive = DamagedRowsTest.harmed(story, last);
    DamagedRowsTest.runsOn(drive)
        .forEach(file -> places.apply(drive.read(file)).forEach(at -> drive.flipBit(file, at)));
    DamagedRowsTest.dropParity(drive);
    story.start(last);
    // A partition reads its request ids at its first call, which waits until it is given up.
    IntStream.range(0, 100).forEach(number -> story.client.send("list", "busy" + number, 1));
    story.run(ofSeconds(70));
  }

  private static void assertFewPartitionsStop(Function<byte[], IntStream> places) {
    try (Story story = story()) {
      restartTheLastMemberDamaged(story, places);

      int refused = 0;
      for (int number = 0; number < 100; number++) {
        StoryClient.Pending call = story.client.send("append", "busy" + number, "on");
        if (call.await() == Outcome.REFUSED) {
          refused++;
        } else {
          assertEquals(2L, call.result());
        }
      }
      assertTrue(refused > 0 && refused < 50, refused + " were refused");
      Status status = new StoryOperator(story).status();
      assertTrue(status.unavailable() > 0 && status.unavailable() <= refused, status.toString());
      assertEquals(40, status.serving() + status.unavailable());

      new StoryOperator(story)
          .ask(new OperatorMessage.Resume(0, true), OperatorMessage.Progress.class);
      story.run(ofSeconds(11));
      IntStream.range(0, 100)
          .forEach(number -> story.client.send("append", "busy" + number, "resumed").result());
      assertEquals(40, new StoryOperator(story).status().serving());
    }
  }

  /** The worker has a tiny queue there, which the entries of a damaged partition fill. */
  @Test
  void entriesThatWaitForDamagedRowsKeepNoOthersOut() {
    long seed = 202_701_360_663L;
    Simulation simulation = new Simulation(Drawn.by(seed), Subject.inbox(), seed);
    assertEquals(List.of(), simulation.run().report().violations());
  }

  @Test
  void aNewDiskGetsTheOtherPartitionsThoughItsCopyIsTheFirstToMeetTheDamage() {
    try (Story story = story()) {
      // Each is met by a copy of its own, which must not keep its place once its stream has ended.
      for (String user : List.of("u7", "u8", "u9")) {
        List.of(1, 2).forEach(node -> DamagedRowsTest.spoil(story, node, user, false));
      }
      story.wipe(0);
      story.start(0);
      story.run(ofSeconds(30));

      story.await(() -> story.configs().filter(each -> each.isComplete(0)).count() == 40);
      story.stop(1, Machine::powerLoss);
      story.stop(2, Machine::kill);
      story.start(1);
      DamagedRowsTest.USERS.stream()
          .filter(user -> !List.of("u7", "u8", "u9").contains(user))
          .forEach(user -> DamagedRowsTest.assertServed(story, user));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false"})
  void theOtherPartitionsGetCopiesThoughOneIsDamagedOnTheLastMember(
      int regroup, boolean unreadable) {
    try (Story story =
        DamagedRowsTest.storyWithColdRows(
            "fleet.partitions", 40, "settings.streams", 1, "settings.regroup", regroup)) {
      DamagedRowsTest.spoil(story, 2, "u7", unreadable);
      List.of(0, 1).forEach(story::wipe);
      List.of(0, 1).forEach(story::start);
      story.run(ofSeconds(30));
      story.await(() -> story.configs().allMatch(each -> each.completeMembers() == 3));

      story.wipe(2);
      DamagedRowsTest.assertOnlyLost(story, "u7", unreadable);
    }
  }

  /** The peer is too old for the lowest of them, which is asked for first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPeerGivesEveryPartitionThatItCanBeforeItTakesADamagedCopy(boolean areRead) {
    try (Story story = story()) {
      List<String> cold = List.of("u7", "u8");
      int last = story.primary();
      List<Integer> others = story.backups();
      String late = loseLateRowsOnTheLastMember(story, others);
      cold.forEach(user -> DamagedRowsTest.spoil(story, last, user, false));
      story.start(last);
      story.client.send("list", late, 200);
      cold.stream().filter(any -> areRead).forEach(user -> story.client.send("list", user, 5));
      story.run(ofSeconds(40));

      story.start(others.get(0));
      story.run(ofSeconds(60));
      story.start(others.get(1));

      story.awaitWhole(3);
      cold.forEach(user -> DamagedRowsTest.assertServed(story, user));
    }
  }

  @Test
  @ExpectedToFail(
      value = "the former waits for a second whole member, and that for the former",
      with = "still waiting",
      at = "awaitWhole")
  void aFormerThatIsTooOldTakesADamagedCopyBesideAStandInToo() {
    try (Story story = story()) {
      int last = story.primary();
      List<Integer> others = story.backups();
      String late = loseLateRowsOnTheLastMember(story, others);
      List.of(last, others.get(1)).forEach(story::start);
      story.client.send("list", late, 200);
      story.client.append("beside a stand-in");
      story.run(ofSeconds(20));

      story.start(others.get(0));
      story.run(ofSeconds(40));

      story.awaitWhole(3);
    }
  }

  /** The first of the others misses them, and the second loses its disk. All end up stopped. */
  private static String loseLateRowsOnTheLastMember(Story story, List<Integer> others) {
    String late =
        IntStream.range(0, 1000)
            .mapToObj(number -> "late" + number)
            .filter(user -> Partitioning.partitionOf(user, 40) == 0)
            .findFirst()
            .orElseThrow();
    int last = story.primary();
    story.stop(others.get(0), Machine::kill);
    story.client.send("append", late, "for " + late + "x".repeat(5000)).result();
    IntStream.range(0, 100)
        .forEach(unused -> story.client.send("append", late, "z".repeat(2000)).result());
    story.run(ofSeconds(70));
    story.wipe(others.get(1));
    story.stop(last, Machine::kill);
    DamagedRowsTest.spoil(story, last, late, false);
    return late;
  }

  /** The peer is too far behind for the log, and the partition has changed since it left. */
  @Test
  void lostRowsComeBackFromAPeerThatWaitsForACopy() {
    try (Story story = story()) {
      int last = story.primary();
      List<Integer> others = story.backups();
      story.stop(others.get(0), Machine::kill);
      story.client.send("append", "u7", "later").result();
      IntStream.range(0, 600).forEach(unused -> story.client.send("append", "few", "z").result());
      story.run(ofSeconds(70));
      story.wipe(others.get(1));
      story.stop(last, Machine::kill);
      DamagedRowsTest.spoil(story, last, "u7", false);

      NODES.forEach(story::start);
      story.run(ofSeconds(30));

      story.awaitWhole(3);
      assertEquals(1, story.count(Seen.logged(Level.WARN, "damaged rows back")));
      assertEquals(3L, story.client.send("append", "u7", "last").result());
      story.run(ofSeconds(70));
      assertEveryReplicaIsSound(story);
    }
  }

  @Test
  void aMemberThatLacksItsFilesIsRepaired() {
    try (Story story = story()) {
      int backup = story.backups().get(0);
      var drive = DamagedRowsTest.harmed(story, backup);
      story.stop(backup, Machine::kill);
      DamagedRowsTest.runsOn(drive).forEach(drive::delete);

      story.start(backup);

      story.awaitEvent(copyReceived().on(story.node(backup)));
      story.awaitWhole(3);
      assertEveryReplicaIsSound(story);
    }
  }
}
