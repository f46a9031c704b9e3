package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.became;
import static dev.understudy.simulation.Seen.copyReceived;
import static dev.understudy.simulation.Seen.received;
import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.node.link.PeerMessage.Ack;
import dev.understudy.node.link.PeerMessage.Fitness;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.report.ReportMessage.Register;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that return after the log has been trimmed, and so need a full copy. */
class RepairTest {
  private static final int WRITES = 100;

  /** If it were admitted first, the report would strike off a member that is whole. */
  @Test
  void oneWhoseReportOfDamageIsHeldUpDoesNotCallItselfWhole() {
    try (Story story = Story.withSmallLog(1, "memory", "2KB", "settings.log_bytes", "16KB")) {
      List<Integer> others = List.of(story.primary(), story.backups().get(0));
      int mended = story.backups().get(1);
      Machine machine = story.node(mended);
      outgrowTheLog(story);
      story.stop(mended, Machine::kill);
      story.cluster.nodes.get(mended).mayHalt = true;
      Drive disk = machine.drive();
      disk.list().keySet().stream()
          .filter(name -> name.startsWith("checkpoint"))
          .forEach(disk::delete);
      Seen whole = sent(Ack.class, ack -> ack.fitness() == Fitness.WHOLE).on(machine);
      long before = story.count(whole);
      story.start(mended);
      story.awaitEvent(received(Register.class));
      Runnable heal = story.world.cutOneWay(List.of(machine), story.managers());
      story.awaitEvent(copyReceived());
      story.run(ofSeconds(2));
      assertEquals(before, story.count(whole));
      heal.run();
      story.awaitEvent(whole);
      story.run(ofSeconds(2));
      story.awaitWhole(3);
      others.forEach(story::wipe);
      assertEquals(WRITES, story.client.bodies().size());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aFormerKeepsItsStateWhileTheStandInHasNone(long seed) {
    assertEquals(WRITES + 1, bodiesAfterTheFormersReturn(seed, story -> {}).size());
  }

  /** Only then can a former not catch up from the primary's log. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void alsoIfThePrimarysLogIsDamaged(long seed) {
    List<String> saved = new ArrayList<>();
    List<String> left =
        bodiesAfterTheFormersReturn(
            seed,
            story -> {
              story.client.append("after the damage");
              saved.addAll(story.client.bodies());
              story.damage(story.primary(), "x".repeat(500));
            });

    assertTrue(saved.size() > WRITES + 1);
    assertEquals(saved, left);
  }

  /** The last whole disk is lost in the end. */
  private static List<String> bodiesAfterTheFormersReturn(long seed, Consumer<Story> before) {
    try (Story story =
        Story.withSmallLog(
            seed,
            "memory",
            "2KB",
            "settings.log_bytes",
            "16KB",
            "fleet.nodes",
            4,
            "fleet.ballast",
            "20GB")) {
      int last = story.primary();
      List<Integer> formers = story.backups();
      story.client.append("in the formers' state");
      formers.forEach(former -> story.stop(former, Machine::kill));
      outgrowTheLog(story);
      before.accept(story);
      formers.forEach(story::start);
      story.awaitEvent(
          became(Activity.FOLLOWING)
              .on(story.node(formers.get(0)), story.node(formers.get(1)))
              .in(0));
      story.run(ofSeconds(5));

      story.wipe(last);
      return story.client.bodies();
    }
  }

  private static void outgrowTheLog(Story story) {
    for (int write = 0; write < WRITES; write++) {
      story.client.append("x".repeat(500));
    }
    story.run(ofSeconds(2));
  }
}
