package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.runtime.disk.DurableFiles;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.UpgradeRules;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.machine.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes a backup. The one before it in the directory stays whole until this one is. */
public final class BackupWriter {
  private final Partitions partitions;
  private final BackupDirectory directory;
  private final int atOnce;
  private final PartitionSweep sweep;
  private final AtomicInteger kept = new AtomicInteger();
  private final Set<Path> savedAgain = ConcurrentHashMap.newKeySet();
  private volatile byte[] schema;
  private volatile @Nullable Supplier<Report> ending;

  /**
   * What was saved.
   *
   * @param through every write that was acknowledged before this time is saved
   * @param kept how many partitions were in the directory already
   */
  public record Report(
      String cluster, String began, String through, int partitions, int kept, long bytes) {}

  public BackupWriter(Partitions partitions, Path directory, int atOnce) {
    this.partitions = partitions;
    this.directory = new BackupDirectory(directory);
    this.atOnce = atOnce;
    schema = partitions.schema.encode();
    sweep = new PartitionSweep(partitions.count);
  }

  /**
   * Saves every partition.
   *
   * @param resume whether to finish an interrupted backup as of its own beginning, if there is one.
   *     One with an archive goes on with that, or starts over if it had not saved every partition.
   * @param archiving for how long to go on archiving the log afterwards, if at all
   */
  public Report save(boolean resume, @Nullable Duration archiving) throws IOException {
    if (archiving == null && !partitions.schema.hasOutbox()) {
      return saveAs(resume, null);
    }
    Duration lasting = Objects.requireNonNullElse(archiving, Duration.ZERO);
    return resume && hasArchive() ? resumeArchive(lasting) : saveAs(false, lasting);
  }

  private boolean hasArchive() throws IOException {
    if (!DurableFiles.exists(directory.finished()) || DurableFiles.exists(directory.unfinished())) {
      return false;
    }
    BackupManifest backup = BackupManifest.read(directory.finished());
    if (backup.archived() && !DurableFiles.exists(directory.archive(backup))) {
      System.err.println(directory.archive(backup) + " is missing, so a new backup is made.");
      return false;
    }
    return backup.archived();
  }

  private Report resumeArchive(Duration lasting) throws IOException {
    directory.create();
    try (Fetcher fetcher = new Fetcher(partitions, directory.incoming(), atOnce, sweep)) {
      PreviousBackup.requireSameCluster(partitions, directory);
      BackupManifest backup = BackupManifest.read(directory.finished());
      if (BackupManifest.isOfEarlierRelease(directory.finished())) {
        raiseFormatOf(backup);
      }
      directory.unshare(directory.archive(backup));
      Archive earlier = new Archive(directory, backup);
      try (Archiver archiver =
          new Archiver(
              partitions, directory, backup, earlier, unsavedIn(earlier), menderWith(fetcher))) {
        askForEnds();
        return goOnArchiving(backup, archiver, lasting);
      } finally {
        ending = null;
      }
    }
  }

  /** The release that began an archive may be unable to restore what this one adds. */
  private void raiseFormatOf(BackupManifest backup) throws IOException {
    try (DirectoryLock lock = DirectoryLock.tryToReplace(directory)) {
      if (lock == null) {
        throw new Failure(
            "the backup in %s is being read. Run the command again when that has ended."
                .formatted(directory.path()));
      }
      backup.write(directory.finished());
    }
  }

  /** The partitions whose last saved state is missing or damaged. */
  private Set<Integer> unsavedIn(Archive archive) {
    List<Boolean> intact =
        sweep.run(
            "checking the backup",
            PartitionSweep.QUESTIONS_AT_ONCE,
            at -> isIntact(at, archive.lastLeg(at).saved));
    kept.set(Collections.frequency(intact, true));
    return IntStream.range(0, intact.size())
        .filter(at -> !intact.get(at))
        .boxed()
        .collect(Collectors.toSet());
  }

  private boolean isIntact(int partition, BackupManifest.Part listed) throws IOException {
    SnapshotFile file = directory.file(partition, listed.position());
    SnapshotFile.Contents contents = contentsOf(file);
    boolean isIntact = contents != null && contents.part().equals(listed);
    if (!isIntact) {
      System.err.println(
          file.path() + " is missing or damaged, so earlier times cannot be restored.");
    }
    return isIntact;
  }

  /** Null if it is missing or damaged. */
  private static SnapshotFile.@Nullable Contents contentsOf(SnapshotFile file) throws IOException {
    try {
      return DurableFiles.exists(file.path()) ? file.check() : null;
    } catch (SnapshotFile.Damaged damaged) {
      System.err.println(damaged.getMessage() + ". The partition is fetched again.");
      return null;
    }
  }

  private Report goOnArchiving(BackupManifest backup, Archiver archiver, Duration lasting) {
    archiver.onServing();
    ending = () -> report(backup, archiver.stop().toString());
    System.err.println("The archive goes on.");
    return report(backup, archiver.follow(lasting).toString());
  }

  private Archiver.Mender menderWith(Fetcher fetcher) {
    return (gaps, archiver) -> {
      System.err.printf(
          "The archive has fallen behind the logs of %d partitions, which are saved again.%n",
          gaps.size());
      new PartitionSweep(gaps.size())
          .run("saving again", atOnce, at -> saveAgain(fetcher, gaps.get(at), archiver));
    };
  }

  private BackupManifest.Part saveAgain(Fetcher fetcher, Archiver.Gap gap, Archiver archiver)
      throws IOException {
    int partition = gap.partition();
    requireHeld(partition, gap.last());
    SnapshotFile draft =
        fetcher.fetch(
            partition,
            partitions.servedEnd(partition),
            position -> requireHeld(partition, position),
            () -> {});
    SnapshotFile twin = directory.file(partition, draft.position());
    // An earlier leg may list that very file, and another replica's bytes would differ.
    SnapshotFile.Contents there = contentsOf(twin);
    BackupManifest.Part part = there == null ? putInPlace(draft) : there.part();
    DurableFiles.sync(directory.path());
    savedAgain.add(twin.path());
    archiver.onSavedAgain(partition, part, requireHeld(partition, gap.last()));
    return part;
  }

  private Report saveAs(boolean resume, @Nullable Duration archiving) throws IOException {
    directory.create();
    try (Fetcher fetcher = new Fetcher(partitions, directory.incoming(), atOnce, sweep)) {
      PreviousBackup previousBackup = new PreviousBackup(partitions, directory);
      boolean resumed = resume && DurableFiles.exists(directory.unfinished());
      BackupManifest plan =
          resumed ? BackupManifest.read(directory.unfinished()) : plan(archiving != null);
      previousBackup.requireAllHeld(sweep);
      List<SnapshotFile> usable =
          directory.files().stream().filter(file -> fits(file, plan, resumed)).toList();
      previousBackup.deleteLeftovers(usable);
      plan.write(directory.unfinished());
      try (Archiver archiver =
          archiving == null
              ? null
              : new Archiver(partitions, directory, plan, null, Set.of(), menderWith(fetcher))) {
        BackupManifest backup = saveAll(fetcher, plan, usable, archiver);
        if (Schema.decode(backup.schema()).hasOutbox()) {
          awaitCommonMoment(backup.archived() ? archiver : null);
        }
        previousBackup.replaceWith(backup, List.copyOf(savedAgain));
        if (archiver == null || archiving == null) {
          return report(backup, backup.began());
        } else if (!backup.archived()) {
          throw new Failure(
              ("the archive broke off before it had reached the saved partitions: %s. They are kept"
                      + " without it, with every write from before %s.")
                  .formatted(archiver.trouble(), backup.began()));
        }
        System.err.println("The partitions were saved by " + partitions.clusterTime() + ".");
        return goOnArchiving(backup, archiver, archiving);
      } finally {
        ending = null;
      }
    }
  }

  /**
   * Each partition is saved at its own moment, so a message may be in both its sender and its
   * target or in neither. Only the log can take them all to one later moment.
   */
  private void awaitCommonMoment(@Nullable Archiver archiver) {
    if (archiver == null) {
      throw new Failure(
          ("the service has an outbox, and no archive has reached the saved partitions. Any earlier"
                  + " backup in %s stays as it was. Run the command again.")
              .formatted(directory.path()));
    }
    archiver.await(Duration.ZERO);
  }

  /** Ends an archive that goes on, and says what is saved. Otherwise null. It is for any thread. */
  public @Nullable Report stopArchiving() {
    Supplier<Report> end = ending;
    return end == null ? null : end.get();
  }

  private Report report(BackupManifest backup, String through) {
    return new Report(
        backup.cluster(), backup.began(), through, partitions.count, kept.get(), backup.bytes());
  }

  private BackupManifest saveAll(
      Fetcher fetcher,
      BackupManifest plan,
      List<SnapshotFile> usable,
      @Nullable Archiver archiver) {
    Map<Integer, List<SnapshotFile>> candidates =
        usable.stream().collect(Collectors.groupingBy(SnapshotFile::partition));
    Runnable watchdog =
        () -> {
          if (archiver != null && archiver.hasForked()) {
            throw forked("a partition");
          }
        };
    List<BackupManifest.Part> parts =
        sweep.run(
            "saving",
            atOnce,
            at -> {
              watchdog.run();
              BackupManifest.Part part = keep(candidates.getOrDefault(at, List.of()));
              if (part == null) {
                part = fetch(fetcher, at, plan.parts().get(at).position(), watchdog);
              }
              requireHeld(at, part.position());
              if (archiver != null) {
                archiver.onSaved(at, part.position());
              }
              return part;
            });
    boolean archived = archiver != null && archiver.joinsSaved();
    watchdog.run();
    return new BackupManifest(
        plan.cluster(), plan.began(), schema, parts, archived ? plan.starts() : List.of());
  }

  private Failure forked(String partition) {
    return new Failure(
        ("%s has lost entries since this backup began, as after `recover`. Any earlier backup in"
                + " %s stays as it was. Make a new one, in another directory.")
            .formatted(partition, directory.path()));
  }

  /** It also learns of an upgrade, whose rows the position may have. */
  private LogMessage.Traced requireHeld(int partition, Position position) {
    LogMessage.Traced traced = partitions.trace(partition, position);
    if (!traced.holds()) {
      throw forked("partition " + partition);
    }
    synchronized (this) {
      schema = UpgradeRules.newer(schema, traced.schema());
    }
    return traced;
  }

  private BackupManifest plan(boolean archived) {
    // A restore can leave out, or refuse to, only the writes that the archive has.
    List<Position> starts = archived ? askForEnds() : List.of();
    String began = partitions.clusterTime().toString();
    List<BackupManifest.Part> ends =
        askForEnds().stream().map(end -> new BackupManifest.Part(end, 0, "")).toList();
    return new BackupManifest(partitions.clusterId(), began, schema, ends, starts);
  }

  private List<Position> askForEnds() {
    return sweep.run(
        "asking the primaries", PartitionSweep.QUESTIONS_AT_ONCE, partitions::servedEnd);
  }

  /** After a forced recovery, a file with a higher index and a lower term lacks newer writes. */
  private static boolean fits(SnapshotFile file, BackupManifest plan, boolean resumed) {
    if (file.partition() >= plan.parts().size()) {
      return false;
    }
    Position end = plan.parts().get(file.partition()).position();
    Position has = file.position();
    return resumed ? has.term() >= end.term() && has.index() >= end.index() : has.equals(end);
  }

  private BackupManifest.@Nullable Part keep(List<SnapshotFile> candidates) throws IOException {
    for (SnapshotFile candidate : candidates) {
      SnapshotFile.Contents contents = contentsOf(candidate);
      if (contents != null && !contents.isHalfRestored()) {
        kept.incrementAndGet();
        sweep.moved(contents.part().bytes());
        return contents.part();
      }
    }
    return null;
  }

  private BackupManifest.Part fetch(Fetcher fetcher, int partition, Position end, Runnable watchdog)
      throws IOException {
    // A history that has lost that position might never get as far again.
    requireHeld(partition, end);
    return putInPlace(
        fetcher.fetch(partition, end, position -> requireHeld(partition, position), watchdog));
  }

  private BackupManifest.Part putInPlace(SnapshotFile draft) throws IOException {
    int partition = draft.partition();
    SnapshotFile.Contents contents = draft.check();
    if (contents.isHalfRestored()) {
      throw Partitions.beingRestored(partition);
    }
    DurableFiles.sync(draft.path());
    Path target = directory.file(partition, draft.position()).path();
    Files.move(draft.path(), target, StandardCopyOption.ATOMIC_MOVE);
    return contents.part();
  }
}
