package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.archive.LogLinks;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.archive.LogTail;
import dev.understudy.state.archive.PollTime;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveTest implements LogTail.Listener {
  private static final int WRITES_WITHIN_LIMIT = 1500;

  private List<Address> members = List.of();
  private boolean caughtUp;
  private long throughMillis;
  private boolean managersAnswer = true;
  private long archivedIndex;
  private long lookUpNanos;
  private @Nullable Environment archiverEnv;
  private final List<LogTail.Break> breaks = new ArrayList<>();

  Story story(Object... keysAndValues) {
    return new Story(1, keysAndValues);
  }

  @Test
  void anAnswerThatIsStillArrivingIsNotAskedForAgain() {
    try (Story story = story()) {
      story.client.append("x".repeat(900_000));
      members = List.of(story.node(story.primary()).address());
      startArchiver(story).limitNetwork(1);

      story.run(ofSeconds(20));

      assertEquals(
          1, story.count(Seen.sent(LogMessage.Found.class, found -> !found.runs().isEmpty())));
      assertTrue(caughtUp);
    }
  }

  @Test
  void aFastClockOfItsOwnDoesNotMoveItsEndAhead() {
    try (Story story = story()) {
      members = List.of(story.node(story.primary()).address());
      Machine archiver = startArchiver(story);
      long beganMillis = Objects.requireNonNull(archiverEnv).wallMillis();
      archiver.clock().jump(ofSeconds(15));

      story.run(ofSeconds(3));

      assertEquals(2500.0, (double) (throughMillis - beganMillis), 1000);
    }
  }

  @Test
  void itEndsAtARecoveryThatGaveUpWritesWhichItHadNotFetched() {
    try (Story story = story()) {
      story.client.append("archived");
      int source = story.backups().get(0);
      List<Integer> others = List.of(story.primary(), story.backups().get(1));
      members = List.of(story.node(story.primary()).address());
      Machine archiver = startArchiver(story);
      story.run(ofSeconds(2));
      archiver.pause();
      story.stop(source, Machine::kill);
      story.client.append("given up");
      others.forEach(node -> story.stop(node, Machine::powerLoss));
      story.start(source);
      story.run(ofSeconds(10));
      StoryOperator operator = new StoryOperator(story);
      Recovery offer = operator.ask(new Recover(0, 0), Recovery.class);
      assertTrue(operator.ask(new Recover(0, offer.version()), Recovery.class).done());
      story.client.append("since");

      members = List.of(story.node(source).address());
      archiver.resume();
      story.run(ofSeconds(5));

      assertEquals(List.of(LogTail.Break.FORKED), breaks);
    }
  }

  @Test
  void itEndsWhereARecoveryLetAnOldImageGoOn() {
    try (Story story = story("fleet.replicas", 2)) {
      story.client.append("archived");
      int old = story.backups().get(0);
      int intact = story.primary();
      members = List.of(story.node(intact).address());
      Machine archiver = startArchiver(story);
      story.run(ofSeconds(2));
      archiver.pause();
      story.world.cut(story.nodes(), story.managers());
      Drive.Snapshot image = story.image(old);
      story.client.append("given up");
      story.stop(intact, Machine::powerLoss);
      story.leaveTheModel();
      story.rollBack(old, image);
      story.world.heal();
      story.start(old);
      story.run(ofSeconds(10));
      new StoryOperator(story).recover();
      story.client.append("since");

      members = List.of(story.node(story.primary()).address());
      archiver.resume();
      story.run(ofSeconds(5));

      assertEquals(List.of(LogTail.Break.FORKED), breaks);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itGoesOnThroughAWriteOffThatLosesNothing(boolean ofThePrimary) {
    try (Story story = story()) {
      story.client.append("archived");
      int gone = ofThePrimary ? story.primary() : story.backups().get(0);
      members = List.of(story.node(story.primary()).address());
      Machine archiver = startArchiver(story);
      story.run(ofSeconds(2));
      archiver.pause();
      story.stop(gone, Machine::powerLoss);
      story.run(ofSeconds(10));
      new StoryOperator(story).writeOff(gone);
      story.client.append("since");

      members = List.of(story.node(story.primary()).address());
      archiver.resume();
      story.run(ofSeconds(5));

      assertEquals(List.of(), breaks);
    }
  }

  @Test
  void aRecoveryFromBeforeItBeganDoesNotEndItAtALaterReboot() {
    try (Story story = story()) {
      story.client.append("before");
      List<Integer> left = List.of(story.primary(), story.backups().get(1));
      List.of(0, 1, 2).forEach(node -> story.stop(node, Machine::powerLoss));
      left.forEach(story::start);
      story.run(ofSeconds(10));
      new StoryOperator(story).recover();
      story.client.append("after the recovery");
      members = List.of(story.node(story.primary()).address());
      startArchiver(story, lastCommitted(story));
      story.run(ofSeconds(2));

      left.forEach(node -> story.stop(node, Machine::powerLoss));
      left.forEach(story::start);
      story.client.append("after the reboot");
      members = List.of(story.node(story.primary()).address());
      story.run(ofSeconds(5));

      assertEquals(List.of(), breaks);
      assertEquals(lastCommitted(story).index(), archivedIndex);
    }
  }

  @Test
  void itFindsANewPrimaryThoughNoManagerAnswersIt() {
    try (Story story = story()) {
      int first = story.primary();
      members =
          Stream.concat(Stream.of(first), story.backups().stream())
              .map(node -> story.node(node).address())
              .toList();
      startArchiver(story);
      story.run(ofSeconds(2));

      managersAnswer = false;
      story.stop(first, Machine::kill);
      story.client.append("since");
      story.run(ofSeconds(10));

      assertEquals(lastCommitted(story).index(), archivedIndex);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {900, 1100, 2300, 5000})
  void itUsesARouteThatComesLate(int millis) {
    try (Story story = story()) {
      members = List.of(story.node(story.backups().get(0)).address());
      startArchiver(story);
      story.run(ofSeconds(1));

      lookUpNanos = millis * 1_000_000L;
      story.run(ofSeconds(1));
      members = List.of(story.node(story.primary()).address());
      story.run(ofSeconds(13));

      assertTrue(caughtUp);
    }
  }

  /** Managers that were restored from images can name one that never serves. */
  @Test
  void itFindsThePrimaryThoughTheRouteKeepsNamingAnother() {
    try (Story story = story()) {
      members =
          Stream.concat(story.backups().stream(), Stream.of(story.primary()))
              .map(node -> story.node(node).address())
              .toList();
      startArchiver(story);

      story.run(ofSeconds(10));

      assertTrue(caughtUp);
    }
  }

  @Test
  void itGoesBackToItsLastPrimaryThoughTheRouteNoLongerListsIt() {
    try (Story story = story()) {
      members = List.of(story.node(story.primary()).address());
      Machine archiver = startArchiver(story);
      story.run(ofSeconds(2));
      members = story.backups().stream().map(node -> story.node(node).address()).toList();
      story.world.cut(List.of(archiver), story.nodes());
      story.run(ofSeconds(3));
      story.world.heal();
      story.client.append("since");

      story.run(ofSeconds(15));

      assertEquals(lastCommitted(story).index(), archivedIndex);
    }
  }

  @Test
  void itFindsAPrimaryThatNoRouteLists() {
    try (Story story = story()) {
      members = story.backups().stream().map(node -> story.node(node).address()).toList();
      startArchiver(story);
      story.client.append("since");

      story.run(ofSeconds(15));

      assertEquals(lastCommitted(story).index(), archivedIndex);
    }
  }

  /** One read covers a few megabytes of the log, which other partitions have filled here. */
  @Test
  void anAnswerIsFilledFromSeveralReads() {
    try (Story story = story("fleet.partitions", 2)) {
      String quiet = userIn(0);
      story.client.send("append", quiet, "first").await();
      for (int large = 0; large < 6; large++) {
        story.client.send("append", userIn(1), "x".repeat(900_000)).await();
      }
      for (int small = 0; small < 12; small++) {
        story.client.send("append", quiet, "later").await();
      }
      story.run(ofSeconds(2));
      members = List.of(story.node(story.config(quiet).primary().node()).address());
      startArchiver(story);

      story.run(ofSeconds(2));

      assertTrue(archivedIndex > 13);
      assertEquals(
          1, story.count(Seen.sent(LogMessage.Found.class, found -> !found.runs().isEmpty())));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPrimaryKeepsItsLogForAPausedReaderUpToItsLimit(boolean overTheLimit) {
    try (Story story = story(Story.smallLog("memory", "16KB", "settings.log_bytes", "1MB"))) {
      members = List.of(story.node(story.primary()).address());
      Machine archiver = startArchiver(story);
      story.await(() -> caughtUp);
      archiver.pause();
      for (int write = 0; write < (overTheLimit ? 5000 : WRITES_WITHIN_LIMIT); write++) {
        story.client.append("x".repeat(200));
      }
      story.run(ofSeconds(30));
      archiver.resume();
      story.run(ofSeconds(10));
      assertEquals(overTheLimit ? List.of(LogTail.Break.TRIMMED) : List.of(), breaks);
      assertEquals(!overTheLimit, archivedIndex > WRITES_WITHIN_LIMIT);
    }
  }

  @Test
  void itKeepsThatLogThroughARestart() {
    try (Story story = story(Story.smallLog("memory", "16KB", "settings.log_bytes", "1MB"))) {
      int holder = story.primary();
      members = List.of(story.node(holder).address());
      Machine archiver = startArchiver(story);
      story.await(() -> caughtUp);
      archiver.pause();
      for (int write = 0; write < WRITES_WITHIN_LIMIT; write++) {
        story.client.append("x".repeat(200));
      }
      story.run(ofSeconds(2));
      story.stop(holder, Machine::kill);
      story.run(ofSeconds(1));
      story.start(holder);
      story.run(ofSeconds(30));
      members =
          Stream.concat(Stream.of(story.primary()), story.backups().stream())
              .map(node -> story.node(node).address())
              .toList();
      archiver.resume();
      story.run(ofSeconds(20));
      assertEquals(List.of(), breaks);
      assertTrue(archivedIndex > WRITES_WITHIN_LIMIT);
    }
  }

  @Test
  void idlePartitionsCostOnePollForEachNode() {
    try (Story story =
        story("fleet.partitions", 300, "fleet.replicas", 1, "fleet.racks", 1, "fleet.nodes", 1)) {
      members = List.of(story.node(0).address());
      Environment env = story.world.add("archiver").start();
      archiverEnv = env;
      LogTail.start(
          env,
          new Switchboard(env, 0, Member.NOBODY),
          Collections.nCopies(300, Position.EMPTY),
          this);
      story.run(ofSeconds(2));
      long before = story.count(Seen.sent(LogMessage.class));
      caughtUp = false;
      story.run(ofSeconds(10));
      assertTrue(caughtUp);
      assertTrue(story.count(Seen.sent(LogMessage.class)) - before <= 2 * 51);
    }
  }

  /** Such a log begins after the commit point that it knows. */
  @Test
  void aReplicaWhoseLogWasResetForACopyCanBeAskedAtItsBase() {
    try (Story story = story(Story.smallLog("memory", "4KB"))) {
      for (int write = 0; write < 300; write++) {
        story.client.append("x".repeat(200));
      }
      int wiped = story.backups().get(0);
      story.wipe(wiped);
      story.start(wiped);
      Environment env = story.world.add("asker").start();
      LogLinks links = new LogLinks(env, new Switchboard(env, 0, Member.NOBODY));
      env.schedule(0, () -> keepAsking(links, story.node(wiped).address(), Position.EMPTY));

      story.awaitEvent(Seen.copyReceived());
      story.awaitWhole(3);

      assertTrue(story.count(Seen.sent(LogMessage.Gone.class)) > 0);
    }
  }

  LogMessage askAfter(long tag, Position after) {
    return new LogMessage.Ask(tag, 0, after, false);
  }

  private void keepAsking(LogLinks links, Address node, Position after) {
    links.ask(
        node,
        tag -> askAfter(tag, after),
        1_000_000_000,
        answer ->
            keepAsking(links, node, answer instanceof LogMessage.Gone gone ? gone.base() : after));
  }

  private static String userIn(int partition) {
    return Stream.iterate("a", name -> name + "b")
        .filter(name -> Partitioning.partitionOf(name, 2) == partition)
        .findFirst()
        .orElseThrow();
  }

  private static Position lastCommitted(Story story) {
    long index = 1;
    for (long next = 1; next < 20; next++) {
      index = story.count(Seen.applied(next)) > 0 ? next : index;
    }
    return new Position(index, story.config().term());
  }

  private Machine startArchiver(Story story) {
    return startArchiver(story, Position.EMPTY);
  }

  private Machine startArchiver(Story story, Position after) {
    Machine archiver = story.world.add("archiver");
    Environment env = archiver.start();
    archiverEnv = env;
    Switchboard switchboard = new Switchboard(env, 0, Member.NOBODY);
    env.schedule(0, () -> LogTail.start(env, switchboard, List.of(after), this));
    return archiver;
  }

  @Override
  public void locate(int partition, Consumer<List<Address>> then) {
    if (managersAnswer) {
      List<Address> route = members;
      Objects.requireNonNull(archiverEnv).schedule(lookUpNanos, () -> then.accept(route));
    }
  }

  @Override
  public void onEntries(int partition, Entries run, byte[] schema) {
    archivedIndex = run.lastIndex();
  }

  @Override
  public void onCaughtUp(int partition, PollTime time) {
    throughMillis = time.earlierMillis();
    caughtUp = true;
  }

  @Override
  public void onBroken(int partition, LogTail.Break cause) {
    breaks.add(cause);
  }
}
