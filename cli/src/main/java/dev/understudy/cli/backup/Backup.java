package dev.understudy.cli.backup;

import dev.understudy.protocol.Entry;
import dev.understudy.state.archive.Sequel;
import dev.understudy.state.machine.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The last finished backup in a directory, with its archive if it has one. */
public final class Backup {
  final BackupDirectory directory;
  final Manifest manifest;
  private final @Nullable Archive archive;

  public Backup(Path from) throws IOException {
    directory = new BackupDirectory(from);
    if (!Files.exists(directory.finished())) {
      throw new IllegalArgumentException(
          Files.exists(directory.unfinished())
              ? "the backup in " + from + " is incomplete: it was interrupted, or is still running"
              : "there is no complete backup in %s: %s is missing"
                  .formatted(from, directory.finished()));
    }
    manifest = Manifest.read(directory.finished());
    archive = manifest.archived() ? new Archive(directory, manifest) : null;
  }

  static Path requirePresent(Path file) {
    if (!Files.exists(file)) {
      throw new IllegalArgumentException("the backup is incomplete: " + file + " is missing");
    }
    return file;
  }

  /** It holds every write that was acknowledged before this time. */
  Instant through() {
    return archive == null
        ? Instant.parse(manifest.began())
        : Instant.ofEpochMilli(archive.end.throughMillis());
  }

  /** Tells what a restore through that time loads from what any other does. It is never 0. */
  long id(@Nullable Instant at) {
    long cut =
        archive == null ? 0 : 31 * archive.end.bytes() + (at == null ? 0 : at.toEpochMilli());
    return manifest.id() + 2 * cut;
  }

  /** Where a partition was saved. */
  public Position position(int partition) {
    if (partition < 0 || partition >= manifest.parts().size()) {
      throw new IllegalArgumentException(
          "the backup has partitions 0 to " + (manifest.parts().size() - 1));
    }
    return manifest.parts().get(partition).position();
  }

  SnapshotFile file(int partition) {
    SnapshotFile file = directory.file(partition, position(partition));
    requirePresent(file.path());
    return file;
  }

  /** Reads a partition's saved state, and refuses one that the manifest does not list. */
  SnapshotFile.Contents read(int partition, Sequel.RowTaker taker) throws IOException {
    SnapshotFile file = file(partition);
    SnapshotFile.Contents contents = file.read(taker);
    if (!contents.part().equals(manifest.parts().get(partition))) {
      throw new SnapshotFile.Damaged(file.path(), "it is not the file that the manifest lists");
    }
    return contents;
  }

  /** Gives the blocks of that state, once all have been checked. */
  public void readBlocks(int partition, Consumer<byte[]> taker) throws IOException {
    read(partition, (group, key, value) -> {});
    file(partition)
        .readBlocks(
            (bytes, at, length) -> taker.accept(Arrays.copyOfRange(bytes, at, at + length)));
  }

  public long lastIndex(int partition) {
    return Math.max(
        position(partition).index(), archive == null ? 0 : archive.lastIndex(partition));
  }

  /** Some archived entries from an index on. */
  public List<Entry> readFrom(int partition, long index) throws IOException {
    return Objects.requireNonNull(archive).readFrom(partition, index);
  }

  /** The last entry to restore: the one before the first that was logged after that time. */
  long cut(int partition, @Nullable Instant at) throws IOException {
    if (at == null) {
      return lastIndex(partition);
    } else if (archive == null) {
      throw new IllegalArgumentException("--at needs a backup that was made with --archive");
    } else if (at.isAfter(through()) || at.isBefore(Instant.parse(manifest.began()))) {
      throw new IllegalArgumentException(
          "--at must be from %s to %s, where the archive ends"
              .formatted(manifest.began(), through()));
    }
    long saved = position(partition).index();
    long cut = lastLoggedBy(archive, partition, at.toEpochMilli());
    if (cut < saved && !manifest.starts().get(partition).equals(position(partition))) {
      throw new IllegalArgumentException(
          "partition %d was saved after %s. Choose a time after the backup had finished"
              .formatted(partition, at));
    }
    return Math.max(cut, saved);
  }

  private static long lastLoggedBy(Archive archive, int partition, long millis) throws IOException {
    long index = 0;
    while (index < archive.lastIndex(partition)) {
      for (Entry entry : archive.readFrom(partition, index + 1)) {
        if (entry.wallMillis() > millis) {
          return entry.index() - 1;
        }
        index = entry.index();
      }
    }
    return index;
  }

  /** Gives a partition's rows as of an entry, in a fixed order, and returns its request ids. */
  byte[] readThrough(int partition, long index, Sequel.RowTaker taker) throws IOException {
    if (index == position(partition).index()) {
      return read(partition, taker).ids();
    }
    Sequel sequel =
        new Sequel(position(partition), read(partition, (group, key, value) -> {}).ids());
    while (sequel.position().index() < index) {
      readFrom(partition, sequel.position().index() + 1).stream()
          .filter(entry -> entry.index() <= index)
          .forEach(sequel::apply);
    }
    read(partition, sequel.kept(taker));
    sequel.giveNewRows(taker);
    return sequel.ids();
  }
}
