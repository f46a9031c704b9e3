package dev.understudy.simulation;

import static dev.understudy.simulation.RebuildTest.wipeManagers;
import static dev.understudy.simulation.Seen.decided;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import dev.understudy.inbox.StoredInbox;
import dev.understudy.protocol.operations.Event;
import dev.understudy.service.Services;
import dev.understudy.simulation.RebuildTest.Command;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rebuild of the managers forgets nothing that a node or a manager still knows. */
class RebuildMemoryTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 3", "3, 1", "3, 3"})
  void onlyTheNodesWithAnotherSettingAreRefused(int wipedManagers, int wrongNodes) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      IntStream.range(0, 3).forEach(node -> story.stop(node, Machine::powerLoss));
      for (int node = 0; node < wrongNodes; node++) {
        story.cluster.nodes.get(node).mayHalt = true;
        story.cluster.ownServices.put(node, Services.bind(StoredInbox.class, Map.of("keep", "1")));
      }
      rebuild(story, wipedManagers, List.of(0, 1, 2));
      story.run(ofSeconds(3));

      List<Integer> admitted = new StoryOperator(story).subjectsOf(Event.Kind.NODE_RESTARTED);
      assertEquals(
          IntStream.range(wrongNodes, 3).boxed().toList(), admitted.stream().sorted().toList());
      story.cluster.ownServices.clear();
      story.client.append("after");
      assertEquals(List.of("before", "after"), story.client.bodies());
    }
  }

  /** With no manager wiped, they reboot and one stays away, so that the rest rebuild unasked. */
  private static void rebuild(Story story, int wipedManagers, List<Integer> startedNodes) {
    long before = story.count(decided(Event.Kind.LAID_OUT));
    if (wipedManagers == 0) {
      story.cluster.managers.forEach(manager -> manager.hold(Machine::powerLoss));
      story.cluster.managers.subList(0, 2).forEach(Host::release);
      startedNodes.forEach(story::start);
      story.await(() -> story.count(decided(Event.Kind.LAID_OUT)) > before);
    } else {
      wipeManagers(story, wipedManagers);
      Command command = new Command(story);
      command.startAndInterrupt();
      startedNodes.forEach(story::start);
      command.run(true);
    }
  }
}
