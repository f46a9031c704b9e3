package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.operations.OperatorMessage.AskPartition;
import dev.understudy.protocol.operations.OperatorMessage.Drain;
import dev.understudy.protocol.operations.OperatorMessage.NodeStatus;
import dev.understudy.protocol.operations.OperatorMessage.PartitionStatus;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.wire.Levels;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator of a cluster with streams names and counts partitions, as without them. */
class OperatedStreamsTest {
  private static Story story(int nodes) {
    Story story =
        new Story(
            1,
            "settings.store",
            "disk",
            "fleet.nodes",
            nodes,
            "fleet.partitions",
            60,
            "settings.streams",
            3);
    story.client.append("before");
    return story;
  }

  @Test
  void aDrainMovesWholeStreams() {
    try (Story story = story(4)) {
      StoryOperator operator = new StoryOperator(story);
      int drained = story.primary();

      operator.finish(new Drain(drained));

      operator.awaitStatus(status -> status.serving() == 60 && status.underReplicated() == 0);
      assertEquals(
          List.of(0, 60, 60, 60),
          operator.nodes().stream().map(NodeStatus::replicas).sorted().toList());
      int partition = story.config().partitions().first() + 7;
      PartitionStatus described = operator.ask(new AskPartition(partition), PartitionStatus.class);
      assertEquals(partition, described.partition());
      assertEquals(story.primary(), described.primary());
      assertEquals(2L, story.client.append("after"));
    }
  }

  @Test
  void aNodeThatIsWrittenOffIsReplacedInEachOfItsStreams() {
    try (Story story = story(4)) {
      StoryOperator operator = new StoryOperator(story);
      int gone = story.primary();
      story.stop(gone, Machine::powerLoss);
      story.run(ofSeconds(10));

      operator.writeOff(gone);

      operator.awaitStatus(status -> status.serving() == 60 && status.underReplicated() == 0);
      assertTrue(story.configs().noneMatch(config -> config.names(gone)));
      assertEquals(2L, story.client.append("after"));
    }
  }

  @Test
  void recoveringOnePartitionSaysThatItsWholeStreamGoesWithIt() {
    try (Story story = story(3)) {
      StoryOperator operator = new StoryOperator(story);
      story.cluster.nodes.get(0).mayHalt = true;
      List.of(0, 1, 2).forEach(node -> story.stop(node, Machine::powerLoss));
      story.start(0);
      story.assertWaits(ofSeconds(10));
      assertEquals(60, operator.status().unavailable());
      Config stream = story.config();
      int partition = stream.partitions().first() + 7;

      Recovery offer = operator.ask(new Recover(partition, 0), Recovery.class);
      assertTrue(offer.loss().contains("(partitions " + stream.partitions() + ")"), offer.loss());
      story.allowLossOfWhatIsNotOn(node -> node == 0);
      assertTrue(operator.ask(new Recover(partition, offer.version()), Recovery.class).done());

      assertEquals(2L, story.client.append("after"));
      assertEquals(40, operator.status().unavailable());
    }
  }

  @Test
  void theStatusNamesTheSettingsIfTooManyPartitionsAreAlone() {
    try (Story story =
        Story.withoutEvents(1, "fleet.racks", 1, "fleet.nodes", 1, "fleet.partitions", 20_001)) {
      String warnings = new StoryOperator(story).status().warnings().toString();
      assertTrue(warnings.contains("regroup=16"), warnings);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "disk, true, 1001, 96",
    "disk, true, 1000, 0",
    "memory, true, 1001, 0",
    "disk, false, 1001, 0"
  })
  void aCrowdedClusterOnTheDiskStoreGetsStreamsByItsSize(
      String store, boolean auto, int partitions, int streams) {
    try (Story story =
        Story.withoutEvents(
            1,
            "settings.store",
            store,
            "settings.auto_streams",
            auto,
            "fleet.partitions",
            partitions)) {
      assertEquals(1L, story.client.append("served"));
      assertEquals(streams, new StoryOperator(story).status().streams());
    }
  }

  /** Its managers cannot know their build or their store when they create it. */
  @Test
  void aClusterWhoseNodesCannotHoldStreamsDoesWithout() {
    Object[] settings = {"settings.store", "disk", "fleet.partitions", 60, "settings.streams", 3};
    try (Story story = new Story(settings, 1, Levels.SECOND)) {
      assertEquals(1L, story.client.append("served"));
      assertEquals(0, new StoryOperator(story).status().streams());
    }
  }

  @Test
  void rebuiltManagersKnowTheStreams() {
    try (Story story = story(3)) {
      PartitionRanges before = story.config().partitions();
      RebuildTest.wipeManagers(story, 2);
      story.run(ofSeconds(3));
      StoryOperator operator = new StoryOperator(story);

      new RebuildTest.Command(story).run(true);

      operator.awaitWhole();
      assertEquals(before, story.config().partitions());
      story.stop(story.primary(), Machine::powerLoss);
      assertEquals(2L, story.client.append("after"));
    }
  }
}
