package dev.understudy.state.runs;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Entry;
import dev.understudy.state.rows.Changes;
import org.junit.jupiter.api.Test;

/** A worker caches rows only while its calls read far more of them than they change. */
class RowCacheUseTest {
  private static final byte[] GROUP = {1};
  private static final int MANY = 40_000;

  private final EngineRig rig = new EngineRig(EngineRig.Kind.DISK);
  private final RunState state = (RunState) rig.state;
  private final Layers layers = state.layers;

  private void apply(long row, long value, int times) {
    Changes changes = new Changes();
    for (int i = 0; i < times; i++) {
      changes.put(GROUP, Rows.key(row), Rows.key(value));
    }
    Entry entry = new Entry(1, state.appliedIndex() + 1, 0, 0, null);
    state.apply(entry.withEffect(changes.toEffect(new byte[0])), null);
    rig.checkpoint();
  }

  private void assertReads(long row, long value, int times) {
    for (int i = 0; i < times; i++) {
      layers.beforeCall(false, null);
      assertArrayEquals(Rows.key(value), layers.rows(GROUP).get(Rows.key(row)));
      layers.afterCall();
    }
  }

  @Test
  void changesEndItAndReadsBeginItAnew() {
    apply(1, 10, 1);
    assertReads(1, 10, 1);
    assertNotEquals(0, layers.cacheOwner);

    apply(2, 0, MANY);
    apply(1, 11, 1);
    assertReads(1, 11, 100);
    assertEquals(0, layers.cacheOwner);

    assertReads(1, 11, MANY);
    assertNotEquals(0, layers.cacheOwner);
    apply(1, 12, 1);
    assertReads(1, 12, 1);
  }

  @Test
  void aBackupsChangesDoNotCount() {
    apply(1, 10, MANY);
    assertReads(1, 10, 1);
    assertNotEquals(0, layers.cacheOwner);
  }
}
