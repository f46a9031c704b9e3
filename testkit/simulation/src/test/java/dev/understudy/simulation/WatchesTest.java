package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Cursor;
import dev.understudy.client.FeedCursor;
import dev.understudy.client.FeedReader;
import dev.understudy.client.Watches;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.CallMessage.ReadRequest;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventPage.Verdict;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.events.WatchMessage;
import dev.understudy.simulation.inboxes.EmittingInbox;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How events reach a client that makes no other call. */
class WatchesTest {
  private static final Seen READ = Seen.received(CallMessage.ReadRequest.class);

  private static Story story(Object... more) {
    return new Story(
        1, Stream.concat(Stream.of("settings.inbox_events", true), Stream.of(more)).toArray());
  }

  private static Follower follow(Story story, StoryClient reader) {
    Follower follower = new Follower(reader.client, Story.USER, Cursor.OLDEST);
    story.run(ofMillis(100));
    return follower;
  }

  private static List<?> bodies(Follower follower) {
    return follower.values.stream()
        .map(value -> ((Map<?, ?>) Objects.requireNonNull(value)).get("body"))
        .toList();
  }

  private static void assertArrives(Story story, Follower follower, String body, Duration within) {
    story.client.append(body);
    story.run(within);
    assertTrue(bodies(follower).contains(body), body + " is not among " + bodies(follower));
  }

  @Test
  void aWatchMakesNoReadsAndIsForgottenOnceItEnds() {
    try (Story story = story()) {
      StoryClient reader = new StoryClient(story);
      Follower follower = follow(story, reader);
      long reads = story.count(READ);
      story.run(ofSeconds(30));
      assertArrives(story, follower, "first", ofMillis(1));
      assertArrives(story, follower, "second", ofMillis(1));
      assertEquals(reads, story.count(READ));

      follower.stop();
      story.run(ofSeconds(11));
      long messages = story.count(Seen.sent(WatchMessage.class));
      story.client.append("unwatched");
      story.run(ofSeconds(5));
      assertEquals(messages, story.count(Seen.sent(WatchMessage.class)));
    }
  }

  @Test
  void watchesAreBoundedByTheHeapAndGiveTheirRoomBack() {
    BoundService room = Services.bind(StoredCallsAndEventsTest.Lasting.class);
    try (HeapRig rig = new HeapRig(room, room)) {
      rig.state = rig.state.withCalls(rig.state.calls().within(160 << 20));
      rig.restartAll(room);
      Machine greedy = rig.world.add("greedy");
      assertEquals(24_000, refusedOf(350_000, rig, greedy), 3000);
      greedy.kill();
      rig.run(2);
      assertEquals(0, refusedOf(10_000, rig, rig.world.add("modest")));
    }
  }

  private static int refusedOf(int keys, HeapRig rig, Machine reader) {
    int[] refused = {0};
    Watches watches = rig.connect(reader.start()).watches();
    Watches.Reader counter =
        new Watches.Reader() {
          @Override
          public void onPage(EventPage page) {}

          @Override
          public void onFailed(String reason) {
            refused[0]++;
          }
        };
    for (int key = 0; key < keys; key++) {
      watches.await("k" + key, Cursor.OLDEST, 1, counter);
    }
    rig.run(5);
    return refused[0];
  }

  /** A reader that starts from a time would find that write in neither the state nor the events. */
  @ParameterizedTest
  @ValueSource(strings = {"store", "key", "heap"})
  void noReadPassesAWriteThatHasItsDate(String state) {
    try (Story story = story("settings.inbox_state", state)) {
      story.client.append("first");
      story.client.send("append", Story.USER, "second");
      assertEquals(2L, ((Number) story.client.send("unread", Story.USER).result()).longValue());
    }
  }

  @Test
  void aReaderThatWasBusyForAMomentNeedsNoRead() {
    try (Story story = story()) {
      StoryClient reader = new StoryClient(story);
      Follower before = follow(story, reader);
      assertArrives(story, before, "first", ofMillis(1));
      before.stop();
      story.client.append("second");
      story.client.append("third");
      story.run(ofMillis(20));
      long reads = story.count(READ);
      Follower soon = new Follower(reader.client, Story.USER, before.cursors.get(0));
      assertArrives(story, soon, "fourth", ofMillis(1));
      assertEquals(reads, story.count(READ));

      story.run(ofSeconds(1));
      Follower late = new Follower(reader.client, Story.USER, before.cursors.get(0));
      story.run(ofMillis(20));
      assertEquals(reads + 1, story.count(READ));
      assertEquals(List.of("second", "third", "fourth"), bodies(soon));
      assertEquals(bodies(soon), bodies(late));
    }
  }

  @Test
  void aWriteThatRanWhileNobodyWatchedIsNotSkipped() {
    try (Story story = story()) {
      StoryClient leaving = new StoryClient(story);
      StoryClient coming = new StoryClient(story);
      Follower before = follow(story, leaving);
      assertArrives(story, before, "first", ofMillis(1));
      coming.bodies();
      Machine backup = story.node(story.backups().get(0));

      backup.pause();
      story.client.sendAppend("watched");
      story.run(ofMillis(2));
      leaving.machine.kill();
      story.run(ofMillis(30));
      story.client.sendAppend("unwatched");
      story.run(ofMillis(2));
      Follower brief = new Follower(coming.client, Story.USER, before.cursors.get(0));
      story.run(ofMillis(2));
      // Its client keeps the pushes for the next reader.
      brief.stop();
      story.client.sendAppend("watched again");
      story.run(ofMillis(2));
      backup.resume();
      story.run(ofMillis(20));
      Follower after = new Follower(coming.client, Story.USER, before.cursors.get(0));
      story.run(ofSeconds(1));

      assertEquals(List.of("watched", "unwatched", "watched again"), bodies(after));
    }
  }

  @Test
  void nothingIsShownBeforeItIsCommitted() {
    try (Story story = story()) {
      Follower follower = follow(story, new StoryClient(story));
      int primary = story.primary();
      List<Machine> backups = story.backups().stream().map(story::node).toList();
      story.world.cut(List.of(story.node(primary)), backups);
      new StoryClient(story, ofMillis(50).toNanos()).sendAppend("never committed");
      story.run(ofMillis(100));
      Follower reading = follow(story, new StoryClient(story));
      story.stop(primary, Machine::powerLoss);
      assertArrives(story, follower, "saved", ofSeconds(1));
      assertEquals(List.of("saved"), bodies(follower));
      assertEquals(List.of("saved"), bodies(reading));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "power", "pause", "cut from peers", "drain"})
  void aWatchFollowsItsPartitionAndThenNeedsNoReads(String fault) {
    try (Story story = story("fleet.nodes", 4)) {
      StoryClient reader = new StoryClient(story);
      Follower follower = follow(story, reader);
      assertArrives(story, follower, "before", ofMillis(1));
      int old = story.primary();
      Machine primary = story.node(old);
      switch (fault) {
        case "kill" -> story.stop(old, Machine::kill);
        case "power" -> story.stop(old, Machine::powerLoss);
        case "pause" -> primary.pause();
        case "drain" -> new StoryOperator(story).finish(new OperatorMessage.Drain(old));
        default ->
            story.world.cut(
                List.of(primary),
                story.world.machines().stream()
                    .filter(each -> each != primary && each != reader.machine)
                    .toList());
      }
      assertArrives(story, follower, "during", ofMillis(fault.equals("kill") ? 100 : 1000));
      story.run(ofSeconds(5));
      long reads = story.count(READ);
      assertArrives(story, follower, "after", ofMillis(1));
      assertEquals(reads, story.count(READ));
      assertEquals(List.of("before", "during", "after"), bodies(follower));
    }
  }

  @Test
  void aPrimaryThatDoesNotKnowOfItsSuccessorIsToldToForgetTheWatches() {
    try (Story story = story()) {
      StoryClient reader = new StoryClient(story);
      Follower follower = follow(story, reader);
      Machine primary = story.node(story.primary());
      story.world.cut(
          List.of(primary),
          story.world.machines().stream()
              .filter(each -> each != primary && each != reader.machine)
              .toList());
      assertArrives(story, follower, "from the successor", ofSeconds(1));
      assertEquals(1, story.count(Seen.received(WatchMessage.Unwatch.class)));
    }
  }

  @Test
  void aWatcherThatCannotReachThePrimaryReadsThroughABackup() {
    try (Story story = story()) {
      StoryClient reader = new StoryClient(story);
      Follower follower = follow(story, reader);
      story.world.cut(List.of(reader.machine), List.of(story.node(story.primary())));
      story.run(ofSeconds(10));
      story.client.append("relayed");
      story.await(() -> !follower.values.isEmpty() || follower.verdict != Verdict.HOLDS);
      story.world.heal();
      story.run(ofSeconds(6));
      assertEquals(List.of("relayed"), bodies(follower));
      assertArrives(story, follower, "pushed", ofMillis(1));
    }
  }

  @Test
  void aCursorThatARecoveryGaveUpSaysSo() {
    try (Story story = story()) {
      StoryClient reader = new StoryClient(story);
      Follower follower = follow(story, reader);
      Indexer indexer = new Indexer(reader, FeedCursor.OLDEST);
      List<Integer> lost = List.of(story.primary(), story.backups().get(1));
      int source = story.backups().get(0);
      story.client.append("kept");
      story.stop(source, Machine::powerLoss);
      story.client.append("given up");
      story.run(ofMillis(100));
      lost.forEach(story::wipe);
      lost.forEach(story::start);
      story.start(source);
      new StoryOperator(story).recover();
      story.client.append("anew");
      story.run(ofSeconds(2));

      assertEquals(List.of("kept", "given up"), bodies(follower));
      assertEquals(Verdict.LOST, follower.verdict);
      assertEquals(Verdict.LOST, indexer.verdict);
      Follower earlier = new Follower(reader.client, Story.USER, follower.cursors.get(0));
      story.run(ofMillis(100));
      assertEquals(List.of("anew"), bodies(earlier));
    }
  }

  @Test
  void aFeedOfManyPartitionsNeedsNoReadForAnEventAndKeepsEachBatchsCursor() {
    try (Story story =
        story("settings.store", "disk", "fleet.partitions", 600, "settings.streams", 3)) {
      List<String> users = IntStream.range(0, 50).mapToObj(each -> "u" + each).toList();
      Indexer indexer = new Indexer(new StoryClient(story), FeedCursor.OLDEST);
      story.run(ofSeconds(1));
      users.forEach(user -> story.client.send("append", user, "first").result());
      story.run(ofMillis(100));
      FeedCursor between = indexer.cursor;
      String saved = between.toString();
      long reads = story.count(Seen.sent(ReadRequest.class));

      users.forEach(user -> story.client.send("append", user, "second").result());
      story.run(ofMillis(100));

      assertEquals(users, indexer.keys.subList(50, indexer.keys.size()));
      assertEquals(reads, story.count(Seen.sent(ReadRequest.class)));
      assertEquals(saved, between.toString());
      assertEquals(FeedCursor.parse(saved), between);
    }
  }

  @Test
  void aFeedGoesOnFromItsCursorAndSaysIfThatIsTooOld() {
    try (Story story = story("fleet.partitions", 4)) {
      StoryClient reader = new StoryClient(story);
      Indexer first = new Indexer(reader, FeedCursor.OLDEST);
      story.run(ofMillis(100));
      story.client.append("first");
      story.await(() -> first.keys.size() == 1);
      first.feed.close();
      List<String> keys = IntStream.range(0, 20).mapToObj(i -> "u" + i).sorted().toList();
      keys.forEach(key -> story.client.send("append", key, "hi").await());
      story.stop(story.primary(), Machine::kill);

      Indexer second = new Indexer(reader, FeedCursor.parse(first.cursor.toString()));
      story.run(ofSeconds(10));
      assertEquals(keys, second.keys.stream().sorted().toList());
      Indexer late = new Indexer(reader, first.cursor);
      Indexer current = new Indexer(reader, second.cursor);
      story.client.append("last");
      story.run(ofMillis(100));
      assertEquals(Verdict.TOO_OLD, late.verdict);
      assertEquals(List.of(Story.USER), current.keys);
    }
  }

  @Test
  void aFeedThatIsSeveralPagesBehindGetsThemAll() {
    try (Story story = story()) {
      IntStream.range(0, 1500)
          .mapToObj(i -> story.client.send("append", "u" + i, "hi"))
          .toList()
          .forEach(StoryClient.Pending::await);
      Indexer late = new Indexer(story.client, FeedCursor.OLDEST);
      story.run(ofMillis(100));
      assertEquals(1500, late.keys.size());
      assertEquals(1500, late.keys.stream().distinct().count());
    }
  }

  /** The cursor of a feed's first batch, which most partitions have not added to. */
  private static FeedCursor earlyCursor(Story story) {
    Indexer first = new Indexer(story.client, FeedCursor.OLDEST);
    story.await(() -> !first.keys.isEmpty());
    first.feed.close();
    return first.cursors.get(0);
  }

  @Test
  void anEarlyCursorBecomesTooOldForThePartitionsThatHadNotAnswered() {
    try (Story story = story("fleet.partitions", 12)) {
      List<String> keys = IntStream.range(0, 40).mapToObj(i -> "u" + i).toList();
      keys.forEach(key -> story.client.send("append", key, "long ago").await());
      story.run(ofSeconds(2 * EmittingInbox.KEEP_SECONDS));
      keys.forEach(key -> story.client.send("append", key, "hi").await());
      FeedCursor saved = earlyCursor(story);

      Indexer soon = new Indexer(story.client, saved);
      story.run(ofSeconds(2 * EmittingInbox.KEEP_SECONDS));
      Indexer late = new Indexer(story.client, saved);
      story.run(ofSeconds(1));

      assertEquals(Verdict.HOLDS, soon.verdict);
      assertTrue(!soon.keys.isEmpty());
      assertEquals(Verdict.TOO_OLD, late.verdict);
    }
  }

  private static Story crowd() {
    return story(
        "settings.store", "disk", "settings.auto_streams", true, "fleet.partitions", 60_000);
  }

  /** Its link needs about twice its time-out to ask every partition of a crowd. */
  private static Indexer slowIndexer(Story story) {
    StoryClient reader = new StoryClient(story, ofSeconds(8).toNanos());
    reader.machine.limitNetwork(1);
    return new Indexer(reader, FeedCursor.OLDEST, false);
  }

  @Test
  void aFeedThatDoesNotWaitMayNeedLongerThanATimeOutForAllPartitions() {
    try (Story story = crowd()) {
      Indexer once = slowIndexer(story);
      story.run(ofSeconds(40));

      assertEquals(1, once.cursors.size());
    }
  }

  @Test
  void thousandsOfPartitionsThatAreDownDoNotKeepTheOthersFromTheirTurns() {
    try (Story story =
        story(
            "settings.store",
            "disk",
            "settings.auto_streams",
            true,
            "fleet.partitions",
            15_000,
            "fleet.replicas",
            1)) {
      List<String> users =
          IntStream.range(0, 60)
              .mapToObj(i -> "u" + i)
              .filter(user -> story.config(user).primary().node() != 0)
              .toList();
      users.forEach(user -> story.client.send("append", user, "hi").await());
      story.stop(0, Machine::kill);
      Indexer indexer = new Indexer(story.client, FeedCursor.OLDEST);
      story.run(ofSeconds(2));

      assertEquals(Set.copyOf(users), Set.copyOf(indexer.keys));
      story.start(0);
    }
  }

  @Test
  void aFeedFromTheOldestTakesWhatIsLeftForAsLongAsItsPartitionsKeepAnswering() {
    try (Story story = crowd()) {
      IntStream.range(0, 100)
          .mapToObj(i -> story.client.send("append", "u" + i, "hi"))
          .toList()
          .forEach(StoryClient.Pending::await);
      Indexer once = slowIndexer(story);
      story.run(ofSeconds(40));

      assertEquals(Verdict.HOLDS, once.verdict);
      assertTrue(!once.keys.isEmpty() && once.keys.size() < 100, once.keys.size() + " were left");
    }
  }

  @Test
  void aFeedThatIsCutOffFromItsStartIsToldOfWhatExpired() {
    try (Story story = story()) {
      StoryClient reader = new StoryClient(story);
      Runnable mend = story.world.cut(story.nodes(), List.of(reader.machine));
      Indexer indexer = new Indexer(reader, FeedCursor.OLDEST);
      story.client.append("missed");
      story.run(ofSeconds(3 * EmittingInbox.KEEP_SECONDS));
      mend.run();
      story.run(ofSeconds(5));

      assertEquals(Verdict.TOO_OLD, indexer.verdict);
    }
  }

  @Test
  void aClientKeepsNothingOfAFeedThatHasCaughtUpAndEnded() {
    try (Story story = story()) {
      story.client.append("only");
      Indexer once = new Indexer(story.client, FeedCursor.OLDEST, false);
      story.run(ofSeconds(1));
      assertEquals(List.of(Story.USER), once.keys);

      WeakReference<FeedReader> feed = new WeakReference<>(once.feed);
      once.feed = null;
      // The JVM skips a collection while another test's native call holds an array. No emulated
      // time passes here, so a client that keeps the feed keeps it through all of them.
      for (int tries = 0; tries < 20 && !feed.refersTo(null); tries++) {
        System.gc();
      }
      assertTrue(feed.refersTo(null));
    }
  }

  private static final class Indexer implements FeedReader.Reader {
    FeedReader feed;
    final boolean waits;
    final List<String> keys = new ArrayList<>();
    final List<FeedCursor> cursors = new ArrayList<>();
    FeedCursor cursor;
    Verdict verdict = Verdict.HOLDS;

    Indexer(StoryClient reader, FeedCursor after) {
      this(reader, after, true);
    }

    Indexer(StoryClient reader, FeedCursor after, boolean waits) {
      this.waits = waits;
      cursor = after;
      feed = new FeedReader(reader.client.watches(), after, waits);
      feed.next(this);
    }

    @Override
    public void onEvents(List<StoredEvent> events, FeedCursor behind) {
      events.forEach(event -> keys.add(event.key()));
      cursor = behind;
      cursors.add(behind);
      if (waits || !events.isEmpty()) {
        feed.next(this);
      }
    }

    @Override
    public void onBadCursor(int partition, Verdict told) {
      verdict = told;
    }

    @Override
    public void onFailed(String reason) {
      assertEquals("the feed is closed", reason);
    }
  }
}
