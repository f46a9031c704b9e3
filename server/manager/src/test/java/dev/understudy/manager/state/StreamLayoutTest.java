package dev.understudy.manager.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.manager.ClusterPlan;
import dev.understudy.manager.placement.Move;
import dev.understudy.manager.placement.Placement;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.wire.Records;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The managers' state of a cluster whose partitions are in streams. */
class StreamLayoutTest {
  private static final int NODES = 4;

  private static ClusterPlan plan(int partitions, int streams) {
    return new ClusterPlan(partitions, 3, NODES, 1, 8, streams);
  }

  private static ClusterState empty() {
    return new ClusterState(() -> 1, ClusterState.Listener.NONE);
  }

  @Test
  void theUsualPartitionsStayAloneAndACrowdGetsStreams() {
    assertEquals(
        List.of(0, 0, 0, 288, 1536, 9600),
        Stream.of(
                new ClusterPlan(225, 3, 3),
                new ClusterPlan(375, 5, 5),
                new ClusterPlan(300_000, 3, 4000),
                new ClusterPlan(300_000, 3, 9),
                new ClusterPlan(300_000, 3, 48),
                new ClusterPlan(300_000, 3, 400))
            .map(ClusterPlan::usualStreams)
            .toList());
  }

  @Test
  void onlyLonePartitionsCrowdALoop() {
    ClusterPlan alone = new ClusterPlan(300_000, 3, 9);
    assertEquals(
        List.of(true, false, false),
        Stream.of(
                alone.warningOfCrowding(44),
                alone.warningOfCrowding(45),
                alone.withoutStreams().with(144).warningOfCrowding(9))
            .map(Optional::isPresent)
            .toList());
  }

  private static ClusterState laidOut(ClusterPlan plan) {
    Outcomes batch = new Outcomes();
    batch.plan = plan;
    for (int node = 0; node < NODES; node++) {
      Member life = new Member(node, 100 + node, 1);
      Address address = new Address("n" + node, 1);
      batch.nodes.add(
          new NodeRecord(life, Rack.of(node), address, List.of(), List.of(), 0, Health.UP, false));
    }
    ClusterState state = empty();
    state.apply(2, 5, Outcomes.decode(batch.encode()));
    while (!state.isLaidOut()) {
      Outcomes step = new Outcomes();
      step.layout = state.nextLayoutStep();
      state.apply(2, 6, Outcomes.decode(step.encode()));
    }
    return state;
  }

  /** Leaves the last stream with two members and a note. */
  private static Config shortenLast(ClusterState state) {
    Config last = state.configOf(state.plan().partitions() - 1);
    List<Member> two = last.members().subList(0, 2);
    Outcomes batch = new Outcomes();
    batch.configs.add(
        Config.settled(last.partition(), Outcomes.THIS_VERSION, two.get(0), two, last.solo())
            .withStream(last.stream()));
    batch.notes.add(new PartitionNotes(last.partition(), two.get(1).node()));
    state.apply(3, 9, Outcomes.decode(batch.encode()));
    return state.config(last.partition());
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "12, 12", "40, 7", "7200, 64", "300000, 3001"})
  void everyPartitionIsInOneStreamAndTheirSizesAreEven(int partitions, int streams) {
    ClusterState state = laidOut(plan(partitions, streams));

    int next = 0;
    for (Config config : state.placedConfigs()) {
      assertTrue(config.partition() >= partitions);
      int excess = config.partitions().size() - partitions / streams;
      assertTrue(excess == 0 || excess == 1, config::toString);
      for (int partition : config.partitions().stream().toArray()) {
        assertEquals(next++, partition);
        assertEquals(config.partition(), state.configOf(partition).partition());
        assertFalse(state.hasConfig(partition));
      }
    }
    assertEquals(partitions, next);
    assertEquals(streams, state.placedConfigs().size());
  }

  @Test
  void countsAreOfPartitions() {
    ClusterState state = laidOut(plan(40, 4));
    Config last = shortenLast(state);

    assertEquals("stream 43 (partitions 30-39)", state.nameOf(last.partition()));
    assertEquals(10, state.underReplicated());
    assertEquals(40, state.entries().stream().mapToInt(NodeEntry::ledPartitions).sum());
    assertEquals(110, state.entries().stream().mapToInt(NodeEntry::heldPartitions).sum());
  }

  @Test
  void aSnapshotKeepsThePlanTheStreamsAndTheirNotes() {
    ClusterState state = laidOut(plan(100_000, 10_001));
    int last = shortenLast(state).partition();

    ClusterState restored = empty();
    new Snapshot(state).forEachRemaining(chunk -> restored.restore(Outcomes.decode(chunk)));
    assertEquals(state.plan(), restored.plan());
    assertEquals(state.placedConfigs(), restored.placedConfigs());
    assertTrue(restored.hasNotes(last));
    assertEquals(state.underReplicated(), restored.underReplicated());
  }

  @Test
  void aNewNodeIsGivenWholeStreams() {
    ClusterState state = laidOut(plan(7200, 64));
    assertEquals(List.of(), state.placement().moves(100, any -> true));

    state.placement().setNode(NODES, Rack.of(NODES), Placement.Use.UP);
    List<Move> moves = state.placement().moves(100, any -> true);
    assertTrue(moves.stream().anyMatch(move -> move.to() == NODES));
    assertTrue(moves.stream().allMatch(move -> state.hasConfig(move.partition())));
  }

  @Test
  void aRebuildKeepsAKnownStreamAndGivesAnUnknownOneItsPartitions() {
    ClusterPlan plan = plan(40, 2);
    Config known = laidOut(plan).config(40);
    RebuiltState rebuilt = new RebuiltState(plan, 9, Map.of(), any -> true);

    Outcomes batch = new Outcomes();
    rebuilt.addAfter(known, List.of(), List.of(), batch);
    assertEquals(known.stream(), batch.configs.get(0).stream());
    assertEquals("20-39", rebuilt.unknown(41, List.of()).partitions().toString());
  }

  @Test
  void onlyAPlanWithStreamsHasBytesThatReleasesRefuse() {
    ClusterPlan with = plan(40, 7);
    assertEquals(Optional.of(with), ClusterPlan.decode(with.encode()));
    assertArrayEquals(
        Records.codec(ClusterPlan.WithoutStreams.class).toBytes(with.withoutStreams()),
        plan(40, 0).encode());

    Outcomes batch = new Outcomes();
    batch.plan = with;
    assertEquals(4, batch.encode()[0]);
    batch.plan = plan(40, 0);
    assertEquals(3, batch.encode()[0]);
  }
}
