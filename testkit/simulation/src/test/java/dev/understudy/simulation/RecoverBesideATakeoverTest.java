package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.node.link.PeerMessage.Fetched;
import dev.understudy.node.link.PeerMessage.Open;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A former has the only state, and its log ends in an opening that reached nobody. The only member
 * is a stand-in, so each takeover that hears it replaces that entry.
 */
class RecoverBesideATakeoverTest {
  private record Cast(int former, int standIn) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void itIsRefusedIfATakeoverReplacesTheEntryThatItWouldKeep(long seed) {
    try (Story story = story(seed)) {
      Cast cast = leaveALoneOpening(story);
      StoryOperator operator = new StoryOperator(story);
      Recover accept = dryRun(operator, cast);
      beginATakeoverThatWaits(story, cast);

      Seen opens = Seen.became(Activity.LEADING).on(story.node(cast.former));
      long openings = story.count(opens);
      story.world.after(
          ofMillis(100),
          () -> {
            deafenTheStandIn(story, cast);
            story.node(cast.standIn).drive().stall(false);
          });
      Reply reply = operator.ask(accept, Reply.class);
      assertEquals(openings + 1, story.count(opens));

      story.world.heal();
      assertEquals(List.of("before", "on the stand-in"), story.client.bodies());
      assertTrue(assertInstanceOf(Refused.class, reply).reason().contains("has changed"));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aTakeoverThatNeverEndsDoesNotKeepItWaiting(long seed) {
    try (Story story = story(seed)) {
      Cast cast = leaveALoneOpening(story);
      StoryOperator operator = new StoryOperator(story);
      Recover accept = dryRun(operator, cast);
      beginATakeoverThatWaits(story, cast);

      assertTrue(operator.ask(accept, Recovery.class).done());
      story.node(cast.standIn).drive().stall(false);
      assertEquals(List.of("before", "on the stand-in"), story.client.bodies());
    }
  }

  /** Such managers may not end the term, so the takeover can end after any answer. */
  @ParameterizedTest
  @ValueSource(longs = {100, 400, 700, 900, 1200})
  void norDoesOneStrandThePartitionUnderDoubtedManagers(long endsAfterMillis) {
    try (Story story = story(1)) {
      Cast cast = leaveALoneOpening(story);
      beginATakeoverThatWaits(story, cast);
      story.cluster.managers.forEach(manager -> manager.hold(Machine::powerLoss));
      story.cluster.managers.forEach(Host::release);
      story.run(ofSeconds(10));
      StoryOperator operator = new StoryOperator(story);
      Recover accept = dryRun(operator, cast);
      story.world.after(
          ofMillis(endsAfterMillis), () -> story.node(cast.standIn).drive().stall(false));

      if (operator.ask(accept, Reply.class) instanceof Refused) {
        operator.recover();
      }

      assertEquals(List.of("before", "on the stand-in"), story.client.bodies());
    }
  }

  /** The ballast keeps the stand-in copying. */
  private static Story story(long seed) {
    return Story.withSmallLog(
        seed,
        "memory",
        "2KB",
        "fleet.nodes",
        4,
        "fleet.ballast",
        "20GB",
        "settings.disk_stall",
        "60s");
  }

  private static Cast leaveALoneOpening(Story story) {
    story.client.append("before");
    int former = story.backups().get(0);
    story.backups().forEach(backup -> story.stop(backup, Machine::powerLoss));
    story.client.append("on the stand-in");
    Cast cast = new Cast(former, story.standIn());
    story.await(() -> story.config().evidence().vouchers().isEmpty());
    story.stop(story.primary(), Machine::powerLoss);
    story.run(ofSeconds(5));

    story.start(former);
    story.awaitEvent(Seen.sent(Fetched.class).on(story.node(cast.standIn)));
    deafenTheStandIn(story, cast);
    story.run(ofSeconds(1));
    story.stop(former, Machine::kill);
    story.start(former);
    story.run(ofSeconds(5));
    return cast;
  }

  private static void deafenTheStandIn(Story story, Cast cast) {
    story.world.cutOneWay(List.of(story.node(cast.former)), List.of(story.node(cast.standIn)));
  }

  private static Recover dryRun(StoryOperator operator, Cast cast) {
    Recovery offer = operator.ask(new Recover(0, 0), Recovery.class);
    assertEquals(cast.former, offer.source());
    return new Recover(0, offer.version());
  }

  private static void beginATakeoverThatWaits(Story story, Cast cast) {
    story.node(cast.standIn).drive().stall(true);
    story.world.heal();
    story.awaitEvent(Seen.received(Open.class).on(story.node(cast.standIn)));
  }
}
