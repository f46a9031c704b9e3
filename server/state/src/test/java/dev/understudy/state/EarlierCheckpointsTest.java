package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.emulator.World;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.state.StateRig.Kind;
import dev.understudy.state.StateRig.Outcome;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checkpoints that version 0.1.0 wrote after the rig's first hundred entries. */
class EarlierCheckpointsTest {
  @ParameterizedTest
  @EnumSource(names = "MEMORY")
  void theyOpenWithTheirRequestIdsAndAreReplaced(Kind kind) throws IOException {
    StateRig rig = new StateRig(new World(1), kind);
    rig.machine.kill();
    String resource = "/checkpoints-0.1.0/" + kind.name().toLowerCase(Locale.ROOT);
    try (InputStream in = getClass().getResourceAsStream(resource)) {
      rig.machine.drive().write("checkpoint-0-100-1", in.readAllBytes());
    }
    rig.start();
    assertEquals(100, rig.states.partition(0).appliedIndex());
    rig.assertExact(0);
    assertEquals(new Outcome(Status.OK, 2), rig.commit(0, rig.entry(99).write(), 0));

    rig.checkpoint(0);
    rig.restart();
    assertEquals(101, rig.states.partition(0).appliedIndex());
    assertEquals(new Outcome(Status.OK, 2), rig.commit(0, rig.entry(98).write(), 0));
    assertNull(rig.machine.drive().list().get("checkpoint-0-100-1"));
  }
}
