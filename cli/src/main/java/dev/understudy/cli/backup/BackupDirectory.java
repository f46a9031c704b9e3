package dev.understudy.cli.backup;

import dev.understudy.runtime.disk.DurableFiles;
import dev.understudy.state.machine.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The names in a directory of backups. */
record BackupDirectory(Path path) {
  private static final Pattern SNAPSHOT =
      Pattern.compile("partition-([0-9]{1,9})-([0-9]{1,18})-([0-9a-f]{1,16})\\.snapshot");

  /** A backup has all of a cluster's data, so its files are for their owner alone. */
  static final FileAttribute<?> PRIVATE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  /** Makes what is missing. Pieces of full copies lie in {@link #incoming}, so that is private. */
  void create() throws IOException {
    DurableFiles.createDirectories(path);
    Files.createDirectories(
        incoming(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** The manifest of the last backup that was finished. */
  Path finished() {
    return path.resolve("backup.json");
  }

  /** The manifest of a later one that is not. */
  Path unfinished() {
    return path.resolve("unfinished.json");
  }

  Path archive(BackupManifest backup) {
    return path.resolve("log-" + Instant.parse(backup.began()).toEpochMilli() + ".archive");
  }

  Path archiveEnd(BackupManifest backup) {
    return Path.of(archive(backup) + "-end");
  }

  /** Deletes the other partitions' files and archives, and nothing that is not a backup's. */
  void deleteAllBut(List<Path> kept) throws IOException {
    Set<Path> wanted = Set.copyOf(kept);
    try (Stream<Path> all = Files.list(path)) {
      for (Path file : all.filter(each -> !wanted.contains(each)).toList()) {
        String name = file.getFileName().toString();
        if (SNAPSHOT.matcher(name).matches()
            || name.matches(Packs.NAME)
            || name.matches("log-[0-9]+\\.archive(-end)?")) {
          Files.delete(file);
        }
      }
    }
  }

  /**
   * Replaces a file that has other links by a copy, since another generation may need all of it.
   */
  void unshare(Path file) throws IOException {
    if ((Integer) Files.getAttribute(SavedBackup.requirePresent(file), "unix:nlink") > 1) {
      Path copy =
          Files.copy(file, incoming().resolve("archive"), StandardCopyOption.REPLACE_EXISTING);
      DurableFiles.sync(copy);
      Files.move(copy, file, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.sync(path);
    }
  }

  Path incoming() {
    return path.resolve("incoming");
  }

  SnapshotFile file(int partition, Position position) {
    String name =
        "partition-%s-%s-%x.snapshot".formatted(partition, position.index(), position.term());
    return new SnapshotFile(path.resolve(name), partition, position);
  }

  /** Those of every backup, finished or not. */
  List<SnapshotFile> files() throws IOException {
    List<SnapshotFile> files = new ArrayList<>();
    try (Stream<Path> all = Files.list(path)) {
      for (Path each : all.toList()) {
        Matcher name = SNAPSHOT.matcher(each.getFileName().toString());
        if (name.matches()) {
          Position position =
              new Position(
                  Long.parseLong(name.group(2)), Long.parseUnsignedLong(name.group(3), 16));
          files.add(new SnapshotFile(each, Integer.parseInt(name.group(1)), position));
        } else if (each.getFileName().toString().matches(Packs.NAME)) {
          files.addAll(statesIn(each));
        }
      }
    }
    return files;
  }

  private static Collection<SnapshotFile> statesIn(Path pack) throws IOException {
    try {
      return Packs.read(pack).values();
    } catch (SnapshotFile.Damaged damaged) {
      System.err.println(damaged.getMessage() + ". Its partitions are fetched again.");
      return List.of();
    }
  }
}
