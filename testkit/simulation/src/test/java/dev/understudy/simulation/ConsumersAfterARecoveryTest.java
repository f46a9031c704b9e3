package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Client;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.operations.OperatorMessage.AskPartition;
import dev.understudy.protocol.operations.OperatorMessage.PartitionStatus;
import dev.understudy.service.consumers.ConsumerMessage.Kind;
import dev.understudy.service.consumers.ConsumerMessage.Loss;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.consumers.GroupSettings;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConsumersAfterARecoveryTest {
  private static final int PARTITIONS = 8;
  private static final int HOME = Partitioning.partitionOf(TestConsumer.GROUP, PARTITIONS);

  /** It draws four nodes, so that one partition can outlive another. */
  private static final long SEED = 4;

  private static Set<Integer> membersOf(TwoRegions.Region region, int partition) {
    PartitionStatus status = region.ask(new AskPartition(partition), PartitionStatus.class);
    Set<Integer> members = new TreeSet<>(status.backups());
    members.add(status.primary());
    return members;
  }

  private static int awayFromHome(TwoRegions.Region region) {
    return IntStream.range(0, PARTITIONS)
        .filter(each -> !membersOf(region, each).equals(membersOf(region, HOME)))
        .findFirst()
        .orElseThrow();
  }

  private static void addToEachKey(TwoRegions regions, Client client, long token) {
    for (int key = 0; key < Tokens.KEYS; key++) {
      byte[] add = TwoRegions.SERVICE.contract().method("add").encode(key, token, "");
      client.write("" + key, add, (outcome, body) -> {});
    }
    regions.run(ofSeconds(10));
  }

  private static void create(Client client, GroupCommand.Start start) {
    client
        .groups()
        .admin
        .create(TestConsumer.GROUP, GroupSettings.DEFAULTS, start, isNew -> {}, reason -> {});
  }

  private static List<Integer> toldPartitions(TestConsumer consumer) {
    List<Loss> losses =
        consumer.losses.stream().flatMap(each -> each.partitions().stream()).toList();
    assertTrue(losses.stream().allMatch(Loss::tookBack));
    return losses.stream().map(Loss::partition).sorted().toList();
  }

  @ParameterizedTest
  @EnumSource
  void aGroupThatIsCreatedAgainIsToldThatItsHomeWasEmptied(GroupCommand.Start start) {
    try (TwoRegions regions = new TwoRegions(SEED, PARTITIONS, 1)) {
      TwoRegions.Region source = regions.source;
      Client client = regions.clientOf(source);
      create(client, start);
      regions.run(ofSeconds(2));
      List<Integer> emptied = source.loseMembers(HOME);
      assertTrue(emptied.size() < PARTITIONS);
      source.recover(emptied);
      addToEachKey(regions, client, 1);

      // As a worker does whenever it starts.
      create(client, start);
      regions.run(ofSeconds(2));
      TestConsumer consumer =
          new TestConsumer(client, Kind.HANDLER, TwoRegions.SERVICE.description());
      addToEachKey(regions, client, 2);

      assertEquals(emptied, toldPartitions(consumer));
      for (int key = 0; key < Tokens.KEYS; key++) {
        boolean isPassedOver =
            start == GroupCommand.Start.NOW
                && emptied.contains(Partitioning.partitionOf("" + key, PARTITIONS));
        assertEquals(isPassedOver ? List.of(2L) : List.of(1L, 2L), consumer.valuesOf("" + key));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecoveryOfWhichNobodyHasHeardOutlastsASwitch(boolean emptiesHome) {
    try (TwoRegions regions = new TwoRegions(SEED, PARTITIONS, 1)) {
      TwoRegions.Region source = regions.source;
      Client client = regions.clientOf(source);
      create(client, GroupCommand.Start.OLDEST);
      addToEachKey(regions, client, 1);
      List<Integer> emptied = source.loseMembers(emptiesHome ? HOME : awayFromHome(source));
      source.recover(emptied);
      create(client, GroupCommand.Start.OLDEST);
      addToEachKey(regions, client, 2);
      regions.finish(regions.enlist(false));
      regions.finish(regions.switchOver());

      TestConsumer consumer =
          new TestConsumer(
              regions.clientOf(regions.standby), Kind.HANDLER, TwoRegions.SERVICE.description());
      regions.run(ofSeconds(20));

      assertEquals(emptied, toldPartitions(consumer));
    }
  }

  @Test
  void aGroupIsToldThoughAllPartitionsWereEmptied() {
    assertToldOnceCreatedAgain(1, false);
  }

  @Test
  void aGroupIsToldThoughItIsCreatedAgainOnlyAfterASwitch() {
    assertToldOnceCreatedAgain(PARTITIONS, true);
  }

  @Test
  void orAfterBoth() {
    assertToldOnceCreatedAgain(1, true);
  }

  @Test
  void aConsumerStartsWhileTheHomeIsDown() {
    try (TwoRegions regions = new TwoRegions(SEED, PARTITIONS, 1)) {
      TwoRegions.Region source = regions.source;
      Client client = regions.clientOf(source);
      create(client, GroupCommand.Start.OLDEST);
      regions.run(ofSeconds(2));
      List<Integer> down = source.loseMembers(HOME);
      assertTrue(down.size() < PARTITIONS);
      addToEachKey(regions, client, 1);

      TestConsumer consumer =
          new TestConsumer(client, Kind.HANDLER, TwoRegions.SERVICE.description());
      regions.run(ofSeconds(10));

      for (int key = 0; key < Tokens.KEYS; key++) {
        boolean isDown = down.contains(Partitioning.partitionOf("" + key, PARTITIONS));
        assertEquals(isDown ? List.of() : List.of(1L), consumer.valuesOf("" + key));
      }
    }
  }

  private static void assertToldOnceCreatedAgain(int partitions, boolean switches) {
    try (TwoRegions regions = new TwoRegions(SEED, partitions, 1)) {
      TwoRegions.Region source = regions.source;
      Client client = regions.clientOf(source);
      create(client, GroupCommand.Start.OLDEST);
      addToEachKey(regions, client, 1);
      List<Integer> emptied =
          source.loseMembers(Partitioning.partitionOf(TestConsumer.GROUP, partitions));
      source.recover(emptied);
      addToEachKey(regions, client, 2);
      if (switches) {
        regions.finish(regions.enlist(false));
        regions.finish(regions.switchOver());
        client = regions.clientOf(regions.standby);
      }

      create(client, GroupCommand.Start.OLDEST);
      regions.run(ofSeconds(2));
      TestConsumer consumer =
          new TestConsumer(client, Kind.HANDLER, TwoRegions.SERVICE.description());
      regions.run(ofSeconds(20));

      assertEquals(
          Tokens.KEYS, consumer.got.stream().filter(got -> got.value().equals(2L)).count());
      assertEquals(emptied, toldPartitions(consumer), "told of");
    }
  }

  /** Its questions to the source are still open when its client moves. */
  @Test
  void aConsumerThatStartsInVainFollowsASwitch() {
    try (TwoRegions regions = new TwoRegions(SEED, 1, 1)) {
      Client client = regions.clientOf(regions.source);
      create(client, GroupCommand.Start.OLDEST);
      addToEachKey(regions, client, 1);
      regions.finish(regions.enlist(false));
      regions.finish(regions.switchOver());

      TestConsumer consumer =
          new TestConsumer(client, Kind.HANDLER, TwoRegions.SERVICE.description());
      regions.run(ofSeconds(10));

      assertEquals(Tokens.KEYS, consumer.got.size());
    }
  }

  @Test
  void aGroupIsToldOnceOfEachEmptiedPartitionAndGoesOnThere() {
    try (TwoRegions regions = new TwoRegions(SEED, PARTITIONS, 1)) {
      TwoRegions.Region source = regions.source;
      Client client = regions.clientOf(source);
      create(client, GroupCommand.Start.OLDEST);
      addToEachKey(regions, client, 1);
      TestConsumer consumer =
          new TestConsumer(client, Kind.HANDLER, TwoRegions.SERVICE.description());
      regions.run(ofSeconds(2));

      int doomed = awayFromHome(source);
      List<Integer> emptied = source.loseMembers(doomed);
      source.recover(emptied);
      addToEachKey(regions, client, 2);
      source.primaryOf(doomed).hold(Machine::kill);
      addToEachKey(regions, client, 3);

      assertEquals(emptied, toldPartitions(consumer));
      for (int key = 0; key < Tokens.KEYS; key++) {
        assertEquals(List.of(1L, 2L, 3L), consumer.valuesOf("" + key));
      }
    }
  }
}
