package dev.understudy.state.runs;

import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.state.DiskStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;

/**
 * A service whose command is a seed for a few random operations on its store. Its result is a
 * checksum of all that it saw, so equal results mean equal behaviour. A longer command ends in an
 * error.
 */
final class ScriptedService extends CommandService {
  private static final String[] GROUPS = {"", "a", "a\0", "ab", "é", "\uD800", "\uD801", "big"};
  private static final byte[] COUNTER = {0, 0, 0};
  private static final byte[] LOWEST = {};
  private static final byte[] HIGHEST = {-1, -1, -1, -1, -1, -1, -1, -1, -1};

  /** Reads every row. */
  static final byte[] EVERYTHING = {};

  ScriptedService() {
    super(ScriptedService::run);
  }

  static byte[] run(Store store, byte[] command) {
    CRC32C seen = new CRC32C();
    if (command.length == 0) {
      for (String group : GROUPS) {
        try {
          store.rows(group).ascend(LOWEST, HIGHEST, watcher(seen, Integer.MAX_VALUE));
        } catch (DiskStore.Failure swallowed) {
          // A careless service catches everything. It must not get to answer.
          seen.update(2);
        }
      }
      return Rows.key(seen.getValue());
    }
    Random random = new Random(ByteBuffer.wrap(command).getLong());
    try {
      for (int step = random.nextInt(8); step >= 0; step--) {
        step(store, random, seen);
      }
    } catch (ArithmeticException thrownOnPurpose) {
      seen.update(1);
    }
    if (command.length > Long.BYTES) {
      throw new AssertionError("what the write changed is dropped");
    }
    return Rows.key(seen.getValue());
  }

  private static void step(Store store, Random random, CRC32C seen) {
    String group = GROUPS[Math.min(random.nextInt(2 * GROUPS.length), GROUPS.length - 1)];
    Rows rows = store.rows(group);
    byte[] key = key(random, group);
    int choice = random.nextInt(100);
    if (choice < 10) {
      turnQueue(rows, random, seen);
    } else if (choice < 15) {
      useEnds(store.rows("big"), random, seen);
    } else if (choice < 45) {
      byte[] value = new byte[random.nextInt(random.nextInt(200) == 0 ? 100_000 : 300)];
      random.nextBytes(value);
      rows.put(key, value);
      Arrays.fill(value, (byte) 7);
    } else if (choice < 64) {
      rows.delete(key);
    } else if (choice < 65) {
      deleteRange(rows, random, key, key(random, group));
    } else if (choice < 80) {
      byte[] value = rows.get(key);
      seen.update(value == null ? new byte[] {9} : value);
    } else if (choice < 89) {
      rows.ascend(key, key(random, group), watcher(seen, random.nextInt(40)));
    } else if (choice < 98) {
      rows.descend(key(random, group), key, watcher(seen, random.nextInt(40)));
    } else {
      throw new ArithmeticException("what the write changed so far stays");
    }
  }

  /** Pops, pushes and pages near the ends of a group, with scans inside scans. */
  private static void useEnds(Rows rows, Random random, CRC32C seen) {
    for (int left = random.nextInt(30); left > 0; left--) {
      byte[][] last = {Rows.key(1500)};
      Rows.Visitor watcher = watcher(seen, 1 + random.nextInt(1 + random.nextInt(12)));
      Rows.Visitor noting =
          (key, value) -> {
            last[0] = key.clone();
            if (random.nextInt(20) == 0) {
              rows.descend(LOWEST, key, watcher(seen, 3));
            }
            return watcher.visit(key, value);
          };
      if (random.nextBoolean()) {
        rows.ascend(Rows.key(0), Rows.key(3000), noting);
      } else {
        rows.descend(Rows.key(0), Rows.key(2990 + random.nextInt(10)), noting);
      }
      long near = Math.max(0, Rows.number(last[0]) + random.nextInt(21) - 10);
      switch (random.nextInt(4)) {
        case 0 ->
            rows.put(
                Rows.key(near), new byte[random.nextInt(random.nextInt(20) == 0 ? 6000 : 900)]);
        case 1 -> rows.descend(LOWEST, Rows.key(near), watcher(seen, 10));
        default -> rows.delete(last[0]);
      }
    }
  }

  /** Often fills the range first, since a short one is deleted row by row. */
  private static void deleteRange(Rows rows, Random random, byte[] from, byte[] to) {
    if (from.length == Long.BYTES) {
      for (int left = random.nextInt(400); left > 0; left--) {
        rows.put(Rows.key(random.nextInt(3000)), new byte[random.nextInt(600)]);
      }
      rows.deleteRange(from, Rows.key(Rows.number(from) + random.nextInt(1000)));
    } else {
      rows.deleteRange(from, to);
    }
  }

  /** Adds a highest row, and removes one that may be just as new, as an inbox does. */
  private static void turnQueue(Rows rows, Random random, CRC32C seen) {
    byte[] counter = rows.get(COUNTER);
    long next = counter == null ? 1L << 62 : Rows.number(counter) + 1;
    rows.put(COUNTER, Rows.key(next));
    byte[] removed = Rows.key(next - random.nextInt(4));
    for (byte[] key : List.of(Rows.key(next), removed)) {
      seen.update(rows.get(key) == null ? 0 : 1);
    }
    rows.put(Rows.key(next), new byte[random.nextInt(200)]);
    rows.delete(removed);
  }

  private static byte[] key(Random random, String group) {
    if (group.equals("big")) {
      return Rows.key(random.nextInt(3000));
    }
    byte[] key = new byte[random.nextInt(3)];
    for (int at = 0; at < key.length; at++) {
      key[at] = (byte) (random.nextInt(3) - 1);
    }
    return key;
  }

  private static Rows.Visitor watcher(CRC32C seen, int limit) {
    int[] visited = {0};
    return (key, value) -> {
      seen.update(key.length);
      seen.update(key);
      seen.update(value);
      Arrays.fill(key, (byte) 5);
      return ++visited[0] < limit;
    };
  }
}
