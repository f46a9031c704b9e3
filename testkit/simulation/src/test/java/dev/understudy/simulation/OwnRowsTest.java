package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.ListDue;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Upgrade;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Rows that belong to the key of the running call. */
public class OwnRowsTest {
  public interface Counters {
    @Write
    long add(@Key String key, String table, long amount);

    /** Reads the rows that the last write used. */
    @Read
    long kept(@Key String key);

    @Read
    long inGroup(@Key String key, String group);
  }

  public static class Tables implements Counters {
    private static final byte[] ROW = {};

    private final Store store;
    private @Nullable Rows kept;

    public Tables(Store store) {
      this.store = store;
    }

    private static long countIn(Rows rows) {
      byte[] count = rows.get(ROW);
      return count == null ? 0 : Rows.number(count);
    }

    @Override
    public long add(String key, String table, long amount) {
      kept = store.own(table);
      kept.put(ROW, Rows.key(countIn(kept) + amount));
      if (amount == 100) {
        throw new IllegalStateException("thrown");
      } else if (amount == 1000) {
        throw new AssertionError("crashed");
      }
      return countIn(kept);
    }

    @Override
    public long kept(String key) {
      return kept == null ? -1 : countIn(kept);
    }

    @Override
    public long inGroup(String key, String group) {
      return countIn(store.rows(group));
    }
  }

  private static final BoundService TABLES = Services.bind(Tables.class);

  private final HeapRig rig = new HeapRig(TABLES, TABLES);

  @AfterEach
  void close() {
    rig.close();
  }

  private static void assertSays(String expected, Object text) {
    assertTrue(String.valueOf(text).contains(expected), String.valueOf(text));
  }

  @Test
  void eachKeyHasItsOwnTablesWhichNoGroupShares() {
    assertEquals(1L, rig.call("add", "a", "bc", 1L));
    assertEquals(2L, rig.call("add", "ab", "c", 2L));
    assertEquals(3L, rig.call("add", "ab", "bc", 3L));
    rig.nodes.get(rig.primary()).kill();

    assertEquals(5L, rig.call("add", "a", "bc", 4L));
    assertEquals(0L, rig.call("inGroup", "a", "bc"));
    assertEquals(0L, rig.call("inGroup", "a", "a"));
  }

  @Test
  void rowsThatAreKeptFailUnderAnotherKey() {
    rig.call("add", "ann", "t", 7L);

    assertEquals(7L, rig.call("kept", "ann"));
    assertSays("belong to another key", rig.call("kept", "bob"));
  }

  @Test
  void anExceptionKeepsItsChangesAndAnErrorDoesNot() {
    assertEquals("thrown", rig.call("add", "ann", "t", 100L));
    assertSays("it changed nothing", rig.call("add", "ann", "t", 1000L));

    assertEquals(101L, rig.call("add", "ann", "t", 1L));
  }

  @Test
  void aClientsSystemCommandIsRefusedAsAWriteAndAsARead() {
    for (SystemCommand command :
        List.<SystemCommand>of(
            new Upgrade(),
            new ListDue(0, 0, 1),
            new Fire(
                new byte[0],
                new byte[0],
                0,
                TABLES.contract().method("add").encode("ann", "t", 1L)),
            RestoreStep.bare(1, 0, false))) {
      byte[] bytes = command.encode();
      assertSays("not known", rig.await(rig.sendCommand(bytes, "add", "ann", "t", 1L)));
      assertSays("not known", rig.await(rig.sendCommand(bytes, "kept", "ann")));
    }

    assertEquals(1L, rig.call("add", "ann", "t", 1L));
  }
}
