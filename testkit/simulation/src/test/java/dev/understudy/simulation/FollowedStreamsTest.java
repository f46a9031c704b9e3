package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.archive.LogTail;
import dev.understudy.state.archive.PollTime;
import dev.understudy.state.machine.Position;
import dev.understudy.state.reach.MemberLocations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What only a reader of streams meets. */
class FollowedStreamsTest {
  private static final int PARTITIONS = 600;
  private static final int USERS = 40;

  /** It follows every partition from its start. */
  private static final class Reader implements LogTail.Listener {
    final Machine machine;
    final long[] lastIndexes = new long[PARTITIONS];
    final BitSet caughtUp = new BitSet();
    final List<String> mishaps = new ArrayList<>();
    int writes;
    int partitionWithoutRoom = -1;
    private final MemberLocations locations;

    Reader(Story story) {
      machine = story.world.add("reader");
      Environment env = machine.start();
      Switchboard switchboard = new Switchboard(env, 0, Member.NOBODY);
      locations = new MemberLocations(env, switchboard, story.cluster.managerAddresses);
      LogTail.start(env, switchboard, Collections.nCopies(PARTITIONS, Position.EMPTY), this);
    }

    @Override
    public void locate(int partition, Consumer<List<Address>> then) {
      locations.lookUp(partition, true, then);
    }

    @Override
    public void onEntries(int partition, Entries run, byte[] schema) {
      if (run.firstIndex() != lastIndexes[partition] + 1) {
        mishaps.add("partition " + partition + " went on at " + run.firstIndex());
      }
      lastIndexes[partition] = run.lastIndex();
      writes += LogMessage.entriesOf(run).stream().mapToInt(each -> each.writes().size()).sum();
    }

    @Override
    public void onCaughtUp(int partition, PollTime time) {
      caughtUp.set(partition);
    }

    @Override
    public void onBroken(int partition, LogTail.Break cause) {
      mishaps.add("partition " + partition + " is " + cause);
    }

    @Override
    public boolean hasRoom(int partition) {
      return partition != partitionWithoutRoom;
    }
  }

  private static Story story(int streams, Object... more) {
    Object[] usual = {
      "settings.store", "disk", "fleet.partitions", PARTITIONS, "settings.streams", streams
    };
    return new Story(1, Stream.concat(Stream.of(usual), Stream.of(more)).toArray());
  }

  private static void appendToAll(Story story) {
    IntStream.range(0, USERS)
        .mapToObj(user -> story.client.send("append", "u" + user, "x"))
        .toList()
        .forEach(StoryClient.Pending::result);
  }

  /** With no streams the partitions are gathered, one stream is divided, and many are merged. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "30, true", "0, false", "1, false", "30, false"})
  void itFinishesTheLogsThatHaveEnded(int streams, boolean beganBefore) {
    try (Story story = story(streams, "settings.regroup", 2)) {
      Reader early = beganBefore ? new Reader(story) : null;
      story.run(ofMillis(300));
      if (early != null) {
        early.machine.pause();
      }
      int rounds = 0;
      long before = story.configs().distinct().count();
      do {
        appendToAll(story);
        assertTrue(++rounds < 200, "nothing is regrouped");
        story.run(ofMillis(100));
      } while (story.configs().distinct().count() == before);
      appendToAll(story);
      Reader reader = early == null ? new Reader(story) : early;
      reader.machine.resume();
      story.run(ofSeconds(10));

      assertEquals(List.of(), reader.mishaps);
      assertTrue(reader.writes >= (rounds + 1) * USERS, reader.writes + " writes");
      assertEquals(PARTITIONS, reader.caughtUp.cardinality());
    }
  }

  @Test
  void itFinishesALogThatHasEndedAtTheOnlyMemberThatHasIt() {
    try (Story story = story(1, "settings.regroup", 2)) {
      int keeper = story.primary();
      appendToAll(story);
      story.await(() -> story.configs().distinct().count() > 1);
      for (int node : List.of((keeper + 1) % 3, (keeper + 2) % 3)) {
        story.wipe(node);
        story.start(node);
        story.run(ofSeconds(10));
      }
      assertTrue(story.configs().anyMatch(config -> config.primary().node() != keeper));

      Reader reader = new Reader(story);
      story.run(ofSeconds(10));

      assertEquals(List.of(), reader.mishaps);
      assertEquals(USERS, reader.writes);
    }
  }

  /**
   * Its reads wait for its writes, and are answered while an entry is being applied. They take so
   * long that it is sought alone.
   */
  @Test
  void itFindsAPartitionThatAlwaysHasWritesUnderWay() {
    try (Story story = story(1, "fleet.disk_sync", "100ms")) {
      String busy = userIn(0);
      story.client.send("append", busy, "x").result();
      Reader reader = new Reader(story);
      for (int write = 0; write < 1000; write++) {
        story.client.send("append", busy, "x");
        story.run(ofMillis(4));
      }
      assertEquals(PARTITIONS, reader.caughtUp.cardinality());
    }
  }

  /** The first partition's read, which the search waits for, is slow. */
  @Test
  void itIsNotCalledCaughtUpWhileItIsBeingSought() {
    try (Story story = story(1, "fleet.disk_sync", "200ms")) {
      String busy = userIn(0);
      story.client.send("append", busy, "x").result();
      Reader reader = new Reader(story);
      for (int write = 0; write < 100 && !reader.caughtUp.get(0); write++) {
        story.client.send("append", busy, "x");
        story.run(ofMillis(50));
      }
      assertTrue(reader.lastIndexes[0] > 0);
    }
  }

  @Test
  void aPartitionWithoutRoomHoldsUpNoOtherAndLosesNothing() {
    try (Story story = story(1)) {
      Reader reader = new Reader(story);
      story.run(ofSeconds(1));
      reader.partitionWithoutRoom = 0;
      for (int write = 0; write < 10; write++) {
        story.client.send("append", userIn(0), "x").result();
        story.client.send("append", userIn(1), "x").result();
        story.run(ofMillis(500));
      }
      assertEquals(List.of(2L, 11L), List.of(reader.lastIndexes[0], reader.lastIndexes[1]));

      reader.partitionWithoutRoom = -1;
      story.run(ofSeconds(2));
      assertEquals(20, reader.writes);
      assertEquals(List.of(), reader.mishaps);
    }
  }

  @Test
  void itAsksOnceForAStreamHoweverManyPartitionsAreWritten() {
    try (Story story = story(3)) {
      Reader reader = new Reader(story);
      story.run(ofSeconds(2));
      long before = story.count(Seen.sent(LogMessage.Found.class));
      appendToAll(story);
      story.run(ofSeconds(2));
      assertEquals(USERS, reader.writes);
      assertTrue(story.count(Seen.sent(LogMessage.Found.class)) - before <= 2 * 3);
    }
  }

  private static String userIn(int partition) {
    return IntStream.iterate(0, next -> next + 1)
        .mapToObj(number -> "k" + number)
        .filter(name -> Partitioning.partitionOf(name, PARTITIONS) == partition)
        .findFirst()
        .orElseThrow();
  }
}
