package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment;
import dev.understudy.inbox.Message;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.state.machine.MarkJob;
import dev.understudy.state.reach.KeyJob;
import dev.understudy.state.reach.Primaries;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A job over all keys, while its operator's machine and the nodes fail. */
class KeyJobTest implements KeyJob.Listener {
  private static final int PARTITIONS = 3;
  private static final List<String> USERS =
      IntStream.range(0, 300).mapToObj(at -> "u" + at).sorted().toList();

  private List<String> users = USERS;
  private boolean hasFinished;
  private boolean listsForEver;
  private List<String> listedLater = List.of();
  private final Set<Integer> listedTwice = new HashSet<>();
  private final Set<Integer> emptied = new HashSet<>();
  private boolean erasesAfterSecondListing;
  private int passedEarlier;

  static Stream<Arguments> seedsAndStates() {
    return IntStream.range(0, 24)
        .mapToObj(seed -> Arguments.of(seed, List.of("store", "own", "key").get(seed % 3)));
  }

  @ParameterizedTest
  @MethodSource("seedsAndStates")
  void eachKeyGetsOneCallOfEachRun(int seed, String state) {
    try (Story story =
        new Story(
            seed,
            "fleet.partitions",
            PARTITIONS,
            "settings.inbox_state",
            state,
            "settings.id_window",
            "2s")) {
      Random random = new Random(seed);
      Machine operator = story.world.add("operator");
      for (int interruption = 0; interruption < 3; interruption++) {
        start(story, operator, "first", false);
        story.run(ofMillis(30 + random.nextInt(40)));
        operator.kill();
        story.run(ofSeconds(random.nextInt(2) * 5L));
      }
      start(story, operator, "first", false);
      story.run(ofMillis(15 + random.nextInt(20)));
      story.awaitEvent(Seen.sent(PeerMessage.Ack.class));
      story.stop(random.nextInt(3), random.nextBoolean() ? Machine::kill : Machine::powerLoss);
      assertFalse(hasFinished);
      story.await(() -> hasFinished);
      assertTrue(passedEarlier > 0);
      assertEveryInbox(story, "first");

      operator.kill();
      start(story, operator, "second", true);
      story.await(() -> hasFinished);
      assertEveryInbox(story, "second", "first");
    }
  }

  @Test
  void startingOverReachesTheKeysThatWerePassed() {
    try (Story story = new Story(1, "fleet.partitions", PARTITIONS, "workload.keep", 1)) {
      Machine operator = story.world.add("operator");
      start(story, operator, "given up", false);
      story.run(ofMillis(150));
      operator.kill();
      start(story, operator, "again", true);
      story.await(() -> hasFinished);
      assertEveryInbox(story, "again");
    }
  }

  @Test
  void aLaterRunStartsOverThoughTheFirstPartitionHasNoKeys() {
    users = USERS.stream().filter(user -> Partitioning.partitionOf(user, PARTITIONS) > 0).toList();
    try (Story story = new Story(1, "fleet.partitions", PARTITIONS, "workload.keep", 1)) {
      Machine operator = story.world.add("operator");
      start(story, operator, "first", false);
      story.await(() -> hasFinished);
      operator.kill();
      start(story, operator, "given up", true);
      story.run(ofMillis(100));
      operator.kill();
      start(story, operator, "again", true);
      story.await(() -> hasFinished);
      assertEquals(0, passedEarlier, "keys that were skipped");
    }
  }

  @Test
  void aNewRunIsNotedBeforeItsKeysAreListed() {
    try (Story story = new Story(1, "fleet.partitions", PARTITIONS)) {
      Machine operator = story.world.add("operator");
      start(story, operator, "first", false);
      story.await(() -> hasFinished);
      operator.kill();
      listsForEver = true;
      start(story, operator, "never", true);
      story.run(ofSeconds(1));
      operator.kill();

      listsForEver = false;
      start(story, operator, "second", false);
      story.await(() -> hasFinished);
      assertEveryInbox(story, "second", "first");
    }
  }

  @Test
  void aKeyWhoseRowsAreGoneIsCalledOnlyIfItIsListedAgain() {
    listedLater = USERS.subList(0, 100);
    try (Story story = new Story(1, "fleet.partitions", PARTITIONS)) {
      start(story, story.world.add("operator"), "notice", false);
      story.await(() -> hasFinished);
      users = listedLater;
      assertEveryInbox(story, "notice");
      users = USERS.subList(100, USERS.size());
      assertEveryInbox(story);
    }
  }

  @Test
  void norIsOneThatIsErasedAfterThatListing() {
    listedLater = USERS;
    erasesAfterSecondListing = true;
    try (Story story = new Story(1, "fleet.partitions", PARTITIONS)) {
      start(story, story.world.add("operator"), "notice", false);
      story.await(() -> hasFinished);
      assertEveryInbox(story);
    }
  }

  /** As after a forced switch that has kept only the first partition's last writes. */
  @Test
  void itGoesOnWhereItsEndIsNotNoted() {
    users = USERS.stream().filter(user -> Partitioning.partitionOf(user, PARTITIONS) > 0).toList();
    try (Story story = new Story(1, "fleet.partitions", PARTITIONS)) {
      Machine operator = story.world.add("operator");
      primariesOf(story, operator.start())
          .write(0, new MarkJob(7, 0, true), result -> hasFinished = true, this::onStopped);
      story.await(() -> hasFinished);
      operator.kill();

      start(story, operator, "lost", false);
      story.await(() -> hasFinished);
      assertEveryInbox(story, "lost");
    }
  }

  private static Primaries primariesOf(Story story, Environment env) {
    return new Primaries(
        env, new Switchboard(env, 0, Member.NOBODY), story.cluster.managerAddresses, ofSeconds(60));
  }

  private void start(Story story, Machine operator, String body, boolean startsOver) {
    hasFinished = false;
    Environment env = operator.start();
    Primaries primaries = primariesOf(story, env);
    TypedMethod append = story.inbox.contract().method("append");
    new KeyJob(
            env,
            primaries,
            new KeyJob.Plan(
                7, PARTITIONS, 1000, startsOver, Levels.SECOND, user -> append.encode(user, body)),
            this)
        .start();
  }

  private void assertEveryInbox(Story story, String... newestFirst) {
    for (String user : users) {
      List<?> messages = (List<?>) story.client.send("list", user, 10).result();
      assertEquals(
          List.of(newestFirst),
          messages.stream().map(each -> ((Message) each).body()).toList(),
          user);
    }
  }

  @Override
  public void onBegun(Runnable keysAreReady) {
    if (!listsForEver) {
      keysAreReady.run();
    }
  }

  @Override
  public List<String> keysOf(int partition) {
    return users.stream()
        .filter(user -> Partitioning.partitionOf(user, PARTITIONS) == partition)
        .filter(user -> !emptied.contains(partition))
        .toList();
  }

  @Override
  public List<byte[]> groupsOf(int partition) {
    return Collections.nCopies(listedLater.isEmpty() ? 0 : USERS.size(), new byte[] {'-'});
  }

  @Override
  public void listAgain(int partition, Runnable then) {
    users = listedLater;
    if (!listedTwice.add(partition) && erasesAfterSecondListing) {
      emptied.add(partition);
    }
    then.run();
  }

  @Override
  public void onPassed(int keys, boolean now) {
    passedEarlier += now ? 0 : keys;
  }

  @Override
  public void onFailed(String key, String reason) {
    throw new AssertionError(reason);
  }

  @Override
  public void onFinished(long failedCalls) {
    hasFinished = true;
  }

  @Override
  public void onStopped(String reason) {
    throw new AssertionError(reason);
  }
}
