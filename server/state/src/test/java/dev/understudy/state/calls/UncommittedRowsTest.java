package dev.understudy.state.calls;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import dev.understudy.api.Rows;
import dev.understudy.env.Slots;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.rows.GroupTable;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whichever way a pending row or result is found, it is the one that plain tables hold. */
class UncommittedRowsTest {
  private final GroupTable applied = new GroupTable(1);
  private final GroupTable expected = new GroupTable(2);
  private final Pending pending = new Pending(new Slots<>());
  private Changes changes = new Changes(new Write(0, 0, 0, 0, new byte[0]));
  private Uncommitted rows = new Uncommitted(applied, pending, 3, () -> changes);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 200})
  void aCallSeesEveryEarlierChange(int groups) {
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
    }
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
        return;
      }
    }
    rows.onChanged(bit);
  }

  private void applyOldest(int count) {
    for (int done = 0; done < count; done++) {
      Changes.apply(pending.entry(0), applied);
      rows.onOldestApplied();
      pending.removeOldest();
    }
  }
}
