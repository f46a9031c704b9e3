package dev.understudy.state.runs;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How many syncs in a row the disk store takes. Each takes a second here. */
class SlowSyncsTest {
  private final EngineRig from = new EngineRig(EngineRig.Kind.DISK);
  private final EngineRig to = new EngineRig(EngineRig.Kind.DISK);

  @Test
  void aCopyIntoANewStoreSharesItsFirstListWithAFlushAndTakesFiveSyncs() {
    from.apply(EngineRig.entry(1));
    from.apply(EngineRig.entry(2));
    List<byte[]> blocks = from.drain(from.await(from.state::export));
    to.apply(EngineRig.entry(1));
    to.machine.drive().slow(ofSeconds(1));

    long began = to.world.nanos();
    to.state.checkpoint();
    to.world.runFor(ofMillis(100));
    Snapshots.Import copy = to.startImport(new Position(2, 1), blocks);
    assertNull(to.<IOException>await(then -> copy.finish(then::accept)));
    assertEquals(5, Math.round((to.world.nanos() - began) / 1e9));

    to.crash();
    to.start();
    assertArrayEquals(from.readEverything(), to.readEverything());
  }
}
