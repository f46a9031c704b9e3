package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.Event;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only proof of a primary's end lets its successor skip the grace. */
class ObituaryTest {
  /** A lease is granted at least every heartbeat, so no grace can end sooner than this. */
  private static final long LEAST_GRACE_MILLIS = 180;

  private static Story settled(long seed) {
    Story story = new Story(seed);
    story.client.append("before");
    story.run(ofSeconds(6));
    story.client.append("connected");
    return story;
  }

  private static long millisToAppend(Story story) {
    long start = story.world.nanos();
    assertEquals(3L, story.client.append("after"));
    return (story.world.nanos() - start) / 1_000_000;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aKilledPrimaryIsReplacedWellWithinItsGrace(long seed) {
    try (Story story = settled(seed)) {
      story.stop(story.primary(), Machine::kill);
      long millis = millisToAppend(story);
      assertTrue(millis < 60, millis + " ms");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void refusedConnectionsAloneLeaveTheGraceAsItIs(long seed) {
    try (Story story = settled(seed)) {
      story.node(story.primary()).setCompanion(false);
      story.stop(story.primary(), Machine::kill);
      long millis = millisToAppend(story);
      assertTrue(millis >= LEAST_GRACE_MILLIS, millis + " ms");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theEndOfAnEarlierLifeSaysNothingOfTheNext(long seed) {
    try (Story story = settled(seed)) {
      int node = story.primary();
      story.stop(node, Machine::kill);
      story.run(ofSeconds(1));
      story.start(node);
      story.awaitWhole(3);
      story.run(ofSeconds(10));
      assertEquals(1, story.count(Seen.decided(Event.Kind.NODE_DEAD)));
      assertNotNull(story.config().member(node));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void nodesThatAreKilledTogetherStayMembers(long seed) {
    try (Story story = settled(seed)) {
      List<Member> members = story.config().members();
      for (Member member : members) {
        story.stop(member.node(), Machine::kill);
        story.run(ofMillis(8));
      }
      story.run(ofSeconds(2));
      assertEquals(members, story.config().members());
    }
  }
}
