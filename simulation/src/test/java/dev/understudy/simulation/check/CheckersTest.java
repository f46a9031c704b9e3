package dev.understudy.simulation.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each checker is told a short story that is fine, and then one step that is not. */
class CheckersTest {
  private final World world = new World(1);
  private final Machine machine = world.add("all");
  private final Verdicts verdicts = new Verdicts(world::nanos);
  private final Checkers checkers = new Checkers(1, 3, Entry::toString, () -> 0, verdicts);
  private long forcedAt;

  private Observer node(int node) {
    world.runFor(Duration.ofMillis(1));
    return checkers.observer(node, machine);
  }

  private Config configure(long term, int... nodes) {
    List<Member> members = Arrays.stream(nodes).mapToObj(node -> new Member(node, 1, 1)).toList();
    Config config =
        new Config(
            0,
            term,
            term,
            members.get(0),
            members,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            Config.Evidence.NONE,
            false,
            NodeIds.NONE,
            Config.Solo.FORBIDDEN,
            forcedAt);
    node(NodeIds.NONE).onConfigured(config);
    return config;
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
    assertBroken("R7");
  }

  @Test
  void aSuccessorThatLacksCommittedEntries() {
    commit(configure(1, 0, 1, 2), 5);
    commit(configure(2, 1, 2), 5);
    assertBroken("P1");
  }

  @Test
  void aLeasedReadAfterTheSuccessorCommitted() {
    commit(configure(1, 0, 1, 2), 1);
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
    configure(1, 0, 1, 2);
    assertBroken();
    configure(1, 1, 2);
    assertBroken("R1");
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

  /** Five writes of term 1, and then a recovery in term 9. */
  private void recoverAfter(long keptIndex) {
    checkers.expectRecoveries();
    configure(1, 0, 1, 2);
    for (int i = 1; i <= 5; i++) {
      apply(1, i, i, i);
    }
    checkers.onLossAccepted(0, keptIndex);
    forcedAt = 9;
    configure(9, 0);
  }

  private void open(long term, long index) {
    node(0).onApplied(0, Entry.opening(term, index, 0, 1), CallMessage.Status.OK, new byte[0]);
  }

  @Test
  void aDeadMemberIsBlamedOnlyWhileTheManagersCanDropIt() {
    commit(configure(1, 0, 1, 2), 1);
    assertBroken();
    checkers.backInTime().judge(new NodeTwoDown(false), Set.of(0));
    assertBroken();
    checkers.backInTime().judge(new NodeTwoDown(true), Set.of(0));
    assertBroken("P4");
  }

  private record NodeTwoDown(boolean hasManagerQuorum) implements Conditions {
    @Override
    public boolean isIntact(int node) {
      return node != 2;
    }

    @Override
    public boolean areAllIntactBut(int node) {
      return node == 2;
    }

    @Override
    public boolean isOut(int node) {
      return node == 2;
    }

    @Override
    public boolean hasHadPlannedStop() {
      return false;
    }

    @Override
    public boolean hasEnoughNodes() {
      return true;
    }
  }
}
