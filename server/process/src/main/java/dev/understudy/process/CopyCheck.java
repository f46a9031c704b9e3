package dev.understudy.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.understudy.raft.Raft;
import dev.understudy.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Tells a manager's directory from a copy of its files, whose record of a clean stop says nothing
 * of what came after. No tool can copy the time at which an inode last changed. An image of the
 * whole volume does have it, and passes.
 */
final class CopyCheck {
  private static final String ANCHOR = "anchor";
  private static final String SEAL = "anchor-seal";

  private CopyCheck() {}

  /** Must come before the manager lists its files. */
  static void forgetStopIfCopied(Path directory) throws IOException {
    if (!Files.isDirectory(directory) || isSealed(directory)) {
      return;
    }
    try (DirectoryStream<Path> records =
        Files.newDirectoryStream(directory, Raft.STOP_RECORD + "*")) {
      for (Path record : records) {
        Files.deleteIfExists(record);
      }
    }
  }

  /** Each run has an anchor of its own, since a restore in place skips files that are the same. */
  static void seal(Path directory) throws IOException {
    DurableFiles.replace(directory.resolve(ANCHOR), UUID.randomUUID().toString().getBytes(UTF_8));
    DurableFiles.replace(directory.resolve(SEAL), describeAnchor(directory).getBytes(UTF_8));
  }

  private static boolean isSealed(Path directory) {
    try {
      return Files.readString(directory.resolve(SEAL)).equals(describeAnchor(directory));
    } catch (IOException unreadable) {
      return false;
    }
  }

  private static String describeAnchor(Path directory) throws IOException {
    return new TreeMap<>(Files.readAttributes(directory.resolve(ANCHOR), "unix:ctime,ino"))
        .toString();
  }
}
