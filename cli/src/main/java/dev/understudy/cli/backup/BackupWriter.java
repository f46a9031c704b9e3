package dev.understudy.cli.backup;

import dev.understudy.cli.backup.storage.Shares;
import dev.understudy.cli.backup.storage.Storage;
import dev.understudy.cli.support.Failure;
import dev.understudy.process.support.Json;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.UpgradeRules;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.machine.Position;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes a backup. The one before it in the directory stays whole until this one is. */
public final class BackupWriter {
  private final Partitions partitions;
  private final BackupDirectory directory;
  private final int atOnce;
  private final int shareCount;
  private final @Nullable Shares shares;
  private final PartitionSweep sweep;
  private final AtomicInteger kept = new AtomicInteger();

  /** Those of the states that it has saved or kept. */
  private final Set<Path> files = ConcurrentHashMap.newKeySet();

  private volatile byte[] schema;
  private volatile @Nullable Supplier<Report> ending;

  private Consumer<Instant> onWhole = began -> {};

  /**
   * What was saved.
   *
   * @param through every write that was acknowledged before this time is saved
   * @param kept how many partitions were in the directory already
   */
  public record Report(
      String cluster, String began, String through, int partitions, int kept, long bytes) {}

  private record Saved(SnapshotFile file, BackupManifest.Part part) {}

  public BackupWriter(Partitions partitions, Storage storage, int atOnce, int shareCount) {
    this.partitions = partitions;
    this.directory = new BackupDirectory(storage);
    this.shareCount = shareCount;
    shares = shareCount == 1 ? null : new Shares(storage, shareCount);
    this.atOnce = atOnce;
    schema = partitions.schema.encode();
    sweep = new PartitionSweep(partitions.count);
  }

  /** Sets who hears, before any archive goes on, from when a finished backup is. */
  public void whenWhole(Consumer<Instant> listener) {
    onWhole = listener;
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
    if (!directory.has(directory.finished()) || directory.has(directory.unfinished())) {
      return false;
    }
    BackupManifest backup = directory.read(directory.finished());
    if (backup.archived() && !directory.has(directory.archive(backup))) {
      System.err.println(directory.archive(backup) + " is missing, so a new backup is made.");
      return false;
    }
    return backup.archived();
  }

  private Report resumeArchive(Duration lasting) throws IOException {
    Path scratch = directory.storage().beginWriting();
    try (Fetcher fetcher = new Fetcher(partitions, scratch, atOnce, sweep)) {
      PreviousBackup.requireSameCluster(partitions, directory);
      BackupManifest backup = directory.read(directory.finished());
      if (BackupManifest.isOfEarlierRelease(
          directory.finished(), directory.bytesOf(directory.finished()))) {
        raiseFormatOf(backup);
      }
      Archive earlier = new Archive(directory, backup);
      List<Optional<SnapshotFile>> intact = intactIn(earlier, new Packs(directory, backup));
      Set<Integer> unsaved =
          IntStream.range(0, intact.size())
              .filter(at -> intact.get(at).isEmpty())
              .boxed()
              .collect(Collectors.toSet());
      kept.set(intact.size() - unsaved.size());
      try (Archiver archiver =
          new Archiver(partitions, directory, backup, earlier, unsaved, menderWith(fetcher))) {
        intact.forEach(each -> each.ifPresent(archiver::relyOn));
        askForEnds();
        return goOnArchiving(backup, archiver, lasting);
      } finally {
        ending = null;
      }
    }
  }

  /** The release that began an archive may be unable to restore what this one adds. */
  private void raiseFormatOf(BackupManifest backup) throws IOException {
    try (Closeable lock = directory.storage().tryToReplace(directory.finished())) {
      if (lock == null) {
        throw new Failure(
            "the backup in %s is being read. Run the command again when that has ended."
                .formatted(directory.path()));
      }
      directory.write(directory.finished(), backup);
    }
  }

  /** Each partition's last saved state, as a restore finds it, unless it is missing or damaged. */
  private List<Optional<SnapshotFile>> intactIn(Archive archive, Packs packs) {
    return sweep.run(
        "checking the backup",
        PartitionSweep.QUESTIONS_AT_ONCE,
        at -> intact(at, archive.lastLeg(at).saved, packs));
  }

  private Optional<SnapshotFile> intact(int partition, BackupManifest.Part listed, Packs packs)
      throws IOException {
    String trouble;
    try {
      SnapshotFile file = packs.fileOf(partition, listed);
      if (file.holds(listed)) {
        return Optional.of(file);
      }
      trouble = file.path() + " is damaged";
    } catch (IllegalArgumentException missing) {
      trouble = String.valueOf(missing.getMessage());
    }
    System.err.printf(
        "Partition %d is missing or damaged, so earlier times cannot be restored: %s.%n",
        partition, trouble);
    return Optional.empty();
  }

  /** Null if it is missing or damaged. */
  private static SnapshotFile.@Nullable Contents contentsOf(SnapshotFile file) throws IOException {
    try {
      return file.storage().exists(file.path()) ? file.check() : null;
    } catch (SnapshotFile.Damaged damaged) {
      System.err.println(damaged.getMessage() + ". The partition is fetched again.");
      return null;
    }
  }

  private Report goOnArchiving(BackupManifest backup, Archiver archiver, Duration lasting) {
    archiver.onServing();
    ending = () -> report(backup, archiver.stop(true).toString());
    System.err.println("The archive goes on.");
    return report(backup, archiver.follow(lasting).toString());
  }

  private Archiver.Mender menderWith(Fetcher fetcher) {
    return (gaps, archiver) -> {
      System.err.printf(
          "The archive has fallen behind the logs of %d partitions, which are saved again.%n",
          gaps.size());
      List<LogMessage.Reached> lasts =
          gaps.stream().map(gap -> new LogMessage.Reached(gap.partition(), gap.last())).toList();
      Map<Integer, Position> lastOf =
          gaps.stream().collect(Collectors.toMap(Archiver.Gap::partition, Archiver.Gap::last));
      requireHeld(lasts);
      List<Integer> behind = gaps.stream().map(Archiver.Gap::partition).toList();
      IntFunction<Position> ends = partitions.servedEnds(behind);
      fetcher.fetchAll(
          "saving again",
          behind,
          ends,
          Fetcher.Guard.NONE,
          drafts -> {
            requireHeld(Fetcher.doubts(drafts, ends));
            saveAgain(drafts, lastOf, archiver);
          });
    };
  }

  /** Only the manifest names packs, so each of these gets a file of its own. */
  private void saveAgain(List<SnapshotFile> drafts, Map<Integer, Position> lasts, Archiver archiver)
      throws IOException {
    List<Saved> all = new ArrayList<>();
    for (SnapshotFile draft : drafts) {
      SnapshotFile twin = directory.file(draft.partition(), draft.position());
      // An earlier leg may list that very file, and another replica's bytes would differ.
      SnapshotFile.Contents there = contentsOf(twin);
      all.add(
          there == null
              ? putInPlace(List.of(draft.alone())).get(0)
              : new Saved(twin, there.part()));
      files.add(twin.path());
    }
    directory.storage().sync();
    List<LogMessage.Traced> traced =
        requireHeld(
            drafts.stream()
                .map(SnapshotFile::partition)
                .map(each -> new LogMessage.Reached(each, Objects.requireNonNull(lasts.get(each))))
                .toList());
    for (int at = 0; at < all.size(); at++) {
      archiver.onSavedAgain(all.get(at).file, all.get(at).part, traced.get(at));
    }
  }

  private Report saveAs(boolean resume, @Nullable Duration archiving) throws IOException {
    Path scratch = directory.storage().beginWriting();
    try (Fetcher fetcher = new Fetcher(partitions, scratch, atOnce, sweep)) {
      PreviousBackup previousBackup = new PreviousBackup(partitions, directory);
      boolean resumed = resume && directory.has(directory.unfinished());
      BackupManifest plan =
          resumed ? directory.read(directory.unfinished()) : plan(archiving != null);
      previousBackup.requireAllHeld();
      List<SnapshotFile> usable = usableFor(plan, resumed);
      previousBackup.deleteLeftovers(usable);
      directory.write(directory.unfinished(), plan);
      try (Archiver archiver =
          archiving == null
              ? null
              : new Archiver(partitions, directory, plan, null, Set.of(), menderWith(fetcher))) {
        BackupManifest backup = saveAll(fetcher, plan, usable, archiver);
        if (Schema.decode(backup.schema()).hasOutbox()) {
          awaitCommonMoment(backup.archived() ? archiver : null);
        }
        previousBackup.replaceWith(backup, Set.copyOf(files));
        fetcher.deleteLeftovers();
        onWhole.accept(Instant.parse(backup.began()));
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
      Fetcher fetcher, BackupManifest plan, List<SnapshotFile> usable, @Nullable Archiver archiver)
      throws IOException {
    Saving saving = new Saving(fetcher, plan, usable, archiver);
    saving.save(partitionsOf(1));
    for (int share = 2; shares != null && share <= shareCount; share++) {
      byte[] account = shares.collect(share);
      if (account == null) {
        System.err.println("Part " + share + " has not come, so its partitions are saved here.");
        saving.save(partitionsOf(share));
      } else {
        saving.accept(savedIn(Json.parse("a part's account", account, Account.class)));
      }
    }
    Map<Integer, Saved> saved = saving.saved;
    boolean archived = archiver != null && archiver.joinsSaved();
    saving.guard.whileWaiting();
    List<Saved> all = IntStream.range(0, partitions.count).mapToObj(saved::get).toList();
    BackupManifest backup =
        new BackupManifest(
            plan.cluster(),
            plan.began(),
            schema,
            all.stream().map(Saved::part).toList(),
            archived ? plan.starts() : List.of(),
            all.stream()
                .filter(each -> each.file.isPacked())
                .map(each -> each.file.path())
                .distinct()
                .map(pack -> pack.getFileName().toString())
                .toList());
    requireFound(backup, all);
    return backup;
  }

  /** A restore must find each state where it was checked, or else in a place that is intact. */
  private void requireFound(BackupManifest backup, List<Saved> all) throws IOException {
    Packs packs = new Packs(directory, backup);
    sweep.run(
        "finding each partition as a restore would",
        PartitionSweep.QUESTIONS_AT_ONCE,
        at -> requireFound(all.get(at), packs));
  }

  private SnapshotFile requireFound(Saved saved, Packs packs) throws IOException {
    SnapshotFile found;
    try {
      found = packs.fileOf(saved.file.partition(), saved.part);
    } catch (IllegalArgumentException missing) {
      throw new Failure(missing.getMessage() + ". Run the command again.");
    }
    if (!found.equals(saved.file) && !found.holds(saved.part)) {
      throw new Failure(found.path() + " is damaged. Run the command again.");
    }
    return found;
  }

  private List<SnapshotFile> usableFor(BackupManifest plan, boolean resumed) throws IOException {
    return directory.files().stream()
        .collect(Collectors.groupingBy(SnapshotFile::path))
        .values()
        .stream()
        .filter(states -> states.stream().allMatch(each -> fits(each, plan, resumed)))
        .flatMap(List::stream)
        .toList();
  }

  /** Shares count from 1. */
  private List<Integer> partitionsOf(int share) {
    return partitions
        .all()
        .subList(
            (int) ((share - 1L) * partitions.count / shareCount),
            (int) ((long) share * partitions.count / shareCount));
  }

  /** Saves another share than the first, and returns once that one has finished the backup. */
  public Report saveShare(int share) throws IOException {
    Shares all = Objects.requireNonNull(shares);
    Path scratch = all.join(share, directory.unfinished(), partitions.patience);
    PreviousBackup.requireSameCluster(partitions, directory);
    BackupManifest plan = directory.read(directory.unfinished());
    try (Fetcher fetcher = new Fetcher(partitions, scratch, atOnce, sweep)) {
      // The first has deleted what it would not use.
      Saving saving = new Saving(fetcher, plan, usableFor(plan, true), null);
      saving.save(partitionsOf(share));
      List<Account.State> states = saving.saved.values().stream().map(Account.State::of).toList();
      all.handIn(share, Json.utf8(new Account(states, kept.get())), files, directory.finished());
      long bytes = states.stream().mapToLong(each -> each.part.bytes()).sum();
      return new Report(
          plan.cluster(), plan.began(), plan.began(), states.size(), kept.get(), bytes);
    }
  }

  /** What a share has saved. */
  private record Account(List<State> states, int kept) {
    record State(String file, int partition, long offset, long length, BackupManifest.Part part) {
      static State of(Saved saved) {
        SnapshotFile file = saved.file;
        return new State(
            file.path().getFileName().toString(),
            file.partition(),
            file.offset(),
            file.length(),
            saved.part);
      }
    }
  }

  private List<Saved> savedIn(Account account) {
    kept.addAndGet(account.kept);
    return account.states.stream()
        .map(
            each ->
                new Saved(
                    new SnapshotFile(
                        directory.storage(),
                        directory.path().resolve(each.file),
                        each.partition,
                        each.part.position(),
                        each.offset,
                        each.length),
                    each.part))
        .toList();
  }

  /** Gets each of some partitions into a file that fits a plan. */
  private final class Saving {
    final Map<Integer, Saved> saved = new ConcurrentHashMap<>();
    final Fetcher.Guard guard;
    private final Fetcher fetcher;
    private final IntFunction<Position> ends;
    private final Map<Integer, List<SnapshotFile>> candidates;
    private final @Nullable Archiver archiver;

    Saving(
        Fetcher fetcher,
        BackupManifest plan,
        List<SnapshotFile> usable,
        @Nullable Archiver archiver) {
      this.fetcher = fetcher;
      this.archiver = archiver;
      candidates = usable.stream().collect(Collectors.groupingBy(SnapshotFile::partition));
      ends = at -> plan.parts().get(at).position();
      guard = guardOf(ends, archiver);
    }

    void save(List<Integer> some) {
      accept(
          new PartitionSweep(some.size())
                  .run(
                      "checking what is saved",
                      atOnce,
                      at -> keep(candidates.getOrDefault(some.get(at), List.of())))
                  .stream()
                  .flatMap(Optional::stream)
                  .toList());
      fetcher.fetchAll(
          "saving",
          some.stream().filter(at -> !saved.containsKey(at)).toList(),
          ends,
          guard,
          drafts -> {
            requireHeld(Fetcher.doubts(drafts, ends));
            accept(putInPlace(drafts));
          });
    }

    void accept(List<Saved> some) {
      requireHeld(
          some.stream()
              .map(each -> new LogMessage.Reached(each.file.partition(), each.part.position()))
              .toList());
      for (Saved each : some) {
        saved.put(each.file.partition(), each);
        files.add(each.file.path());
        if (archiver != null) {
          archiver.onSaved(each.file);
        }
      }
      guard.whileWaiting();
    }
  }

  private Fetcher.Guard guardOf(IntFunction<Position> ends, @Nullable Archiver archiver) {
    return new Fetcher.Guard() {
      @Override
      public void beforeWaiting(int partition) {
        requireHeld(List.of(new LogMessage.Reached(partition, ends.apply(partition))));
      }

      @Override
      public void whileWaiting() {
        if (archiver != null && archiver.hasForked()) {
          throw forked("a partition");
        }
      }
    };
  }

  private Failure forked(String partition) {
    return new Failure(
        ("%s has lost entries since this backup began, as after `recover`. Any earlier backup in"
                + " %s stays as it was. Make a new one, in another directory.")
            .formatted(partition, directory.path()));
  }

  /** It also learns of an upgrade, whose rows the positions may have. */
  private List<LogMessage.Traced> requireHeld(List<LogMessage.Reached> positions) {
    List<LogMessage.Traced> all = partitions.traceAll(positions);
    byte[] last = {};
    for (int at = 0; at < all.size(); at++) {
      if (!all.get(at).holds()) {
        throw forked("partition " + positions.get(at).partition());
      } else if (!Arrays.equals(last, all.get(at).schema())) {
        last = all.get(at).schema();
        synchronized (this) {
          schema = UpgradeRules.newer(schema, last);
        }
      }
    }
    return all;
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
    return IntStream.range(0, partitions.count)
        .mapToObj(partitions.servedEnds(partitions.all()))
        .toList();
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

  private Optional<Saved> keep(List<SnapshotFile> candidates) throws IOException {
    for (SnapshotFile candidate : candidates) {
      SnapshotFile.Contents contents = contentsOf(candidate);
      if (contents != null && !contents.isHalfRestored()) {
        kept.incrementAndGet();
        return Optional.of(new Saved(candidate, contents.part()));
      }
    }
    return Optional.empty();
  }

  /** They are all of one file. */
  private List<Saved> putInPlace(List<SnapshotFile> drafts) throws IOException {
    List<Packs.Listed> listed = new ArrayList<>();
    for (SnapshotFile draft : drafts) {
      SnapshotFile.Contents contents = draft.check();
      if (contents.isHalfRestored()) {
        throw Partitions.beingRestored(draft.partition());
      }
      listed.add(new Packs.Listed(draft.partition(), contents.part()));
    }
    SnapshotFile first = drafts.get(0);
    Path target =
        first.isPacked()
            ? directory.path().resolve(Packs.finish(first.path(), listed))
            : directory.file(first.partition(), first.position()).path();
    directory.storage().put(first.path(), target);
    return IntStream.range(0, drafts.size())
        .mapToObj(
            at ->
                new Saved(
                    drafts.get(at).movedTo(directory.storage(), target), listed.get(at).part()))
        .toList();
  }
}
