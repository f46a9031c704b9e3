package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.simulation.operators.Upgrades;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Understudy itself is upgraded one process at a time. */
class FeatureLevelTest {
  private static final int OLD = Environment.BUILD_LEVEL;
  private static final int NEW = OLD + 1;

  private final Story story = new Story(1, "fleet.nodes", 4);
  private final StoryOperator operator = new StoryOperator(story);
  private final List<Host> servers =
      Stream.concat(story.cluster.managers.stream(), story.cluster.nodes.stream()).toList();
  private final Host node = story.cluster.nodes.get(3);
  private final Host manager = story.cluster.managers.get(2);

  @AfterEach
  void close() {
    story.close();
  }

  private void restart(Host host, boolean next) {
    Upgrades.install(host, next);
    host.hold(Machine::kill);
    host.release();
    story.run(Duration.ofSeconds(3));
  }

  private void upgradeAllBut(Host... left) {
    for (Host host : servers) {
      if (!List.of(left).contains(host)) {
        restart(host, true);
      }
    }
  }

  /** It also leaves the nodes the time to hear of it. */
  private void awaitNewLevel() {
    story.await(() -> leadersLevel() == NEW);
    story.run(Duration.ofSeconds(8));
  }

  private int leadersLevel() {
    return story.cluster.managers.stream()
        .mapToInt(
            host -> host.manager != null && host.manager.isLeader() ? host.manager.level() : 0)
        .max()
        .orElseThrow();
  }

  private void assertRefused(Host host) {
    host.mayHalt = true;
    Upgrades.install(host, false);
    host.hold(Machine::kill);
    host.release();
    Machine machine = host.loops.get(0);
    story.await(() -> machine.haltReason() != null);
    assertEquals(Levels.tooOld("this process", OLD, NEW), machine.haltReason());
  }

  @Test
  void untilTheLastHasItOneCanGoBack() {
    upgradeAllBut(manager);
    assertEquals(OLD, operator.status().featureLevel());
    assertEquals(
        List.of(
            ("feature level %d waits until every node and manager runs it, and until then you can go"
                    + " back; level %d: manager:2; level %d: 6 processes")
                .formatted(NEW, OLD, NEW)),
        operator.status().warnings());

    servers.forEach(host -> restart(host, false));
    operator.awaitWhole();
    assertEquals(List.of(), operator.status().warnings());
    assertEquals(OLD, operator.status().featureLevel());
  }

  @Test
  void anAbsentNodeCountsUntilItIsRemovedWhateverItRan() {
    upgradeAllBut(manager);
    node.hold(Machine::powerLoss);
    story.run(Duration.ofSeconds(3));
    restart(manager, true);
    assertTrue(operator.status().warnings().toString().contains("absent: node:3"));
    assertEquals(OLD, leadersLevel());

    operator.finish(new OperatorMessage.Drain(3));
    new StoryOperator(story, NEW).finish(new OperatorMessage.RemoveNode(3));
    awaitNewLevel();
  }

  @Test
  void afterwardsAnOlderNodeStopsBeforeItTouchesItsDisk() {
    upgradeAllBut();
    awaitNewLevel();
    story.cluster.managers.forEach(host -> host.hold(Machine::kill));
    node.hold(Machine::kill);
    var files = story.node(3).drive().list();
    node.release();

    assertRefused(node);
    assertEquals(files, story.node(3).drive().list());
  }

  @Test
  void anOlderBuildIsRefusedWithAnEmptyDiskToo() {
    upgradeAllBut();
    awaitNewLevel();
    for (Host host : List.of(node, manager)) {
      host.damaged = true;
      host.hold(Machine::wipe);
      host.release();
      assertRefused(host);
    }
    story.client.append("still served");
  }

  @Test
  void anOlderManagerStopsAtItsOwnLog() {
    upgradeAllBut();
    awaitNewLevel();
    assertRefused(manager);
    restart(manager, true);
    assertEquals(NEW, Objects.requireNonNull(manager.manager).level());
  }

  @Test
  void anOlderOperatorIsRefusedAndAnOlderClientIsNot() {
    upgradeAllBut();
    awaitNewLevel();
    String reason =
        operator.ask(new OperatorMessage.AskStatus(), OperatorMessage.Refused.class).reason();
    assertTrue(reason.contains(Levels.tooOld("the side that dialled", OLD, NEW)), reason);
    story.client.append("from the older build");
  }

  @Test
  void rebuiltManagersLearnTheLevelFromTheNodesThoughOneIsAbsent() {
    upgradeAllBut();
    awaitNewLevel();
    node.hold(Machine::kill);
    for (Host host : story.cluster.managers) {
      host.damaged = true;
      host.mayHalt = true;
      host.hold(Machine::wipe);
    }
    story.cluster.managers.forEach(Host::release);
    StoryOperator newer = new StoryOperator(story, NEW);
    story.run(Duration.ofSeconds(5));
    var rebuild = new OperatorMessage.RebuildManagers(story.cluster.managerAddresses, true);
    newer.ask(rebuild, OperatorMessage.Progress.class);
    story.run(Duration.ofSeconds(3));
    story.expectWriteOff(3);
    newer.ask(
        new OperatorMessage.WriteOff(List.of(3), List.of(), false, true),
        OperatorMessage.Progress.class);
    newer.finish(rebuild);
    awaitNewLevel();
  }
}
