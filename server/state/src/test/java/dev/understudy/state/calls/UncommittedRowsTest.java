package dev.understudy.state.calls;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import dev.understudy.api.Rows;
import dev.understudy.env.Slots;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.rows.GroupTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whichever way a pending row or result is found, it is the one that plain tables hold. */
class UncommittedRowsTest {
  private final GroupTable applied = new GroupTable(1);
  private final GroupTable expected = new GroupTable(2);
  private final Pending pending = new Pending(new Slots<>());
  private final Random scans = new Random(0);
  private Changes changes = new Changes(new Write(0, 0, 0, 0, new byte[0]));
  private Uncommitted rows = new Uncommitted(applied, pending, 3, () -> changes);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 200})
  void aCallSeesEveryEarlierChange(int groups) {
    runCalls(groups, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 200})
  void aCallThatMissedLeavesNoTrace(int groups) {
    runCalls(groups, true);
  }

  @Test
  void aScanInABacklogLeavesTheWritesOfOtherGroupsAlone() {
    for (long index = 1; index <= 300; index++) {
      runPut(index % 100, index / 100);
    }

    assertEquals(List.of("2[0]", "1[0]", "0[0]"), contentsOf(latest(Rows.key(7))));
    Rows untouched = applied.rows(Rows.key(120));
    assertSame(untouched, rows.latest(Rows.key(120), Uncommitted.bitsOf(Rows.key(120)), untouched));
    assertEquals(0, rows.warmEnd(), "all writes were layered");
  }

  @Test
  void aScanIsNotUpsetWhenItsVisitorHasAllWritesLayered() {
    runPut(0, 5);
    runPut(0, 7);
    latest(Rows.key(0));
    runPut(0, 1);
    runPut(0, 6);
    for (long group = 1; group < 50; group++) {
      runPut(group, 0);
    }

    List<Long> seen = new ArrayList<>();
    latest(Rows.key(0))
        .ascend(
            Rows.key(0),
            Rows.key(9),
            (key, value) -> rows.names(new byte[0], 1) != null && seen.add(Rows.number(key)));
    assertEquals(List.of(1L, 5L, 6L, 7L), seen);
  }

  private void runPut(long group, long row) {
    Write write = new Write(1, pending.size(), 0, 0, new byte[0]);
    changes = new Changes(write);
    changes.put(Rows.key(group), Rows.key(row), new byte[1]);
    rows.onChanged(Uncommitted.bitsOf(Rows.key(group)));
    Entry draft = new Entry(1, pending.size() + 1, 0, 0, write);
    pending.add(draft.withEffect(changes.toEffect(new byte[0])), rows.runningGroups(), 0);
    rows.onRan();
  }

  private Rows latest(byte[] name) {
    return rows.latest(name, Uncommitted.bitsOf(name), applied.rows(name));
  }

  private void runCalls(int groups, boolean withMisses) {
    Random random = new Random(groups);
    for (long index = 1; index <= 30_000; index++) {
      long sequence = random.nextInt(20) == 0 ? -index : index;
      Write write = new Write(random.nextInt(groups), sequence, 0, 0, new byte[0]);
      assertArrayEquals(null, pending.resultOf(write));
      changes = new Changes(write);
      for (int step = random.nextInt(5); step > 0; step--) {
        takeStep(random, Rows.key(random.nextInt(groups)));
      }
      Entry entry = new Entry(1, index, 0, 0, write).withEffect(changes.toEffect(Rows.key(index)));
      pending.add(entry, rows.runningGroups(), changes.toEffect(new byte[0]).length());
      rows.onRan();
      if (random.nextInt(30) == 0) {
        Entry any = pending.entry(random.nextInt(pending.size()));
        assertArrayEquals(Rows.key(any.index()), pending.resultOf(any.write()));
        assertArrayEquals(Rows.key(index), pending.resultOf(write));
      }
      if (random.nextInt(10) == 0) {
        applyOldest(random.nextInt(pending.size() + 1));
      }
      if (random.nextInt(500) == 0) {
        rows = new Uncommitted(applied, pending, 3, () -> changes);
      }
      if (withMisses && random.nextInt(4) == 0) {
        miss(random, Rows.key(random.nextInt(groups)));
      }
    }
  }

  /** A call changes a row, perhaps reads before or after that, and is given up. */
  private void miss(Random random, byte[] name) {
    long bits = Uncommitted.bitsOf(name);
    changes = new Changes();
    if (random.nextBoolean()) {
      rows.latest(name, bits, applied.rows(name));
    }
    changes.put(name, Rows.key(random.nextInt(4)), new byte[10]);
    rows.onChanged(bits);
    if (random.nextInt(4) == 0) {
      rows.latest(name, bits, applied.rows(name));
    }
    rows = rows.withoutRunning(() -> changes);
  }

  private void takeStep(Random random, byte[] name) {
    long bit = Uncommitted.bitsOf(name);
    byte[] key = Rows.key(random.nextInt(4));
    Rows model = expected.rows(name);
    switch (random.nextInt(8)) {
      case 0, 1 -> {
        byte[] value = new byte[random.nextInt(20) == 0 ? 2000 : random.nextInt(9)];
        random.nextBytes(value);
        changes.put(name, key, value);
        model.put(key, value);
      }
      case 2 -> {
        changes.delete(name, key);
        model.delete(key);
      }
      case 3 -> {
        changes.deleteRange(name, key, Rows.key(2));
        model.deleteRange(key, Rows.key(2));
      }
      default -> {
        assertArrayEquals(model.get(key), rows.get(name, bit, applied.rows(name), key));
        if (scans.nextInt(3) == 0) {
          assertEquals(contentsOf(model), contentsOf(rows.latest(name, bit, applied.rows(name))));
        }
        return;
      }
    }
    rows.onChanged(bit);
  }

  private static List<String> contentsOf(Rows group) {
    List<String> all = new ArrayList<>();
    group.descend(
        Rows.key(0),
        Rows.key(9),
        (key, value) -> all.add(Rows.number(key) + Arrays.toString(value)));
    return all;
  }

  private void applyOldest(int count) {
    for (int done = 0; done < count; done++) {
      Changes.apply(pending.entry(0), applied);
      rows.onOldestApplied();
      pending.removeOldest();
    }
  }
}
