package dev.understudy.cli.backup;

import dev.understudy.cli.backup.storage.LocalStorage;
import dev.understudy.cli.backup.storage.Storage;
import dev.understudy.cli.support.Failure;
import dev.understudy.protocol.Entry;
import dev.understudy.service.schema.UpgradeRules;
import dev.understudy.state.archive.ChangesSinceSave;
import dev.understudy.state.machine.Position;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The last finished backup in a directory, with its archive if it has one. No later backup replaces
 * it until this is closed.
 */
public final class SavedBackup implements AutoCloseable {
  final BackupDirectory directory;
  final BackupManifest manifest;
  private final @Nullable Archive archive;
  private final Packs packs;
  private final ArchiveIndex places = new ArchiveIndex();
  private final Closeable lock;

  /** Of each partition, the last leg that has begun by this time is used. */
  private long legsMillis = Long.MAX_VALUE;

  public SavedBackup(Path from) throws IOException {
    this(new LocalStorage(from));
  }

  /** It closes the storage when it is closed itself. */
  public SavedBackup(Storage from) throws IOException {
    directory = new BackupDirectory(from);
    requireFinished(directory);
    Object identity = from.identityOf(directory.finished());
    manifest = directory.read(directory.finished());
    Closeable taken = from.tryToRead(directory.finished());
    lock = taken == null ? () -> {} : taken;
    try {
      if (taken == null || !identity.equals(from.identityOf(directory.finished()))) {
        throw new Failure("the backup in " + from.root() + " is just being replaced: try again");
      }
      packs = new Packs(directory, manifest);
      archive = manifest.archived() ? new Archive(directory, manifest, places) : null;
    } catch (IOException | RuntimeException refused) {
      // Or the backup that is to mend it would be kept out.
      close();
      throw refused;
    }
  }

  private static void requireFinished(BackupDirectory directory) {
    if (!directory.has(directory.finished())) {
      throw new IllegalArgumentException(
          directory.has(directory.unfinished())
              ? "the backup in %s is incomplete: it was interrupted, or is still running"
                  .formatted(directory.path())
              : "there is no complete backup in %s: %s is missing"
                  .formatted(directory.path(), directory.finished()));
    }
  }

  /** It reads only the manifest. */
  public static int partitionsIn(Storage from) {
    BackupDirectory directory = new BackupDirectory(from);
    requireFinished(directory);
    try (from) {
      return directory.read(directory.finished()).parts().size();
    } catch (IOException unread) {
      throw new UncheckedIOException(unread);
    }
  }

  /**
   * Chooses the legs from which to restore through a time, or else as much as it can.
   *
   * @param areTied whether partitions depend on each other, so that all need legs of one moment
   */
  void aimAt(@Nullable Instant at, boolean areTied) {
    if (at == null && archive != null && archive.isShort) {
      throw new IllegalArgumentException(
          ("%s is damaged, or was copied while it grew: it ends early. It has every write from before"
                  + " %s. Restore those with --at %2$s")
              .formatted(directory.archive(manifest), through()));
    } else if (at == null && !areTied) {
      return;
    }
    long millis = at == null ? through().toEpochMilli() : at.toEpochMilli();
    GapTimes gaps = new GapTimes(archive);
    Archive.Arrival gap = gaps.around(millis);
    if (at != null && gap != null) {
      throw new IllegalArgumentException(
          "the archive had fallen behind, and lacks some of the log from %s to %s. Choose another time"
              .formatted(
                  Instant.ofEpochMilli(gap.afterMillis()), Instant.ofEpochMilli(gap.byMillis())));
    }
    legsMillis = gaps.lastWholeMoment(millis);
  }

  private RestoreChain leg(int partition) {
    if (archive == null) {
      BackupManifest.Part saved = manifest.parts().get(partition);
      return new RestoreChain(saved, saved.position(), null);
    }
    return archive.legs(partition).stream()
        .filter(restoreChain -> restoreChain.hasBegunBy(legsMillis))
        .reduce((earlier, later) -> later)
        .orElseThrow();
  }

  /** The legs that are used have every write that was acknowledged before this time. */
  long usedThroughMillis() {
    return Math.min(legsMillis, through().toEpochMilli());
  }

  /** What a service must be able to run, to read a partition as it was saved. */
  byte[] savedSchema(int partition) {
    Archive.Arrival gap = leg(partition).gap;
    return gap == null ? manifest.schema() : UpgradeRules.newer(manifest.schema(), gap.schema());
  }

  @Override
  public void close() throws IOException {
    lock.close();
    places.close();
    directory.storage().close();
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
        archive == null ? 0 : 31 * archive.end.bytes() + (at == null ? 0 : 41 * at.toEpochMilli());
    return manifest.id() + 2 * cut;
  }

  /** Where a partition was saved. */
  public int partitions() {
    return manifest.parts().size();
  }

  public Position position(int partition) {
    return saved(partition).position();
  }

  private BackupManifest.Part saved(int partition) {
    if (partition < 0 || partition >= manifest.parts().size()) {
      throw new IllegalArgumentException(
          "the backup has partitions 0 to " + (manifest.parts().size() - 1));
    }
    return leg(partition).saved;
  }

  SnapshotFile file(int partition) throws IOException {
    return packs.fileOf(partition, saved(partition));
  }

  /** Reads a partition's saved state, and refuses one that the manifest does not list. */
  SnapshotFile.Contents read(int partition, ChangesSinceSave.RowTaker taker) throws IOException {
    return listed(partition, file(partition).read(taker));
  }

  /** The same, for the names of its groups. */
  SnapshotFile.Contents readGroups(int partition, Consumer<byte[]> taker) throws IOException {
    return listed(partition, file(partition).readGroups(taker));
  }

  private SnapshotFile.Contents listed(int partition, SnapshotFile.Contents contents)
      throws IOException {
    if (!contents.part().equals(leg(partition).saved)) {
      throw new SnapshotFile.Damaged(
          file(partition).path(), "it is not the file that the manifest lists");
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
        position(partition).index(), isSpliced(partition) ? 0 : leg(partition).lastIndex());
  }

  /** Otherwise nothing shows which of other partitions' entries the saved state depends on. */
  void requireArchivedThroughSaved(int partition) {
    if (!isArchivedThroughSaved(partition)) {
      throw new IllegalArgumentException(
          "the archive ends before partition %d was saved, so messages could be lost or doubled. Use another backup"
              .formatted(partition));
    }
  }

  private boolean isArchivedThroughSaved(int partition) {
    return leg(partition).lineage.last().index() >= position(partition).index();
  }

  /** Format 1 let a partition be saved from another history than its archive's. */
  boolean isSpliced(int partition) {
    return archive != null && leg(partition).lineage.contradicts(position(partition));
  }

  /** Whether the archive had lost sight of a partition by the time of another's entry. */
  boolean wasOutOfSight(int partition, Entry other, Archive.Arrival arrival) {
    long arrivedMillis = arrival.byMillis() - ArchiveCut.SKEW_MILLIS;
    return arrivedMillis > leg(partition).lastArrivalMillis()
        && Math.min(arrivedMillis, other.wallMillis() - ArchiveCut.SKEW_MILLIS)
            > usedThroughMillis();
  }

  void forEachArchived(int partition, BiConsumer<Entry, Archive.Arrival> taker) throws IOException {
    if (archive != null && !isSpliced(partition)) {
      archive.forEach(leg(partition), taker);
    }
  }

  /** Some archived entries from an index on. */
  public List<Entry> readFrom(int partition, long index) throws IOException {
    return Objects.requireNonNull(archive).readFrom(leg(partition), index);
  }

  /** Where a restore through that time stops. Without a time, it takes all. */
  ArchiveCut cut(int partition, @Nullable Instant at) throws IOException {
    return cut(partition, at, entry -> {});
  }

  /** The same, and it shows the archived entries before that point. */
  ArchiveCut cut(int partition, @Nullable Instant at, Consumer<Entry> restored) throws IOException {
    if (at == null) {
      return new ArchiveCut(this, partition, null, restored);
    } else if (archive == null) {
      throw new IllegalArgumentException("--at needs a backup that was made with --archive");
    } else if (at.isAfter(through()) || at.isBefore(Instant.parse(manifest.began()))) {
      throw new IllegalArgumentException(
          "--at must be from %s to %s, where the archive ends"
              .formatted(manifest.began(), through()));
    } else if (!isArchivedThroughSaved(partition)) {
      throw ArchiveCut.savedTooLate(partition, at.toEpochMilli());
    }
    return new ArchiveCut(this, partition, at, restored);
  }

  /**
   * Gives a partition's rows as of an entry, in a fixed order, and returns its request ids.
   *
   * @param roomBytes about how much of the heap the archived changes may take
   */
  byte[] readThrough(int partition, long index, long roomBytes, ChangesSinceSave.RowTaker taker)
      throws IOException {
    if (index == position(partition).index()) {
      return read(partition, taker).ids();
    }
    byte[] savedIds = read(partition, (group, key, value) -> {}).ids();
    try (SpilledChanges sequel = new SpilledChanges(position(partition), savedIds, roomBytes)) {
      while (sequel.nextIndex() <= index) {
        for (Entry entry : readFrom(partition, sequel.nextIndex())) {
          if (entry.index() <= index) {
            sequel.apply(entry);
          }
        }
      }
      return sequel.finish(rows -> read(partition, rows), taker);
    }
  }
}
