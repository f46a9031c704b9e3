package dev.understudy.state.runs;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.Partitioning;
import dev.understudy.service.encoding.Names;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.rows.RowSource;
import dev.understudy.state.runs.block.GroupKeys;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A copy goes from either store to the other, so both must order groups alike. */
class GroupOrderTest {
  private static final byte[] ROW = {-1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1};

  private final List<byte[]> names = inOrderOfMemory();

  private static List<byte[]> inOrderOfMemory() {
    GroupTable table = new GroupTable(0);
    for (String name : List.of("", "b", "aa", "\uffff".repeat(65_535 / 3))) {
      table.rows(Names.encode(name)).put(ROW, ROW);
    }
    table.rows(SystemGroups.heapState()).put(ROW, ROW);
    for (int length = 0; length < 300; length++) {
      byte[] key = "k".repeat(length).getBytes(StandardCharsets.UTF_8);
      table.rows(SystemGroups.keyState(key)).put(ROW, ROW);
      table.rows(SystemGroups.table(key, "")).put(ROW, ROW);
      table.rows(SystemGroups.table(key, "drafts")).put(ROW, ROW);
    }
    List<byte[]> names = new ArrayList<>();
    table
        .freeze()
        .giveTo(
            new RowSource.Taker() {
              @Override
              public void group(byte[] name) {
                names.add(name);
              }

              @Override
              public void row(
                  byte[] key, int keyAt, int keyBytes, byte[] value, int at, int bytes) {}

              @Override
              public boolean isFull() {
                return false;
              }
            });
    return names;
  }

  @Test
  void theDiskHasTheOrderOfMemoryAndGivesEachNameBack() {
    assertEquals(905, names.size());
    byte[] previous = {};
    for (byte[] name : names) {
      byte[] key = GroupKeys.of(name);
      assertTrue(Arrays.compareUnsigned(previous, key) < 0);
      assertArrayEquals(name, GroupKeys.nameOf(key));
      previous = key;
    }
  }

  @Test
  void theKeysOfAnyFinerPartitionHaveOneRunOfGroups() {
    List<Integer> homes =
        names.stream()
            .map(SystemGroups::parse)
            .dropWhile(owner -> owner == null)
            .map(owner -> owner == null ? -1 : Partitioning.partitionOf(owner.key(), 100_000))
            .toList();

    assertEquals(900, homes.size());
    assertEquals(homes.stream().sorted().toList(), homes);
  }
}
