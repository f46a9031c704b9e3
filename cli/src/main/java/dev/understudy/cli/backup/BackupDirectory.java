package dev.understudy.cli.backup;

import dev.understudy.cli.backup.storage.LocalStorage;
import dev.understudy.cli.backup.storage.Storage;
import dev.understudy.state.machine.Position;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of a backup's files, wherever they are kept. */
record BackupDirectory(Storage storage) {
  private static final Pattern SNAPSHOT =
      Pattern.compile("partition-([0-9]{1,9})-([0-9]{1,18})-([0-9a-f]{1,16})\\.snapshot");

  BackupDirectory(Path path) {
    this(new LocalStorage(path));
  }

  Path path() {
    return storage.root();
  }

  boolean has(Path file) {
    return storage.exists(file);
  }

  Path requirePresent(Path file) {
    if (!has(file)) {
      throw lacking(file);
    }
    return file;
  }

  IllegalArgumentException lacking(Path file) {
    return new IllegalArgumentException("the backup is incomplete: " + file + " is missing");
  }

  BackupManifest read(Path manifest) throws IOException {
    return BackupManifest.parse(manifest, bytesOf(manifest));
  }

  byte[] bytesOf(Path file) throws IOException {
    try (InputStream in = storage.open(file, 0)) {
      return in.readAllBytes();
    }
  }

  void write(Path file, BackupManifest manifest) throws IOException {
    storage.replace(file, manifest.toBytes());
  }

  /** The manifest of the last backup that was finished. */
  Path finished() {
    return path().resolve("backup.json");
  }

  /** The manifest of a later one that is not. */
  Path unfinished() {
    return path().resolve("unfinished.json");
  }

  Path archive(BackupManifest backup) {
    return path().resolve("log-" + Instant.parse(backup.began()).toEpochMilli() + ".archive");
  }

  Path archiveEnd(BackupManifest backup) {
    return Path.of(archive(backup) + "-end");
  }

  /** Deletes the other partitions' files and archives, and nothing that is not a backup's. */
  void deleteAllBut(Set<Path> kept) throws IOException {
    storage.deleteAllBut(kept, BackupDirectory::isOfABackup);
  }

  /** See {@link Storage#giveUpAllBut}. */
  void giveUpAllBut(Set<Path> kept) throws IOException {
    storage.giveUpAllBut(kept, BackupDirectory::isOfABackup);
  }

  private static boolean isOfABackup(String name) {
    return SNAPSHOT.matcher(name).matches()
        || name.matches(Packs.NAME)
        || name.matches("log-[0-9]+\\.archive(-end)?");
  }

  SnapshotFile file(int partition, Position position) {
    String name =
        "partition-%s-%s-%x.snapshot".formatted(partition, position.index(), position.term());
    return new SnapshotFile(storage, path().resolve(name), partition, position);
  }

  /** Those of every backup, finished or not. */
  List<SnapshotFile> files() throws IOException {
    List<SnapshotFile> files = new ArrayList<>();
    for (Path each : storage.list()) {
      Matcher name = SNAPSHOT.matcher(each.getFileName().toString());
      if (name.matches()) {
        Position position =
            new Position(Long.parseLong(name.group(2)), Long.parseUnsignedLong(name.group(3), 16));
        files.add(new SnapshotFile(storage, each, Integer.parseInt(name.group(1)), position));
      } else if (each.getFileName().toString().matches(Packs.NAME)) {
        files.addAll(statesIn(each));
      }
    }
    return files;
  }

  private Collection<SnapshotFile> statesIn(Path pack) throws IOException {
    try {
      return Packs.read(storage, pack).values();
    } catch (SnapshotFile.Damaged damaged) {
      System.err.println(damaged.getMessage() + ". Its partitions are fetched again.");
      return List.of();
    }
  }
}
