package dev.understudy.cli.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Entry;
import dev.understudy.state.machine.ResumeTimers;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.rows.Changes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore's memory does not grow with its archive. */
class LongRestoreTest {
  private static final int BLOCKS = 600_000;

  @TempDir private Path directory;

  private static Entry entry(long index, Changes changes) {
    return new Entry(
            HandmadeArchive.START.term(),
            index,
            HandmadeArchive.BEGAN,
            0,
            SystemCommand.writeOf(0, 0, new ResumeTimers().encode()))
        .withEffect(changes.toEffect(new byte[0]));
  }

  private static byte[] anyKey(Random random) {
    byte[] key = new byte[random.nextInt(4)];
    for (int at = 0; at < key.length; at++) {
      key[at] = (byte) (random.nextInt(4) * 85);
    }
    return key;
  }

  private static byte[] group(int number) {
    return new byte[] {(byte) ('a' + number)};
  }

  /** The same seed gives the same saved rows and changes. */
  private static List<String> rowsWithRoomFor(long bytes, long seed) throws IOException {
    Random random = new Random(seed);
    Set<byte[]> savedKeys = new TreeSet<>(Arrays::compareUnsigned);
    Stream.generate(() -> anyKey(random)).limit(60).forEach(savedKeys::add);
    List<String> rows = new ArrayList<>();
    try (SpilledChanges sequel = new SpilledChanges(HandmadeArchive.START, new byte[0], bytes)) {
      for (int left = random.nextInt(300); left > 0; left--) {
        Changes changes = new Changes();
        byte[] group = group(random.nextInt(5));
        switch (random.nextInt(12)) {
          case 0 -> changes.deleteRange(group, anyKey(random), anyKey(random));
          case 1, 2, 3 -> changes.delete(group, anyKey(random));
          default -> changes.put(group, anyKey(random), anyKey(random));
        }
        sequel.apply(entry(sequel.nextIndex(), changes));
      }
      sequel.finish(
          taker ->
              IntStream.of(3, 0, 5, 1)
                  .forEach(
                      number ->
                          savedKeys.forEach(
                              key -> taker.accept(group(number), key, new byte[] {1}))),
          (group, key, value) -> rows.add(Arrays.deepToString(new byte[][] {group, key, value})));
    }
    return rows;
  }

  @Test
  void theRowsAndTheirOrderDoNotDependOnTheRoom() throws IOException {
    for (long seed = 0; seed < 40; seed++) {
      List<String> inMemory = rowsWithRoomFor(Long.MAX_VALUE, seed);
      assertEquals(inMemory, rowsWithRoomFor(0, seed), "seed " + seed);
      assertEquals(inMemory, rowsWithRoomFor(6000, seed), "seed " + seed);
    }
  }

  @Test
  void manyBlocksOfNewRowsFitASmallHeap() throws Exception {
    HandmadeArchive archive = new HandmadeArchive();
    for (long row = 1; row <= BLOCKS; row++) {
      Changes changes = new Changes();
      changes.put(group(0), Rows.key(row), new byte[8]);
      archive.add(0, entry(HandmadeArchive.START.index() + row, changes), 0);
    }
    archive.after(List.of(HandmadeArchive.START), directory).close();

    Process reader =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx24m",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeap.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String said = new String(reader.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertTrue(said.contains(BLOCKS + " rows"), said);
  }

  static final class SmallHeap {
    private SmallHeap() {}

    public static void main(String[] arguments) throws IOException {
      try (SavedBackup backup = new SavedBackup(Path.of(arguments[0]));
          SpilledChanges sequel = new SpilledChanges(HandmadeArchive.START, new byte[0], 6 << 20)) {
        while (sequel.nextIndex() <= backup.lastIndex(0)) {
          sequel.apply(backup.readFrom(0, sequel.nextIndex()).get(0));
        }
        AtomicLong rows = new AtomicLong();
        sequel.finish(none -> {}, (group, key, value) -> rows.incrementAndGet());
        System.out.println(rows + " rows");
      }
    }
  }
}
