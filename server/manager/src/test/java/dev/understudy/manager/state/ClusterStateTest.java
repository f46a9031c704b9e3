package dev.understudy.manager.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.manager.ClusterPlan;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterStateTest {
  private static final int PARTITIONS = 25_000;

  private static ClusterState empty() {
    return new ClusterState(
        () -> 1,
        new ClusterState.Listener() {
          @Override
          public void onNode(NodeEntry entry, NodeRecord before) {}

          @Override
          public void onConfig(Config config, Config before) {}
        });
  }

  private static Member life(int node) {
    return new Member(node, -100 - node, 200 + node);
  }

  private static ClusterState registered() {
    Outcomes batch = new Outcomes();
    batch.plan = new ClusterPlan(PARTITIONS, 3, 4);
    batch.newSchemas.add(new byte[] {1});
    batch.enabledSchema = new byte[] {1};

    for (int node = 0; node < 4; node++) {
      Address address = new Address("n" + node, 1);
      batch.nodes.add(
          new NodeRecord(
              life(node), Rack.of(node), address, List.of(), List.of(), 0, Health.UP, false));
      batch.marks.add(new Mark(life(node), 10 + node));
    }
    ClusterState state = empty();
    state.apply(2, 5, Outcomes.decode(batch.encode()));
    return state;
  }

  private static ClusterState laidOut() {
    return layOut(registered(), PARTITIONS);
  }

  private static ClusterState layOut(ClusterState state, int steps) {
    for (int step = 0; step < steps && !state.isLaidOut(); step++) {
      Outcomes batch = new Outcomes();
      batch.layout = state.nextLayoutStep();
      state.apply(2, 6, Outcomes.decode(batch.encode()));
    }
    return state;
  }

  private static Outcomes downToOneMember() {
    Outcomes batch = new Outcomes();
    batch.configs.add(
        new Config(
            PARTITIONS - 1,
            Outcomes.THIS_VERSION,
            Outcomes.THIS_VERSION,
            life(0),
            List.of(life(0)),
            List.of(new Config.Learner(1, life(1).disk(), 0)),
            List.of(life(1), life(2)),
            List.of(2),
            List.of(),
            new Config.Evidence(new EntryId(2, 40), List.of(1), List.of(new EntryId(2, 7))),
            true,
            NodeIds.NONE,
            Config.Solo.OFFERED,
            0));
    batch.notes.add(new PartitionNotes(PARTITIONS - 1, 0));
    batch.events.add(new Event(0, 1, Event.Kind.RECONFIGURED, -1, -1, "why"));
    return Outcomes.decode(batch.encode());
  }

  private static List<Object> contents(ClusterState state) {
    List<Object> all =
        new ArrayList<>(List.of(state.history(), Arrays.toString(state.unsettled())));
    for (int partition = 0; partition < PARTITIONS; partition++) {
      all.add(List.of(state.config(partition), state.notes(partition)));
    }
    for (NodeEntry entry : state.entries()) {
      all.add(List.of(entry.record(), entry.markPosition(), entry.lastChange(), entry.primaries()));
    }
    all.add(List.of(state.reconfigurations(), state.schemaVersion(), state.underReplicated()));
    return all;
  }

  @Test
  void aVersionHoldsTheRaftTermAndIndex() {
    ClusterState state = laidOut();
    state.apply(3, 9, downToOneMember());
    assertEquals((3L << 40) + 9, state.config(PARTITIONS - 1).term());
    assertArrayEquals(new int[] {PARTITIONS - 1}, state.unsettled());
  }

  @Test
  void versionsStayAboveAnAdoptedOne() {
    ClusterState state = laidOut();
    Outcomes adoption = new Outcomes();
    adoption.versionFloor = 7L << 40;
    state.apply(3, 8, adoption);
    state.apply(3, 9, downToOneMember());
    assertTrue(state.config(PARTITIONS - 1).version() > 7L << 40);
  }

  @Test
  void aSnapshotHoldsTheStateOfItsMomentThoughItIsDrawnLater() {
    ClusterState state = laidOut();
    state.apply(3, 9, downToOneMember());
    List<Object> then = contents(state);
    Snapshot snapshot = new Snapshot(state);
    state.apply(3, 10, downToOneMember());

    ClusterState restored = empty();
    snapshot.forEachRemaining(chunk -> restored.restore(Outcomes.decode(chunk)));
    assertEquals(then, contents(restored));
    restored.apply(3, 10, downToOneMember());
    assertEquals(contents(state), contents(restored));
  }

  @Test
  void aLayoutGoesOnFromASnapshotTakenHalfway() {
    ClusterState state = layOut(registered(), 3);
    ClusterState restored = empty();
    new Snapshot(state).forEachRemaining(chunk -> restored.restore(Outcomes.decode(chunk)));
    assertTrue(restored.isLayingOut());
    assertEquals(contents(layOut(state, PARTITIONS)), contents(layOut(restored, PARTITIONS)));
  }

  @Test
  void aLogOfAnotherFormatIsRefused() {
    byte[] bytes = new Outcomes().encode();
    bytes[0] = 5;
    assertThrows(MalformedException.class, () -> Outcomes.decode(bytes));
  }
}
