package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemGroups.Space;
import dev.understudy.service.schema.Schema;
import dev.understudy.simulation.operators.Upgrades;
import dev.understudy.state.mail.Bundle;
import dev.understudy.state.owners.Portion;
import dev.understudy.state.standby.MirrorStepBuilder;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A standby that may still go back to an earlier release gets no row of a later one. */
class StandbyLevelTest {
  private static final int OLD = Environment.BUILD_LEVEL;

  @Test
  void aSourceWaitsForTheLevelThatItsStandbyHasEnabled() {
    try (TwoRegions regions = new TwoRegions(1, 2, 1)) {
      regions.finish(regions.enlist(false));
      upgrade(regions, regions.standby.cluster.nodes);
      upgrade(regions, regions.source.cluster.nodes);
      upgrade(regions, regions.source.cluster.managers);
      regions.run(ofSeconds(40));
      assertEquals(OLD, regions.source.status().featureLevel());

      upgrade(regions, regions.standby.cluster.managers);
      regions.operator.install(OLD + 1);
      regions.source.awaitStatus("the next level", status -> status.featureLevel() == OLD + 1);
    }
  }

  private static void upgrade(TwoRegions regions, List<Host> hosts) {
    for (Host host : hosts) {
      Upgrades.install(host, true);
      host.hold(Machine::kill);
      host.release();
      regions.run(ofSeconds(5));
    }
  }

  @Test
  void itRefusesEachKindOfRowAboveItsLevel() {
    Portion whole = new Portion(Schema.decode(TwoRegions.SERVICE.schema()), 1, 1, 0);
    byte[] key = ByteBuffer.allocate(28).putInt(Bundle.TARGET).array();
    for (Space space : List.of(Space.CONSUMERS, Space.ERASED, Space.IMPORTS, Space.OUTBOX)) {
      byte[] group = SystemGroups.ofPartition(space);
      new MirrorStepBuilder(whole, Levels.THIRD).rows(group).put(key, new byte[1]);
      MirrorStepBuilder lower = new MirrorStepBuilder(whole, Levels.SECOND);
      Exception refusal =
          assertThrows(
              IllegalArgumentException.class, () -> lower.rows(group).put(key, new byte[1]));
      assertTrue(String.valueOf(refusal.getMessage()).contains("needs feature level 3"));
    }
  }
}
