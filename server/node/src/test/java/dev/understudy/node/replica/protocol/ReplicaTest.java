package dev.understudy.node.replica.protocol;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.conversion.Converter;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.env.Work;
import dev.understudy.log.LogSettings;
import dev.understudy.log.NodeLog;
import dev.understudy.log.PartitionLog;
import dev.understudy.log.SharedLog;
import dev.understudy.log.SharedLogRange;
import dev.understudy.node.Timing;
import dev.understudy.node.link.NodeClock;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.node.replica.Replicas;
import dev.understudy.node.replica.admission.HeapBudget;
import dev.understudy.node.replica.catchup.ReadTurns;
import dev.understudy.node.replica.membership.FailoverBacklog;
import dev.understudy.node.session.Managers;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Standing;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.Service;
import dev.understudy.state.NodeState;
import dev.understudy.state.NodeStates;
import dev.understudy.state.PartitionState;
import dev.understudy.state.StateSettings;
import dev.understudy.state.machine.Position;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One replica on a real log, in a state that a whole cluster reaches only by rare timing. */
class ReplicaTest {
  private static final long TERM = 1;
  private static final Duration ROUND_TRIP = Duration.ofMillis(100);
  private static final int BATCHES_PER_TRIP = 10;
  private static final Member MEMBER = new Member(1, 1, 1);

  private final World world = new World(1);
  private final Environment env = world.add("learner").start();

  @Test
  void aCommitPointMayLieBelowTheBaseThatACopyHasRaised() {
    Replica replica = learner();
    replica.aligner.resetTo(0, 0);
    for (int index = 1; index <= 200; index++) {
      replica.log.append(new Entry(TERM, index, 0, 0, new Write(1, index, 0, 0, new byte[1000])));
      // So does a copy that was taken after commits of which the learner has yet to hear.
      replica.log.checkpointed(index);
      world.runFor(ofSeconds(1));
    }
    assertTrue(replica.log.baseIndex() > 1);

    replica.commit(1);
    assertEquals(1, replica.commitIndex());
    assertTrue(replica.graceEndNanos() > 0, "an entry of unknown term ended the grace");
    replica.commit(200);
    assertEquals(0, replica.graceEndNanos());
  }

  @Test
  void theAnswerOfADamagedLogCountsInNoTakeover() {
    Replica replica = learner();
    assertEquals(Standing.DOUBTED, replica.standing());
    replica.log.setDamaged(true);
    assertEquals(Standing.LOST, replica.standing());
  }

  @Test
  void aLearnerThatMustLeadPrefersItsCopyToAnOlderTailThatNeverCommitted() {
    ArrivingCopy copy = new ArrivingCopy(new Position(11, TERM + 1));
    Replica replica = learner(real -> proxy(PartitionState.class, copy));
    copy.log = replica.log;
    replica.start();
    replica.aligner.resetTo(10, TERM);
    replica.aligner.ensureState();
    for (int index = 11; index <= 15; index++) {
      replica.log.append(new Entry(TERM, index, 0, 0, new Write(1, index, 0, 0, new byte[1])));
    }
    world.runFor(ofSeconds(1));
    copy.exists = true;
    replica.onReady();

    replica.configure(config(TERM + 2, replica.node.self, replica.node.self));

    assertTrue(copy.exists, "a copy of committed writes was discarded");
    assertEquals(TERM + 1, replica.log.termAt(replica.commitIndex()));
  }

  @Test
  void aLearnerThatMustLeadReplaysAtLeisureNoMore() {
    Replica replica = learner();
    replica.start();
    assertTrue(replica.appliesAtLeisure());

    replica.configure(config(TERM + 1, replica.node.self, replica.node.self));

    assertFalse(replica.isComplete());
    assertFalse(replica.appliesAtLeisure());
  }

  /** At eight more calls in each, these would take 44 turns. */
  @Test
  void longTurnsDoNotHoldAFailoversBacklogBack() {
    FailoverBacklog failoverBacklog = learner().node.failoverBacklog;
    failoverBacklog.begin();
    for (int partition = 0; partition < 2500; partition++) {
      failoverBacklog.addConfig(partition, env.nanos());
    }
    int[] turns = {0};
    takeLongTurns(() -> !failoverBacklog.isEmpty() && ++turns[0] > 0);

    world.await(failoverBacklog::isEmpty, ofSeconds(5));

    assertTrue(turns[0] > 5 && turns[0] < 15, turns[0] + " turns");
  }

  private void takeLongTurns(BooleanSupplier goesOn) {
    long turnNanos = Duration.ofMillis(20).toNanos();
    long roleNanos = world.hardware().prices().nanos(Work.ROLE, 1);
    env.schedule(
        0,
        () -> {
          if (goesOn.getAsBoolean()) {
            LongStream.range(0, turnNanos / roleNanos).forEach(each -> env.did(Work.ROLE));
            takeLongTurns(goesOn);
          }
        });
  }

  @Test
  void oldEntriesWaitForAFailoverButNotForArrearsThatLast() {
    Replica replica = learner();
    FailoverBacklog failoverBacklog = replica.node.failoverBacklog;
    failoverBacklog.begin();
    // Work that is never ripe goes at a few thousand a second.
    for (int partition = 0; partition < 30_000; partition++) {
      failoverBacklog.addConfig(partition, env.nanos() + ofSeconds(100).toNanos());
    }
    ReadTurns turns = new ReadTurns(env, 1, 24 << 20, () -> 0);
    List<Integer> served = new ArrayList<>();
    for (int number = 0; number < ReadTurns.CROWD; number++) {
      turns.join(new NotingReader(replica, number, served::add), 0);
    }

    world.runFor(ofSeconds(1));
    assertEquals(List.of(), served);
    world.runFor(ofSeconds(2));

    assertFalse(failoverBacklog.isEmpty());
    assertEquals(ReadTurns.CROWD, served.size());
  }

  @Test
  void oneThatWasDroppedMeanwhileFollowsNoPresumptionBeforeItHasAnswered() {
    Replica replica = learner();
    replica.log.append(Entry.opening(TERM, 1, 0, 1));
    Backup backup =
        new Backup(
            replica, replica.node.links.to(1), new PeerMessage.Open(replica.news(), 1, false));
    backup.onMessage(new PeerMessage.Align(0, PeerMessage.Alignment.IF_SAME, 1, TERM, 1));
    backup.onMessage(new PeerMessage.Prepare(0, 0, new Entries(TERM, 2, 1, new byte[8])));

    assertEquals(1, replica.log.lastIndex());
  }

  @Test
  void aBackupStopsTakingEntriesThatItsDiskDoesNotTake() {
    Replica replica = learner();
    Backup backup =
        new Backup(
            replica, replica.node.links.to(1), new PeerMessage.Open(replica.news(), 1, false));
    backup.onMessage(new PeerMessage.Align(0, PeerMessage.Alignment.CONTINUE, 0, 0, 0));
    byte[] bytes = new byte[4 << 20];

    for (int index = 1; index <= 100; index++) {
      backup.onMessage(new PeerMessage.Prepare(0, 0, new Entries(TERM, index, 1, bytes)));
    }

    assertEquals(
        StateSettings.DEFAULTS.calls().readBytes() / bytes.length, replica.log.lastIndex());
  }

  @Test
  void noStretchIsReadWhileTheLastHasYetToLeave() {
    Replica replica = learner();
    long[] unsentBytes = {8 << 20};
    ReadTurns turns = new ReadTurns(env, 1, 8 << 20, () -> unsentBytes[0]);
    List<Integer> served = new ArrayList<>();
    for (int stretch = 0; stretch < 2; stretch++) {
      for (int number = 0; number < ReadTurns.CROWD; number++) {
        turns.join(new NotingReader(replica, number, served::add), 0);
      }
      world.runFor(ofSeconds(5));
    }
    assertEquals(ReadTurns.CROWD, served.size());

    unsentBytes[0] = 0;
    world.runFor(ofSeconds(5));
    assertEquals(2 * ReadTurns.CROWD, served.size());
  }

  @Test
  void aMemberDoesNotWaitForACrowdOfLearnersFarBehindIt() {
    Replica replica = learner();
    ReadTurns turns = new ReadTurns(env, 1, 8 << 20, () -> 0);
    List<Integer> served = new ArrayList<>();
    for (int number = 0; number < ReadTurns.CROWD; number++) {
      turns.join(new NotingReader(replica, number, served::add), 0);
    }
    turns.join(new NotingReader(replica, NotingReader.MEMBER, served::add), 1 << 30);

    world.runFor(ofSeconds(1));
    assertEquals(List.of(NotingReader.MEMBER), served);
    world.runFor(ofSeconds(2));
    assertEquals(1 + ReadTurns.CROWD, served.size());
  }

  /** In each round trip the log grows by 6 MB, as a busy node's does in a tenth of a second. */
  @ParameterizedTest
  @CsvSource({"15, 225", "2, 32", "1, 16"})
  void aFewReadersThatAreFarBehindOvertakeABusyLog(int few, int partitions) {
    Replica replica = learner(real -> real, LogSettings.DEFAULTS);
    NodeLog log = replica.node.parts.log();
    ReadTurns turns = new ReadTurns(env, 4, 24 << 20, () -> 0);
    List<DistantReader> readers =
        IntStream.range(0, few)
            .mapToObj(each -> new DistantReader(replica, log.partition(1 + each), turns))
            .toList();
    int missed = 20;

    for (int trips = 0; readers.stream().anyMatch(each -> !each.isDone); trips++) {
      assertTrue(trips < 2 * missed, "they took longer than they had been away");
      for (int batch = 0; batch < BATCHES_PER_TRIP; batch++) {
        int bytes = (6 << 20) / BATCHES_PER_TRIP / partitions;
        readers.forEach(each -> appendUncached(each.log, bytes));
        appendUncached(replica.log, bytes * (partitions - few));
        world.runFor(ROUND_TRIP.dividedBy(BATCHES_PER_TRIP));
      }
      if (trips == missed) {
        readers.forEach(DistantReader::join);
      }
    }
  }

  private static void appendUncached(PartitionLog log, int bytes) {
    long index = log.lastIndex() + 1;
    log.uncacheThrough(index - 1);
    log.append(new Entry(TERM, index, 0, 0, new Write(1, index, 0, 0, new byte[bytes])));
  }

  /** Asks for its next batch a round trip after the last, until one has reached the end. */
  private final class DistantReader implements LogReader {
    final PartitionLog log;
    private final Replica replica;
    private final ReadTurns turns;
    private long nextIndex = 1;
    boolean isDone;

    DistantReader(Replica replica, PartitionLog log, ReadTurns turns) {
      this.replica = replica;
      this.log = log;
      this.turns = turns;
    }

    @Override
    public Replica replica() {
      return replica;
    }

    void join() {
      turns.join(this, log.placeOf(nextIndex));
    }

    @Override
    public void readBatch(int maxBytes, @Nullable SharedLogRange sharedLogRange) {
      long lastIndex = log.lastIndex();
      log.readRuns(
          nextIndex,
          maxBytes,
          sharedLogRange,
          runs -> {
            turns.onRead(runs);
            nextIndex = runs.get(runs.size() - 1).lastIndex() + 1;
            isDone = nextIndex >= lastIndex;
            env.schedule(ROUND_TRIP.toNanos(), isDone ? () -> turns.leave(this) : this::join);
          });
    }
  }

  private record NotingReader(Replica replica, int number, Consumer<Integer> onTurn)
      implements LogReader {
    static final int MEMBER = -1;

    @Override
    public boolean isCountedOn() {
      return number == MEMBER;
    }

    @Override
    public void readBatch(int maxBytes, @Nullable SharedLogRange sharedLogRange) {
      onTurn.accept(number);
    }
  }

  /** A state that is absent until the test lets a copy arrive. */
  private static final class ArrivingCopy implements InvocationHandler {
    private final Position end;
    @Nullable PartitionLog log;
    boolean exists;

    ArrivingCopy(Position end) {
      this.end = end;
    }

    @Override
    public @Nullable Object invoke(Object self, Method method, Object[] arguments) {
      PartitionLog own = log;
      if (method.getName().equals("discard")) {
        exists = false;
      } else if (method.getName().equals("recover") && own != null && !end.isIn(own)) {
        own.reset(end.index(), end.term());
      }
      return switch (method.getName()) {
        case "exists" -> exists;
        case "appliedIndex", "reachedIndex" -> exists ? end.index() : 0L;
        case "recoverableEnd" -> exists ? end : null;
        case "isInLog" -> exists && own != null && end.isIn(own);
        default -> method.getReturnType() == boolean.class ? false : null;
      };
    }
  }

  private Replica learner() {
    return learner(real -> real);
  }

  private Replica learner(UnaryOperator<PartitionState> states) {
    return learner(states, LogSettings.TINY);
  }

  private Replica learner(UnaryOperator<PartitionState> states, LogSettings settings) {
    NodeLog log = await(ready -> SharedLog.open(env, 0, settings, Observer.NONE, ready));
    Switchboard switchboard = new Switchboard(env, 0, log.self());
    NodeState state =
        await(
            ready ->
                NodeStates.open(
                    env,
                    switchboard,
                    log,
                    idle(Service.class),
                    StateSettings.DEFAULTS,
                    null,
                    Converter::new,
                    Observer.NONE,
                    ready));
    NodeParts parts =
        new NodeParts(
            env,
            Timing.DEFAULTS,
            new NodeClock(env, 0),
            switchboard,
            log,
            proxy(
                NodeState.class,
                (self, method, arguments) -> {
                  Object result = method.invoke(state, arguments);
                  return result instanceof PartitionState real ? states.apply(real) : result;
                }),
            idle(Managers.class),
            Observer.NONE);
    return new Replica(
        new Replicas(
                parts,
                HeapBudget.of(StateSettings.DEFAULTS.calls()),
                env.nanos(),
                TERM,
                List.of(),
                partition -> {})
            .host,
        config(TERM, MEMBER, log.self()));
  }

  private static Config config(long term, Member primary, Member learner) {
    return new Config(
        0,
        term,
        term,
        primary,
        List.of(MEMBER),
        List.of(new Config.Learner(0, learner.disk(), 1)),
        List.of(),
        List.of(),
        List.of(),
        Config.Evidence.NONE,
        false,
        NodeIds.NONE,
        Config.Solo.TAKEN,
        0);
  }

  private <T> T await(Consumer<Consumer<T>> open) {
    List<T> opened = new ArrayList<>();
    open.accept(opened::add);
    world.await(() -> !opened.isEmpty(), ofSeconds(5));
    return opened.get(0);
  }

  /** A part that this test never gives anything to do. */
  private static <T> T idle(Class<T> type) {
    return proxy(
        type, (self, method, arguments) -> method.getReturnType() == boolean.class ? false : null);
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
