package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.ProgressLine;
import dev.understudy.process.support.Waiting;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.machine.Position;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a directory holds when a backup into it begins, and the rules for replacing that. */
final class PreviousBackup {
  private final Partitions partitions;
  private final BackupDirectory directory;
  private final @Nullable BackupManifest finished;

  /** Read first, since a new archive would fall behind while a long one is gone through. */
  private final List<Position> ends;

  /** The saved states of its archive's later legs. */
  private final List<Path> legFiles = new ArrayList<>();

  /** Refuses a directory that this cluster's backup must not go into now. */
  PreviousBackup(Partitions partitions, BackupDirectory directory) throws IOException {
    this.partitions = partitions;
    this.directory = directory;
    requireSameCluster(partitions, directory);
    finished = directory.has(directory.finished()) ? directory.read(directory.finished()) : null;
    if (finished != null) {
      try (Closeable lock = directory.storage().tryToReplace(directory.finished())) {
        if (lock == null) {
          throw inUse("Nothing was changed.");
        }
      }
    }
    ends = finished == null ? List.of() : endsOf(finished);
  }

  /** Comes after the new backup's positions are fixed, so that a later loss shows in those. */
  void requireAllHeld() {
    List<LogMessage.Traced> traced =
        partitions.traceAll(
            IntStream.range(0, ends.size())
                .mapToObj(at -> new LogMessage.Reached(at, ends.get(at)))
                .toList());
    IntStream.range(0, traced.size()).forEach(at -> requireHeld(at, traced.get(at)));
  }

  /**
   * A position names a state only within its cluster, and a new cluster must not replace a backup.
   */
  static void requireSameCluster(Partitions partitions, BackupDirectory directory)
      throws IOException {
    List<Path> manifests =
        List.of(directory.finished(), directory.unfinished()).stream()
            .filter(directory::has)
            .toList();
    if (manifests.isEmpty() && !directory.files().isEmpty()) {
      throw new IllegalArgumentException(
          directory.path() + " holds parts of an unknown backup: choose another directory");
    }
    for (Path manifest : manifests) {
      String cluster = directory.read(manifest).cluster();
      if (!cluster.equals(partitions.clusterId())) {
        throw new IllegalArgumentException(
            "%s holds a backup of cluster %s, and this is cluster %s: choose another directory"
                .formatted(directory.path(), cluster, partitions.clusterId()));
      }
    }
  }

  /** The last entry that it has of each partition. */
  private List<Position> endsOf(BackupManifest backup) throws IOException {
    List<Position> saved = backup.parts().stream().map(BackupManifest.Part::position).toList();
    if (!backup.archived() || !directory.has(directory.archive(backup))) {
      return saved;
    }
    try {
      Archive archive = new Archive(directory, backup);
      return IntStream.range(0, saved.size())
          .mapToObj(
              at -> {
                archive.legs(at).stream()
                    .skip(1)
                    .forEach(
                        restoreChain ->
                            legFiles.add(directory.file(at, restoreChain.saved.position()).path()));
                Position archived = archive.lastLeg(at).lineage.last();
                return archived.index() > saved.get(at).index() ? archived : saved.get(at);
              })
          .toList();
    } catch (IllegalArgumentException damaged) {
      throw new Failure(
          ("%s. So nobody can tell whether the cluster still has its entries, and the backup in %s"
                  + " may be their only copy. Back up into another directory, or move this one aside.")
              .formatted(damaged.getMessage(), directory.path()));
    }
  }

  private void requireHeld(int partition, LogMessage.Traced traced) {
    if (!traced.holds()) {
      throw new Failure(
          ("partition %d has lost entries, as after `recover`, or has restarted too often since to"
                  + " tell. The backup in %s may be their only copy. It was left as it is. Back up into another directory, or move this"
                  + " one aside.")
              .formatted(partition, directory.path()));
    }
  }

  /** Without this, what failed runs have left would keep a full disk full. */
  void deleteLeftovers(List<SnapshotFile> wanted) throws IOException {
    Set<Path> kept = new HashSet<>(legFiles);
    wanted.forEach(each -> kept.add(each.path()));
    if (finished != null) {
      kept.addAll(List.of(directory.archive(finished), directory.archiveEnd(finished)));
      finished.packs().forEach(name -> kept.add(directory.path().resolve(name)));
      for (int partition = 0; partition < finished.parts().size(); partition++) {
        kept.add(directory.file(partition, finished.parts().get(partition).position()).path());
      }
    }
    // Only the archive names those, so nothing could stand for one that a listing has lacked.
    if (legFiles.stream().allMatch(directory::has)) {
      directory.giveUpAllBut(kept);
    }
  }

  /**
   * Makes a backup the directory's own. It waits for a restore that has begun meanwhile.
   *
   * @param states its files, also those that only its archive names
   */
  void replaceWith(BackupManifest backup, Set<Path> states) throws IOException {
    Set<Path> needed = new HashSet<>(states);
    if (backup.archived()) {
      needed.addAll(List.of(directory.archive(backup), directory.archiveEnd(backup)));
    }
    try (Closeable unused =
        finished == null
            ? null
            : awaitLock("It stays, and `backup --resume` finishes the new one later.")) {
      directory.storage().commit(directory.finished(), backup.toBytes(), needed);
    }
    directory.storage().remove(directory.unfinished());
    if (finished != null) {
      // A bucket has no lock, so a reader of the old one may have come just before the commit.
      awaitLock("The new one is whole, and the next backup deletes the old one's files.").close();
    }
    directory.deleteAllBut(needed);
  }

  private Closeable awaitLock(String otherwise) throws IOException {
    ProgressLine line = new ProgressLine();
    long deadline = System.nanoTime() + partitions.patience.toNanos();
    for (; System.nanoTime() < deadline; Waiting.millis(100)) {
      Closeable lock = directory.storage().tryToReplace(directory.finished());
      if (lock != null) {
        return lock;
      }
      line.show("waiting until the last backup is no longer read");
    }
    throw inUse(otherwise);
  }

  private Failure inUse(String consequence) {
    return new Failure(
        "a restore or a replay is reading the backup in %s. %s"
            .formatted(directory.path(), consequence));
  }
}
