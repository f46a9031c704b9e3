package dev.understudy.simulation.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Outcome;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor;
import dev.understudy.emulator.World;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Config.Solo;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Openings;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.archive.LogTail;
import dev.understudy.workload.history.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each checker is told a short story that is fine, and then one step that is not. */
class CheckersTest {
  private final World world = new World(1);
  private final Machine machine = world.add("all");
  private final Verdicts verdicts = new Verdicts(world::nanos);
  private final Checkers checkers =
      new Checkers(new Rules(1, 3, 1, 0), Entry::toString, world::nanos, verdicts);
  private final List<Observer> nodes = new ArrayList<>();
  private long forcedAt;
  private long version;
  private EntryId floor = EntryId.START;
  private Solo solo = Solo.FORBIDDEN;
  private List<Integer> formers = List.of();
  private List<Integer> filling = List.of();

  CheckersTest() {
    for (int node = 0; node < 4; node++) {
      nodes.add(checkers.observer(node, machine));
      nodes.get(node).onOpened(life(node));
    }
  }

  private static Member life(int node) {
    return new Member(node, 1, 1);
  }

  private Observer node(int node) {
    world.runFor(Duration.ofMillis(1));
    return nodes.get(node);
  }

  /** The first is the primary. Every former vouches. */
  private Config configure(long term, Integer... members) {
    version = Math.max(version + 1, term);
    Config config =
        new Config(
            0,
            version,
            term,
            life(members[0]),
            Arrays.stream(members).map(CheckersTest::life).toList(),
            List.of(),
            formers.stream().map(CheckersTest::life).toList(),
            filling,
            List.of(),
            new Config.Evidence(floor, formers, Openings.NONE, List.of()),
            false,
            NodeIds.NONE,
            solo,
            forcedAt);
    node(0).onConfigured(config);
    return config;
  }

  private void harm(Integer... harmed) {
    world.runFor(Duration.ofMillis(1));
    List.of(harmed).forEach(node -> checkers.disks().onHarm(node, Monitor.Harm.RESTORED));
  }

  private void commit(Config config, long index) {
    config.members().forEach(member -> node(member.node()).onLogged(0, index, config.term()));
    node(config.primary().node()).onCommitted(config, index, config.term());
  }

  private void apply(int node, long index, long sequence, int result) {
    apply(node, 1, index, sequence, result);
  }

  private void apply(int node, long term, long index, long sequence, int result) {
    Entry entry = new Entry(term, index, 0, 0, new Write(7, sequence, 0, 0, new byte[1]));
    node(node).onApplied(0, entry, CallMessage.Status.OK, new byte[] {(byte) result});
  }

  private void assertBroken(String... rules) {
    world.runFor(Duration.ofMillis(1));
    assertEquals(List.of(rules), verdicts.violations().stream().map(Violation::rule).toList());
  }

  @Test
  void aPartitionWithTwoOwners() {
    node(0).onConfigured(stream(1));
    node(1).onConfigured(stream(1));
    assertBroken();
    node(0).onConfigured(stream(2));
    assertBroken("one owner");
  }

  private static Config stream(int number) {
    return Config.settled(number, number, life(0), List.of(life(0)), Solo.PLANNED)
        .withStream(new Config.OfStream(PartitionRanges.of(0), number));
  }

  @Test
  void aCommitBeforeEveryMemberHasSynced() {
    Config config = configure(1, 0, 1, 2);
    commit(config, 1);
    node(0).onLogged(0, 2, 1);
    node(1).onLogged(0, 2, 1);
    assertBroken();
    node(0).onCommitted(config, 2, 1);
    assertBroken("P1");
  }

  @Test
  void aCommitOnOneDisk() {
    commit(configure(1, 0), 1);
    assertBroken("two machines");
  }

  @Test
  void aCommitOnTwoLoopsOfOneMachine() {
    Config config = configure(1, 0, NodeIds.of(0, 1));
    checkers.observer(NodeIds.of(0, 1), machine).onLogged(0, 1, 1);
    node(0).onLogged(0, 1, 1);
    node(0).onCommitted(config, 1, 1);
    assertBroken("two machines");
  }

  @ParameterizedTest
  @CsvSource({"7, two machines", "8,"})
  void goingOnAloneTakesAWait(int seconds, @Nullable String broken) {
    commit(configure(1, 0, 1), 1);
    world.runFor(Duration.ofSeconds(seconds));
    solo = Solo.TAKEN;
    formers = List.of(1);
    commit(configure(1, 0), 2);
    assertBroken(Stream.ofNullable(broken).toArray(String[]::new));
  }

  @ParameterizedTest
  @CsvSource({"false, two machines", "true,"})
  void fromTheThirdLevelOnlyALogKeeperEndsThatWait(boolean joins, @Nullable String broken) {
    checkers.followLevel(() -> Levels.THIRD);
    commit(configure(1, 0, 1), 1);
    world.runFor(Duration.ofSeconds(8));
    formers = List.of(1);
    if (joins) {
      int keeper = NodeIds.logKeeperOf(0);
      checkers.observer(keeper, machine).onLogged(0, 1, 1);
      filling = List.of(keeper);
      configure(1, 0, keeper);
    } else {
      solo = Solo.TAKEN;
      configure(1, 0);
    }
    assertBroken(Stream.ofNullable(broken).toArray(String[]::new));
  }

  @Test
  void aNewMemberWithoutTheLastCommit() {
    commit(configure(1, 0, 1), 5);
    node(2).onLogged(0, 4, 1);
    configure(1, 0, 1, 2);
    assertBroken("admission");
  }

  @Test
  void aFormerThatDeletesItsCopyOrIsLetGoTooSoon() {
    commit(configure(1, 0, 1, 2), 5);
    formers = List.of(2);
    configure(1, 0, 1);
    assertBroken();
    node(2).onRemoved(0);
    assertBroken("retention");
    node(3).onRole(0, 1, Activity.FOLLOWING);
    node(3).onReset(0, 5, 1);
    node(3).onLogged(0, 5, 1);
    formers = List.of();
    configure(1, 0, 1, 3);
    node(3).onCopied(0, 100);
    assertBroken("retention", "retention");
  }

  @Test
  void aLossIsExcusedOnlyIfEveryDiskThatAcknowledgedItWasHarmed() {
    writeFiveAndDropNodeTwo();
    harm(0, 1, 2);
    goOnFromEntry(4);
    assertBroken();
    assertTrue(checkers.hasExcusedLoss());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskThatWasEmptiedOrWrittenOffLeavesNoExcuse(boolean emptied) {
    writeFiveAndDropNodeTwo();
    harm(0, 1);
    if (emptied) {
      checkers.disks().onHarm(2, Monitor.Harm.EMPTIED);
    } else {
      checkers.disks().onWriteOffSent(2).run();
    }
    goOnFromEntry(4);
    assertBroken("P1", "P2");
  }

  @Test
  void aDroppedMembersIntactDiskLeavesNoExcuse() {
    writeFiveAndDropNodeTwo();
    harm(0, 1);
    goOnFromEntry(4);
    assertBroken("P1", "P2");
  }

  @Test
  void nothingExcusesALossAtTheFloor() {
    floor = new EntryId(1, 4);
    writeFiveAndDropNodeTwo();
    harm(0, 1, 2);
    goOnFromEntry(4);
    assertBroken("P1", "P2");
  }

  @Test
  void theLastIntactDiskOfAWriteIsSpared() {
    commit(writeFiveAndDropNodeTwo(), 6);
    harm(0);
    assertFalse(checkers.acknowledgements().canSpare(node -> node == 1, false));
    assertTrue(checkers.acknowledgements().canSpare(node -> node == 2, false));
  }

  /** The floor rises, if at all, with the drop. */
  private Config writeFiveAndDropNodeTwo() {
    EntryId raised = floor;
    floor = EntryId.START;
    commit(configure(1, 0, 1, 2), 5);
    for (int i = 1; i <= 5; i++) {
      apply(0, i, i, i);
    }
    floor = raised;
    formers = List.of(2);
    return configure(1, 0, 1);
  }

  private void goOnFromEntry(long index) {
    commit(configure(9, 0, 1), index);
    open(9, index);
  }

  @Test
  void aSuccessorThatLacksCommittedEntries() {
    commit(configure(1, 0, 1, 2), 5);
    formers = List.of(0);
    commit(configure(2, 1, 2), 5);
    assertBroken("P1");
  }

  @Test
  void aLeasedReadAfterTheSuccessorCommitted() {
    commit(configure(1, 0, 1, 2), 1);
    formers = List.of(0);
    Config next = configure(2, 1, 2);
    node(0).onRead(0, 1, 1, true);
    commit(next, 2);
    node(0).onRead(0, 1, 1, false);
    assertBroken();
    node(0).onRead(0, 1, 1, true);
    assertBroken("P2");
  }

  @Test
  void oneVersionForTwoConfigurations() {
    configure(1, 0, 1, 2);
    version = 0;
    configure(1, 0, 1, 2);
    assertBroken();
    version = 0;
    configure(1, 1, 2);
    assertBroken("version");
  }

  @Test
  void replicasThatDiffer() {
    apply(0, 1, 1, 10);
    apply(1, 1, 1, 10);
    assertBroken();
    apply(2, 1, 1, 11);
    assertBroken("divergence");
    apply(2, 1, 2, 10);
    assertBroken("divergence", "P2");
  }

  @Test
  void aRetryWithAnotherResult() {
    for (int i = 1; i <= 100; i++) {
      apply(0, i, i, i);
    }
    apply(0, 101, 3, 3);
    assertBroken();
    apply(0, 102, 3, 101);
    assertBroken("P3");
  }

  @Test
  void aRecoveryThatKeepsLessThanItsDryRunNamed() {
    recoverAfter(3);
    open(9, 3);
    assertBroken("P1");
  }

  @Test
  void aRecoveryExcusesOneForkAndOnlyTheRetriesOfLostWrites() {
    recoverAfter(3);
    // The forced term itself never got that far.
    open(10, 4);
    apply(0, 10, 5, 5, 50);
    assertBroken();
    apply(0, 10, 6, 3, 60);
    assertBroken("P3");
    open(11, 5);
    assertBroken("P3", "P2");
  }

  /** A source that did not answer the dry run keeps its copy, though an empty start was named. */
  @ParameterizedTest
  @ValueSource(longs = {0, 4})
  void aSourcesUncommittedEntriesOfALaterTermAreTheOneFork(long namedIndex) {
    recoverAfter(namedIndex);
    open(2, 3);
    apply(0, 2, 4, 4, 40);
    open(9, 5);
    assertBroken();
    apply(0, 9, 6, 4, 60);
    assertBroken("P3");
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 5", "9, 2, 3", "9, 3, 3", "9, 4, 4"})
  void aReadOfARecoveredHistoryGivesUpOnlyWhatItLacksBeyondTheNamedEntry(
      long term, long index, long lastKept) {
    AcceptedLosses losses = new AcceptedLosses(0, verdicts);
    for (int i = 1; i <= 5; i++) {
      losses.onFirstApplied(
          new AcceptedLosses.Applied(
              Entry.opening(1, i, 0, 1), i, List.of(new AcceptedLosses.Executed(i + "-0", i, i))));
    }
    losses.onAccepted(new AcceptedLosses.Offer(3, 0));
    forcedAt = 9;
    losses.onConfigured(configure(9, 0), 6);
    losses.onRead(term, index);
    for (int i = 1; i <= 5; i++) {
      assertEquals(i > lastKept, losses.hasLost(i + "-0"), "write " + i);
    }
  }

  /** The history had terms 1, 2 and 5, and the source's log terms 1 and 4. */
  @ParameterizedTest
  @CsvSource({"2, true", "4, false", "5, true", "6, true"})
  void aRecoveredHistoryMayHaveATermBetweenThoseThatItGaveUp(long term, boolean isGivenUp) {
    AcceptedLosses losses = new AcceptedLosses(0, verdicts);
    long[] terms = {1, 2, 5};
    for (int i = 1; i <= terms.length; i++) {
      losses.onFirstApplied(
          new AcceptedLosses.Applied(Entry.opening(terms[i - 1], i, 0, 1), i, List.of()));
    }
    losses.onAccepted(new AcceptedLosses.Offer(1, 0));
    forcedAt = 9;
    floor = new EntryId(4, 3);
    losses.onConfigured(configure(9, 0), 4);
    losses.fork(Entry.opening(1, 2, 0, 1));

    assertEquals(isGivenUp, losses.isGivenUp(Entry.opening(term, 3, 0, 1)));
  }

  @Test
  void aSecondRecoveryDoesNotVouchForAnAnswerThatTheFirstGaveUp() {
    AcceptedLosses losses = new AcceptedLosses(0, verdicts);
    List<AcceptedLosses.Executed> write = List.of(new AcceptedLosses.Executed("1-0", 1, 1));
    losses.onFirstApplied(new AcceptedLosses.Applied(Entry.opening(1, 1, 0, 1), 1, write));
    for (int index = 1; index <= 2; index++) {
      forcedAt = 8L + index;
      losses.onAccepted(new AcceptedLosses.Offer(index - 1, 0));
      losses.onConfigured(configure(8 + index, 0), index);
      Entry first = Entry.opening(forcedAt, index, 0, 1);
      losses.fork(first);
      losses.onFirstApplied(
          new AcceptedLosses.Applied(first, index, index == 1 ? write : List.of()));
    }
    assertTrue(losses.hasLost("1-0"));
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 5"})
  void aLogWithoutAStateIsOwedOnlyIfItsResetOutlivedTheCrash(boolean outlived, long owed) {
    checkers.expectRecoveries();
    configure(1, 0, 1, 2);
    for (int i = 1; i <= 5; i++) {
      apply(1, i, i, i);
    }
    node(3).onReset(0, 3, 1);
    node(3).onLogged(0, 4, 1);
    node(3).onReset(0, 0, 0);
    Observer rebooted = checkers.observer(3, machine);
    rebooted.onLogged(0, outlived ? 0 : 4, outlived ? 0 : 1);
    rebooted.onLogged(0, 5, 1);
    assertBroken();
    assertEquals(owed, checkers.salvageable(0, node -> node == 3));
  }

  @Test
  void aStateThatHasAppliedGivenUpWritesLeadsIntoNoLaterLog() {
    recoverAfter(3);
    node(2).onLogged(0, 5, 1);
    apply(2, 5, 5, 5);
    open(9, 4);
    node(3).onReset(0, 2, 1);
    node(3).onLogged(0, 4, 9);
    assertBroken();
    assertEquals(3, checkers.salvageable(0, node -> node >= 2));
  }

  /** Five writes of term 1, and then a recovery in term 9. */
  private void recoverAfter(long keptIndex) {
    checkers.expectRecoveries();
    configure(1, 0, 1, 2);
    for (int i = 1; i <= 5; i++) {
      apply(1, i, i, i);
    }
    checkers.onLossAccepted(0, keptIndex);
    forcedAt = 9;
    formers = List.of(1, 2);
    configure(9, 0);
  }

  private void open(long term, long index) {
    node(0).onApplied(0, Entry.opening(term, index, 0, 1), CallMessage.Status.OK, new byte[0]);
  }

  @Test
  void aDeadMemberIsBlamedOnlyWhileTheManagersCanDropIt() {
    commit(configure(1, 0, 1, 2), 1);
    pass(20, new Outage(Set.of(2), node -> false, -1));
    assertBroken();
    pass(16, new Outage(Set.of(2), node -> true, -1));
    assertBroken("P4");
  }

  @Test
  void newVersionsDoNotExcuseAVoucherThatIsKept() {
    formers = List.of(3);
    for (int index = 1; index <= 4; index++) {
      assertBroken();
      commit(configure(1, 0, 1, 2), index);
      pass(4, new Outage(Set.of(), node -> true, -1));
    }
    assertBroken("P4");
  }

  @Test
  void faultsElsewhereExcuseNothing() {
    commit(configure(1, 0, 1, 2), 1);
    pass(16, new Outage(Set.of(2), node -> node != 3, 3));
    assertBroken("P4");
  }

  @Test
  void rebootedMembersMayWaitForAnAbsentOneButASureOneMayNot() {
    commit(configure(1, 0, 1, 2), 1);
    node(1).onStopped();
    assertBroken();
    checkers.disks().onBootMemoryLost(0);
    checkers.disks().onBootMemoryLost(1);
    pass(20, new Outage(Set.of(1, 2), node -> true, -1));
    assertBroken();
    pass(16, new Outage(Set.of(2), node -> true, -1));
    assertBroken("P4");
  }

  /** Node 0 had a write more than the others. It lost that to damage, or took it back itself. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void damageExcusesAWaitOnlyIfItHasCutThatLog(boolean isCut) {
    commit(configure(1, 0, 1, 2), 1);
    node(0).onRole(0, 1, Activity.SERVING);
    node(0).onLogged(0, 2, 1);
    if (!isCut) {
      node(0).onLogged(0, 1, 1);
    }
    assertBroken();
    checkers.disks().onHarm(0, Monitor.Harm.DAMAGED);
    List.of(0, 1, 2).forEach(checkers.disks()::onBootMemoryLost);
    checkers.observer(0, machine).onLogged(0, 1, 1);
    formers = List.of(0);
    filling = List.of(0);
    Config config = configure(2, 1, 2);
    assertBroken();

    assertEquals(!isCut, checkers.expectedAvailability().needsNoOperator(config, node -> true));
  }

  @Test
  void aClientsWaitCountsUnlessItWasHindered() {
    commit(configure(1, 0, 1, 2), 1);
    pass(20, new Outage(Set.of(), node -> true, -1));
    Request slow =
        new Request(0, "id", "unread", "u0", List.of(), 0, world.nanos(), Outcome.OK, 0, null);
    checkers.backInTime().judge(0, slow, List.of(world.nanos() / 2));
    assertBroken();
    checkers.backInTime().judge(0, slow, List.of());
    assertBroken("P4");
  }

  private void pass(int seconds, Outage outage) {
    for (int second = 0; second < seconds; second++) {
      world.runFor(Duration.ofSeconds(1));
      checkers.backInTime().look(outage, true, world.nanos());
    }
  }

  /** The restless node fails anew all the time. */
  private record Outage(Set<Integer> down, IntPredicate reachesManagers, int restless)
      implements Conditions {
    @Override
    public boolean isUnheard(int node) {
      return false;
    }

    @Override
    public List<Integer> nodes() {
      return List.of(0, 1, 2, 3);
    }

    @Override
    public boolean works(int node) {
      return !isOut(node);
    }

    @Override
    public boolean isOut(int node) {
      return down.contains(node);
    }

    @Override
    public boolean areLinked(int node, int other) {
      return true;
    }

    @Override
    public List<IntPredicate> majorities() {
      return List.of(reachesManagers);
    }

    @Override
    public long failedNanos(int node) {
      return node == restless ? Long.MAX_VALUE : -1;
    }

    @Override
    public boolean isHampered() {
      return false;
    }

    @Override
    public long leaderFailedNanos() {
      return -1;
    }
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void anArchiveEntersARecoveredHistoryOnlyByACopy(boolean byACopy) {
    recoverAfter(3);
    open(9, 4);
    apply(0, 9, 5, 6, 6);
    assertBroken();
    ArchiveCheck archive = new ArchiveCheck(1, checkers, verdicts);
    archive.onGap(0, 3);
    archive.onArchived(0, Entries.of(Entry.opening(1, 4, 0, 1)));
    if (byACopy) {
      archive.onGap(0, 4);
    }
    archive.onArchived(0, Entries.of(Entry.opening(9, 5, 0, 1)));
    archive.onEnd();

    assertBroken(byACopy ? new String[0] : new String[] {"backup"});
  }

  @Test
  void aWriteOffDoesNotExcuseTheEndOfAnArchive() {
    ArchiveCheck archive = new ArchiveCheck(1, checkers, verdicts);
    configure(1, 0, 1, 2);
    checkers.disks().onWriteOffSent(0).run();
    configure(2, 1, 2);
    world.runFor(Duration.ofMillis(1));
    archive.onBroken(0, LogTail.Break.FORKED);
    assertBroken("backup");
  }
}
