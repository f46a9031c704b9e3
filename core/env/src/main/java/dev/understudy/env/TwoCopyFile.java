package dev.understudy.env;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A small file that has its record at the start of each half, so that it can lose a sector. */
public final class TwoCopyFile {
  private static final int SECTOR_BYTES = 4 << 10;

  private TwoCopyFile() {}

  /** The file's bytes. One that is written in place must not get shorter. */
  public static byte[] of(byte[] record, int leastLength) {
    int needed = Math.max(record.length, (leastLength + 1) / 2);
    int half = (needed + SECTOR_BYTES - 1) / SECTOR_BYTES * SECTOR_BYTES;
    byte[] twice = Arrays.copyOf(record, 2 * half);
    System.arraycopy(record, 0, twice, half, record.length);
    return twice;
  }

  /** Gives zeros for a half that cannot be read, and then the failure too. It closes the file. */
  public static void read(
      DiskFile file, int length, BiConsumer<byte[], @Nullable IOException> then) {
    BiConsumer<byte[], @Nullable IOException> end =
        (bytes, failure) -> {
          file.close();
          then.accept(bytes, failure);
        };
    file.read(
        0,
        length,
        bytes -> end.accept(bytes, null),
        failure -> {
          byte[] bytes = new byte[length];
          Runnable done = () -> end.accept(bytes, failure);
          fill(file, bytes, 0, length / 2, () -> fill(file, bytes, length / 2, length, done));
        });
  }

  private static void fill(DiskFile file, byte[] into, int from, int to, Runnable then) {
    file.read(
        from,
        to - from,
        bytes -> {
          System.arraycopy(bytes, 0, into, from, bytes.length);
          then.run();
        },
        failure -> then.run());
  }
}
