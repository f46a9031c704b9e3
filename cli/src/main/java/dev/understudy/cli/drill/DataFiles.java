package dev.understudy.cli.drill;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Damages the files of a process, which may be deleting some of them meanwhile. */
final class DataFiles {
  private DataFiles() {}

  /** The files that hold data, as the nameplate does not. */
  static List<Path> under(Path directory) {
    File[] entries = Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0]);
    return Arrays.stream(entries)
        .sorted()
        .filter(entry -> !entry.getName().matches("process\\.txt|unsynced"))
        .flatMap(
            entry ->
                entry.isDirectory() ? under(entry.toPath()).stream() : Stream.of(entry.toPath()))
        .toList();
  }

  /** Flips one bit at a random place, unless the byte there is zero. */
  static boolean flipUsedBit(Path file, RandomGenerator random) {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long position = random.nextLong(Math.max(1, channel.size()));
      ByteBuffer one = ByteBuffer.allocate(1);
      if (channel.read(one, position) < 1 || one.get(0) == 0) {
        return false;
      }
      channel.write(one.put(0, (byte) (one.get(0) ^ (1 << random.nextInt(8)))).flip(), position);
      return true;
    } catch (NoSuchFileException deleted) {
      return false;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
