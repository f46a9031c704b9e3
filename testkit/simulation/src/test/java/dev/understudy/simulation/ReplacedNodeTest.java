package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.decided;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.log.LogSettings;
import dev.understudy.node.Node;
import dev.understudy.node.NodeOptions;
import dev.understudy.node.Timing;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.operations.Event;
import dev.understudy.state.StateSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node is started on another machine, while its old process runs on out of the managers' sight.
 */
class ReplacedNodeTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOldProcessAcknowledgesNothingInTheNewOnesName(boolean managersReboot) {
    try (Story story = new Story(1)) {
      int node = story.backups().get(0);
      List<Integer> others = List.of(story.primary(), story.backups().get(1));
      Machine replacement = replace(story, node, true);
      if (managersReboot) {
        story.cluster.managers.forEach(manager -> manager.hold(Machine::powerLoss));
        story.cluster.managers.forEach(Host::release);
        story.run(ofSeconds(5));
      }
      reconnectToPeers(story, node);
      replacement.pause();
      story.run(ofSeconds(3));
      story.client.append("while the new one is paused");
      others.forEach(each -> story.stop(each, Machine::kill));
      story.stop(node, Machine::kill);
      replacement.resume();
      story.run(ofSeconds(12));
      others.forEach(story::start);

      assertEquals(List.of("before", "while the new one is paused"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void theOldProcessStopsAndTheNewOneDoesNot(boolean wasPrimary, boolean fromACopy) {
    try (Story story = new Story(1)) {
      int node = wasPrimary ? story.primary() : story.backups().get(0);
      Machine replacement = replace(story, node, fromACopy);
      reconnectToPeers(story, node);
      assertNull(replacement.haltReason());
      replacement.powerLoss();
      story.client.append("after");

      assertEquals(List.of("before", "after"), story.client.bodies());
      assertTrue(String.valueOf(story.node(node).haltReason()).contains("has taken its place"));
    }
  }

  /** Its peers must first ask the managers whether they have forgotten anything that it knows. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void theOldProcessStopsThoughTheManagersHaveRebooted(int reboots) {
    try (Story story = new Story(1)) {
      int node = story.backups().get(0);
      Machine replacement = replace(story, node, true);
      for (int reboot = 0; reboot < reboots; reboot++) {
        RestoredManagersTest.stopCleanly(story, story.cluster.managers);
        story.cluster.managers.forEach(Host::release);
        story.run(ofSeconds(2));
      }
      reconnectToPeers(story, node);
      assertTrue(String.valueOf(story.node(node).haltReason()).contains("has taken its place"));
      assertNull(replacement.haltReason());
    }
  }

  /** A learner is named by its disk, which the two have in common. */
  @Test
  void theOldProcessDoesNotKeepItsCopyFromJoining() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      story.leaveTheModel();
      int node = story.backups().get(0);
      story.node(node).isolate();
      story.run(ofSeconds(3));
      reconnectToPeers(story, node);
      Machine replacement = startReplacement(story, node, true);
      story.await(() -> story.config().completeMembers() == 3);
      assertTrue(String.valueOf(story.node(node).haltReason()).contains("has taken its place"));
      assertNull(replacement.haltReason());
    }
  }

  /** Its boot is one of the copy's earlier ones, so the copy could not tell that it came later. */
  @Test
  void theOldProcessCannotTakeItsPlaceBackWithoutARestart() {
    try (Story story = new Story(1)) {
      int node = story.backups().get(0);
      Machine replacement = replace(story, node, true);
      replacement.isolate();
      story.run(ofSeconds(3));
      story.world.cut(
          List.of(story.node(node)),
          story.nodes().stream().filter(each -> each != story.node(node)).toList());
      story.node(node).rejoin();
      story.run(ofSeconds(10));

      assertTrue(String.valueOf(story.node(node).haltReason()).contains("has taken its place"));
      assertNull(replacement.haltReason());
    }
  }

  @Test
  void theOldProcessAcknowledgesNothingWhileTheNewOneIsBeingProposed() {
    try (Story story = new Story(1)) {
      int primary = story.primary();
      int node = story.backups().get(0);
      int absent = story.backups().get(1);
      Machine replacement = replaceUnnamed(story, node, absent);
      Member old = story.config().member(node);
      story.world.cut(List.of(replacement), List.of(story.node(primary)));
      story.node(node).rejoin();
      story.run(ofSeconds(5));
      StoryClient.Pending write = story.client.sendAppend("meanwhile");
      story.run(ofSeconds(1));
      story.stop(node, Machine::kill);
      story.cluster.managers.forEach(Host::release);
      story.await(
          () ->
              story.config().members().stream()
                  .anyMatch(each -> each.node() == node && !each.equals(old)));
      story.stop(primary, Machine::powerLoss);
      story.start(absent);
      write.result();

      assertEquals(List.of("before", "meanwhile"), story.client.bodies());
    }
  }

  /** The cluster becomes whole with the new process, while the old one is isolated. */
  private static Machine replace(Story story, int node, boolean fromACopy) {
    story.client.append("before");
    story.leaveTheModel();
    story.node(node).isolate();
    story.run(ofSeconds(3));
    Machine replacement = startReplacement(story, node, fromACopy);
    story.await(() -> story.config().completeMembers() == 3);
    return replacement;
  }

  private static void reconnectToPeers(Story story, int node) {
    story.world.cut(List.of(story.node(node)), story.managers());
    story.node(node).rejoin();
    story.run(ofSeconds(5));
  }

  /**
   * One of the last two members is replaced from a copy. The managers die before they name the new
   * boot, and the old process is left isolated.
   */
  private static Machine replaceUnnamed(Story story, int node, int absent) {
    story.client.append("before");
    story.leaveTheModel();
    story.stop(absent, Machine::kill);
    story.world.cut(List.of(story.node(node)), story.managers());
    story.run(ofSeconds(10));
    story.node(node).isolate();
    Machine replacement = startReplacement(story, node, true);
    story.awaitEvent(decided(Event.Kind.NODE_RESTARTED));
    story.run(ofMillis(1));
    story.cluster.managers.forEach(manager -> manager.hold(Machine::kill));
    story.run(ofSeconds(3));
    return replacement;
  }

  private static Machine startReplacement(Story story, int node, boolean fromACopy) {
    Machine machine = story.world.add("replacement", story.node(node).rack());
    if (fromACopy) {
      machine.rollback(story.image(node));
    }
    NodeOptions options =
        new NodeOptions(
            node,
            1,
            Rack.of(machine.rack()),
            machine.address(),
            story.cluster.managerAddresses,
            Timing.DEFAULTS,
            LogSettings.DEFAULTS,
            StateSettings.DEFAULTS);
    Node.start(machine.start(), options, story.inbox, null, Observer.NONE);
    return machine;
  }
}
