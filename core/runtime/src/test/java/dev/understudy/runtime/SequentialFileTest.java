package dev.understudy.runtime;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.understudy.env.Disk;
import dev.understudy.runtime.disk.DataDirectory;
import dev.understudy.runtime.disk.DirectFile;
import dev.understudy.runtime.disk.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SequentialFileTest {
  private static final int OLD_BYTES = 3_000_001;

  @TempDir private Path directory;

  /**
   * Two files take turns on one thread, and some writes overlap. Both are longer in the end than
   * they were.
   */
  @Test
  void aWriteChangesNothingBeforeItAndAtMostABlockAfterIt() throws IOException {
    Random random = new Random(1);
    byte[] old = new byte[OLD_BYTES];
    Arrays.fill(old, (byte) 7);
    byte[][] wanted = new byte[2][9 << 20];
    int[] ends = new int[2];
    try (Storage storage = DataDirectory.lock(directory)) {
      Storage.Handle[] writers = new Storage.Handle[2];
      Storage.Handle[] readers = new Storage.Handle[2];
      for (int file = 0; file < 2; file++) {
        random.nextBytes(wanted[file]);
        Files.write(directory.resolve("f" + file), old);
        writers[file] = storage.openSequential("f" + file);
        readers[file] = storage.open("f" + file);
      }
      for (int step = 0; step < 300; step++) {
        int file = random.nextInt(2);
        int overlap = Math.min(ends[file], random.nextBoolean() ? 0 : Disk.OVERLAP_BYTES);
        int from = ends[file] - overlap;
        int length =
            overlap
                + switch (step % 100) {
                  case 70 -> (2 << 20) + 5;
                  case 20, 21 -> 4096 - ends[file] % 4096;
                  case 40, 41 -> 4096 + 3 - ends[file] % 4096;
                  default -> random.nextInt(1 << random.nextInt(15));
                };
        int end = from + length;
        ends[file] = end;
        for (int at = from; at < from + overlap; at++) {
          wanted[file][at]++;
        }
        writers[file].write(from, Arrays.copyOfRange(wanted[file], from, end + 9), length);
        writers[file].sync();
        int start = Math.max(0, from - 8192);
        byte[] found = readers[file].read(start, end - start + 8192);
        assertArrayEquals(
            Arrays.copyOfRange(wanted[file], start, end), Arrays.copyOf(found, end - start));
        assertTrue(start + found.length < Math.max(OLD_BYTES + 1, end + 4096));
        for (int at = end; at < start + found.length; at++) {
          byte after = found[at - start];
          assertTrue(after == 7 || (after == 0 && at < end + 4096), "at " + at);
        }
      }
      for (int file = 0; file < 2; file++) {
        assertArrayEquals(
            Arrays.copyOf(wanted[file], ends[file]), readers[file].read(0, ends[file]));
      }
    }
  }

  @Test
  void aDirectWriteOutOfOrderFailsAndChangesNothing() throws IOException {
    try (Storage storage = DataDirectory.lock(directory)) {
      Storage.Handle file = storage.openSequential("f");
      assumeTrue(file instanceof DirectFile, "this file system has no direct I/O");
      assertEquals(0, Files.size(directory.resolve("f")));
      file.write(0, new byte[] {1, 2}, 2);
      assertThrows(IOException.class, () -> file.write(3, new byte[] {3}, 1));
      assertArrayEquals(new byte[] {1, 2, 0}, storage.open("f").read(0, 3));
    }
  }

  @Test
  void directWritesBeginOnlyOnceOneHasWorked() throws IOException {
    Path obstacle = Files.createDirectory(directory.resolve(DataDirectory.PROBE));
    try (Storage storage = DataDirectory.lock(directory)) {
      storage.openSequential("f").write(0, new byte[] {1, 2}, 2);
      assertArrayEquals(new byte[] {1, 2}, Files.readAllBytes(directory.resolve("f")));
      assertTrue(Files.notExists(obstacle));
      assumeTrue(DirectFile.worksAt(obstacle), "this file system has no direct I/O");
      assertTrue(storage.openSequential("g") instanceof DirectFile);
    }
  }

  @Test
  void aFileThatCannotBeOpenedAtAllSaysSo() throws IOException {
    Files.createDirectory(directory.resolve("f"));
    try (Storage storage = DataDirectory.lock(directory)) {
      assertThrows(IOException.class, () -> storage.openSequential("f"));
    }
  }
}
