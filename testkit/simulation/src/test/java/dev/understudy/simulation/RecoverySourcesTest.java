package dev.understudy.simulation;

import static dev.understudy.simulation.RebuildTest.wipeManagers;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.RecoverAll;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.operations.OperatorMessage.RecoveryOfAll;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.WriteOff;
import dev.understudy.simulation.RebuildTest.Command;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery finds the writes on nodes that the partition no longer counts on. */
class RecoverySourcesTest {
  @Test
  void oneWhoseDiskHasStalledIsWaitedFor() {
    try (Story story = new Story(1)) {
      story.client.append("kept");
      int stalled = story.primary();
      story.node(stalled).drive().stall(true);
      story.backups().forEach(node -> story.stop(node, Machine::powerLoss));
      story.run(ofSeconds(10));
      StoryOperator operator = new StoryOperator(story);

      String reason = operator.ask(new RecoverAll(0), Refused.class).reason();

      assertTrue(reason.contains("node:" + stalled + ", which is up"), reason);
      story.node(stalled).drive().stall(false);
      assertEquals(List.of("kept"), story.client.bodies());
    }
  }

  @Test
  void recoveredPartitionsWaitForTheSecondCopiesThatAreUp() {
    try (Story story =
        new Story(1, "fleet.nodes", 5, "fleet.partitions", 30, "fleet.ballast", "20GB")) {
      story.client.append("kept");
      story.cluster.nodes.forEach(host -> host.hold(Machine::powerLoss));
      List.of(0, 1, 2, 3).forEach(story::start);
      story.run(ofSeconds(10));
      story.leaveTheModel();
      StoryOperator operator = new StoryOperator(story);
      long dryRun = operator.ask(new RecoverAll(0), RecoveryOfAll.class).version();
      assertTrue(operator.ask(new RecoverAll(dryRun), RecoveryOfAll.class).recovered() > 10);
      story.client.append("on two disks");
      story.run(ofSeconds(3));
      assertEquals(0, story.count(Seen.decided(Event.Kind.ONE_COPY)));
    }
  }

  @Test
  void aReplacedNodeThatHasOnlyJustResumed() {
    try (Story story = new Story(1, "fleet.nodes", 5, "settings.copy_delay", "1s")) {
      story.client.append("kept");
      int away = story.backups().get(0);
      story.node(away).pause();
      story.await(() -> !story.config().names(away));
      story.config().nodes().forEach(node -> story.stop(node, Machine::powerLoss));
      story.run(ofSeconds(15));

      story.node(away).resume();

      assertEquals(away, new StoryOperator(story).ask(new Recover(0, 0), Recovery.class).source());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDryRunGoesOnWithTheNextLeader(boolean resumes) {
    try (Story story = new Story(1)) {
      story.client.append("kept");
      List.of(0, 1, 2).forEach(node -> story.stop(node, Machine::powerLoss));
      story.start(0);
      story.run(ofSeconds(10));
      Machine leader = story.managers().get(story.cluster.managerLeader());
      story.world.after(ofMillis(300), leader::pause);
      if (resumes) {
        story.world.after(ofSeconds(3), leader::resume);
      }

      assertEquals(
          1, new StoryOperator(story).ask(new RecoverAll(0), RecoveryOfAll.class).remaining());
    }
  }

  @Test
  void theNextLeaderTellsThatARecoveryWasCarriedOut() {
    try (Story story = new Story(1)) {
      story.client.append("kept");
      List.of(0, 1, 2).forEach(node -> story.stop(node, Machine::powerLoss));
      List.of(0, 1).forEach(story::start);
      StoryOperator operator = new StoryOperator(story);
      RecoverAll repeat = new RecoverAll(operator.recoverAll().version());
      story.cluster.managers.get(story.cluster.managerLeader()).hold(Machine::kill);

      assertEquals(1, operator.ask(repeat, RecoveryOfAll.class).recovered());
    }
  }

  @Test
  void aStandInThatARebuildHasMadeAFormer() {
    try (Story story = new Story(1, "fleet.replicas", 2, "fleet.ballast", "20GB")) {
      List<Integer> first = story.config().nodes();
      story.client.append("on both members");
      story.stop(story.backups().get(0), Machine::kill);
      story.client.append("on the stand-in");
      story.wipe(story.primary());
      wipeManagers(story, 2);
      first.forEach(story::start);
      new Command(story).run(true);

      new StoryOperator(story).recover();

      assertEquals(List.of("on both members", "on the stand-in"), story.client.bodies());
    }
  }

  @Test
  void nodesThatARebuildMissedAndWhoseWritesAreOfATermThatItKnew() {
    try (Story story =
        new Story(1, "fleet.nodes", 7, "fleet.racks", 7, "settings.copy_delay", "1s")) {
      story.client.append("early");
      List<Integer> first = story.backups();
      first.forEach(node -> story.stop(node, Machine::kill));
      story.client.append("between");
      story.awaitWhole(3);
      story.client.append("late");
      List<Integer> late = story.backups();
      story.stop(story.primary(), Machine::powerLoss);
      late.forEach(node -> story.stop(node, Machine::powerLoss));
      story.leaveTheModel();
      wipeManagers(story, 3);
      new Command(story).startAndInterrupt();
      first.forEach(story::start);
      story.run(ofSeconds(5));
      StoryOperator operator = new StoryOperator(story);
      operator.ask(new WriteOff(List.of(), List.of(), true, true), Progress.class);
      operator.recover();
      story.awaitWhole(3);
      late.forEach(story::start);
      story.run(ofSeconds(10));
      story.config().members().forEach(each -> story.stop(each.node(), Machine::kill));

      operator.recover();

      assertEquals(List.of("early", "between", "late"), story.client.bodies());
    }
  }
}
