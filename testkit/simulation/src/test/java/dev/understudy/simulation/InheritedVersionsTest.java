package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.service.BoundService;
import dev.understudy.service.NamedService;
import dev.understudy.service.Services;
import dev.understudy.service.schema.CodeHistory;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.UpgradeRules;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A version that a backup names must still show that its {@code load} loses nothing. */
class InheritedVersionsTest {
  private static final BoundService SOUND = Services.bind(StateGuardsTest.KeepingKeys.class);
  private static final BoundService LOSSY = Services.bind(StateGuardsTest.UnstarringKeys.class);

  private static Schema withLineage(Schema own, CodeHistory codeHistory) {
    return new Schema(
        own.name(),
        own.methods(),
        own.state(),
        own.settings(),
        own.versions(),
        own.codecs(),
        own.statesSameOrder(),
        codeHistory,
        own.groupsAreKeys(),
        own.internal());
  }

  /** The cluster gets what a restore gives it: a state of version 1, and the backup's lineage. */
  private static void assertLossIsRefusedAfterInheriting(CodeHistory saved) {
    NamedService first = new NamedService(SOUND, 1);
    NamedService second = new NamedService(LOSSY, 2);
    try (HeapRig rig = new HeapRig(SOUND, first)) {
      assertNull(rig.call("add", "ann", "three"));
      rig.restartAll(second);
      byte[] schema = withLineage(Schema.decode(second.schema()), saved).encode();
      rig.ask(new OperatorMessage.Inherit(schema), OperatorMessage.Progress.class);
      rig.run(2);

      // This note itself comes through the lossy load, so only the upgrade's check can object.
      rig.call("add", "ann", "x");
      rig.restartAll(first);

      assertEquals("three5", ((List<?>) rig.call("all", "ann")).get(0));
    }
  }

  @Test
  void aLossyLoadIsRefusedAfterARestore() {
    assertLossIsRefusedAfterInheriting(naming(1L, 2L));
  }

  @Test
  void soItIsIfAnArchiveSawTheVersionArrive() {
    Schema own = Schema.decode(new NamedService(LOSSY, 2).schema());
    byte[] before = withLineage(own, naming(1L)).encode();
    byte[] after = withLineage(own, naming(1L, 2L)).encode();
    assertLossIsRefusedAfterInheriting(Schema.decode(UpgradeRules.newer(before, after)).lineage());
  }

  private static CodeHistory naming(Long... versions) {
    return new CodeHistory(List.of(versions), List.of(), List.of(), null, List.of());
  }
}
