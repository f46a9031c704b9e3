package dev.understudy.state.saved;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.state.rows.GroupTable;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HeapRowsTest {
  private final Random random = new Random(1);
  private final Rows rows = emptyRows();

  private static Rows emptyRows() {
    return new GroupTable(1).rows(new byte[1]);
  }

  private static Set<String> contentsOf(Rows rows) {
    Set<String> all = new HashSet<>();
    HexFormat hex = HexFormat.of();
    rows.ascend(
        new byte[0],
        Rows.key(-1),
        (key, value) -> all.add(hex.formatHex(key) + " " + hex.formatHex(value)));
    return all;
  }

  @Test
  void aByteInsertedInAMegabyteChangesAFewKilobytes() {
    byte[] state = new byte[1 << 20];
    random.nextBytes(state);
    HeapRows saved = new HeapRows(rows);
    saved.write(1, state);
    Set<String> before = contentsOf(rows);
    byte[] longer = Arrays.copyOf(state, state.length + 1);
    System.arraycopy(state, 1000, longer, 1001, state.length - 1000);
    saved.write(1, longer);

    int changedBytes =
        contentsOf(rows).stream()
                .filter(row -> !before.contains(row))
                .mapToInt(String::length)
                .sum()
            / 2;
    assertTrue(changedBytes < 16_000, changedBytes + " bytes");
  }

  @Test
  void theRowsDependOnTheLastStateAloneThoughItsChunksRepeat() {
    for (int round = 0; round < 100; round++) {
      byte[] state = new byte[random.nextInt(3) * random.nextInt(60_000)];
      for (int at = 0; at < state.length; at += 1 + random.nextInt(round % 2 == 0 ? 9 : 90_000)) {
        state[at] = (byte) random.nextInt();
      }
      HeapRows saved = new HeapRows(rows);
      saved.read();
      saved.write(round, state);
      Rows fresh = emptyRows();
      new HeapRows(fresh).write(round, state);

      assertArrayEquals(state, HeapRows.read(rows::get).state());
      assertEquals(round, HeapRows.versionIn(rows).orElseThrow());
      assertEquals(contentsOf(fresh), contentsOf(rows));
    }
  }
}
