package dev.understudy.cli.replay;

import dev.understudy.cli.cluster.Linux;
import dev.understudy.protocol.NodeIds;
import dev.understudy.state.memory.CheckpointName;
import dev.understudy.state.memory.Pack;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A temporary copy of what one partition needs from a loop's directory. Opening a log or a store
 * writes to it, and the original is evidence, or a replica that will be started again.
 *
 * @param node the id of the loop whose directory it was
 */
public record ScratchCopy(Path directory, int node) implements AutoCloseable {
  private static final Pattern NAMEPLATE =
      Pattern.compile("node:([0-9]{1,9}) --loops ([0-9]{1,3}) .*");

  public static ScratchCopy of(Path nodeDirectory, int loop, int partition) throws IOException {
    Matcher plate =
        NAMEPLATE.matcher(Files.readString(nodeDirectory.resolve("process.txt")).strip());
    if (!plate.matches()) {
      throw new IllegalArgumentException(nodeDirectory + " is not a node's directory");
    }
    if (loop < 0 || loop >= Integer.parseInt(plate.group(2))) {
      throw new IllegalArgumentException("--loop must be below this node's " + plate.group(2));
    }
    Path source = nodeDirectory.resolve("loop-" + loop);
    try (FileChannel lock = FileChannel.open(source.resolve("lock"), StandardOpenOption.READ)) {
      if (lock.tryLock(0, Long.MAX_VALUE, true) == null) {
        throw new IllegalArgumentException(
            "a node is running in " + nodeDirectory + ": stop it, or use a snapshot of its disk");
      }
      int node = NodeIds.of(Integer.parseInt(plate.group(1)), loop);
      ScratchCopy copy = new ScratchCopy(Files.createTempDirectory("understudy-replay"), node);
      try {
        copy.fill(source, partition);
        return copy;
      } catch (IOException failure) {
        copy.close();
        throw failure;
      }
    }
  }

  private void fill(Path source, int partition) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.skip(1).toList()) {
        String top = source.relativize(file).getName(0).toString();
        if (isNeeded(file, top, partition)) {
          Files.copy(file, directory.resolve(source.relativize(file)));
        }
      }
    }
  }

  private static boolean isNeeded(Path file, String top, int partition) throws IOException {
    if (Pack.numberOf(top) >= 0) {
      try (InputStream in = Files.newInputStream(file)) {
        return Pack.lists(in.readNBytes(Pack.HEAD_BYTES), partition);
      }
    }
    CheckpointName checkpoint = CheckpointName.parse(top);
    return checkpoint != null
        ? checkpoint.partition() == partition
        : !top.matches("lock|copy-.*|given-up.*|.*damaged-.*");
  }

  @Override
  public void close() {
    Linux.deleteTree(directory);
  }
}
