package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.ProgressLine;
import dev.understudy.env.Address;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.state.archive.LogLinks;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.archive.LogTail;
import dev.understudy.state.archive.PollTime;
import dev.understudy.state.archive.ReaderClock;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.RestoreStep.Standing;
import dev.understudy.state.reach.MemberLocations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the partitions' logs to an archive, from where a backup began. */
final class Archiver implements LogTail.Listener, AutoCloseable {
  private static final long SYNC_MILLIS = 250;
  private static final int MANIFEST = -1;
  private static final int ARCHIVE = -2;
  private static final long LAST_SYNC_SECONDS = 5;

  /** At every so many syncs it syncs an idle archive too, which shows that it still has that. */
  private static final int SYNCS_PER_LOOK = 40;

  private final Partitions partitions;
  private final BackupDirectory directory;
  private final ArchiveFile file;

  /** The saved state that each partition's entries follow, the manifest and the archive. */
  private final Map<Integer, Path> savedFiles = new ConcurrentHashMap<>();

  private final RealEnvironment env;

  /** Up to this time nothing can be restored, since a saved state is gone. */
  private final long lostThroughMillis;

  private final Mender mender;
  private final Queue<Gap> gaps = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Void> syncing;
  private final AtomicLong lastGapEndMillis = new AtomicLong();
  private volatile Archive.End synced;
  private volatile long syncedNanos = System.nanoTime();
  private volatile @Nullable RuntimeException failure;
  private volatile boolean hasForked;
  private volatile boolean closed;
  private volatile boolean isVerified;

  /** Why the files do not hold what was written. No end is vouched for then. */
  private volatile @Nullable Failure loss;

  /** Until the cluster is known to serve its own keys, its quiet logs do not move the end. */
  private volatile boolean isServing;

  // These belong to the loop.
  private final ArchiveWriter writer;
  private final long[] caughtUpNanos;
  private final boolean[] located;
  private final List<ArchivedTerms> lineages;
  private final Map<Integer, Position> saved = new HashMap<>();
  private final MemberLocations memberLocations;
  private final ObjIntConsumer<Position> tail;

  /** No member of a partition has the entries after that position any more. */
  record Gap(int partition, Position last) {}

  /**
   * Saves those partitions anew, and tells of each with {@link #onSavedAgain}. It may take long.
   */
  @FunctionalInterface
  interface Mender {
    void mend(List<Gap> gaps, Archiver archiver);
  }

  /**
   * Goes on from where an earlier one was last synced, if there is one.
   *
   * @param unsaved the partitions whose saved state the earlier one has lost
   */
  Archiver(
      Partitions partitions,
      BackupDirectory directory,
      BackupManifest plan,
      @Nullable Archive earlier,
      Set<Integer> unsaved,
      Mender mender)
      throws IOException {
    this.partitions = partitions;
    this.mender = mender;
    this.directory = directory;
    isServing = earlier == null;
    synced =
        earlier == null
            ? new Archive.End(0, Instant.parse(plan.began()).toEpochMilli())
            : earlier.end;
    lostThroughMillis = unsaved.isEmpty() ? Long.MIN_VALUE : synced.throughMillis();
    file = new ArchiveFile(directory, plan, synced);
    savedFiles.put(ARCHIVE, directory.archive(plan));
    List<Position> starts =
        earlier == null
            ? plan.starts()
            : IntStream.range(0, partitions.count)
                .mapToObj(at -> earlier.lastLeg(at).lineage.last())
                .toList();
    lineages = new ArrayList<>(starts.stream().map(ArchivedTerms::new).toList());
    located = new boolean[partitions.count];
    caughtUpNanos = new long[partitions.count];
    Arrays.fill(caughtUpNanos, System.nanoTime());
    env =
        RealEnvironment.start(
            RuntimeOptions.client("archiver", partitions.security, Halt::process));
    ReaderClock clock = new ReaderClock.OfMachine(env);
    writer =
        new ArchiveWriter(
            file, partitions.count, new GapTimes(earlier), clock::millis, () -> synced);
    Switchboard switchboard = new Switchboard(env, partitions.cluster, Member.NOBODY);
    memberLocations =
        env.call(() -> new MemberLocations(env, switchboard, partitions.managers)).join();
    tail =
        env.call(() -> LogTail.start(env, new LogLinks(env, switchboard, clock), List.of(), this))
            .join();
    for (int at = 0; at < partitions.count; at++) {
      int partition = at;
      if (unsaved.contains(partition)) {
        gaps.add(new Gap(partition, starts.get(partition)));
        continue;
      }
      env.execute(() -> tail.accept(starts.get(partition), partition));
    }
    syncing = Waiting.inBackground("archive-sync", () -> guarded(this::keepSyncing));
    var unused = Waiting.inBackground("archive-verify", () -> guarded(this::keepVerifying));
  }

  /** Its entries of that partition follow this state, which must stay. */
  void relyOn(SnapshotFile state) {
    savedFiles.put(state.partition(), state.path());
  }

  /** Comes once the backup is whole. It lets the end of a resumed archive move on. */
  void onServing() {
    savedFiles.put(MANIFEST, directory.finished());
    isServing = true;
  }

  /** Takes the position at which a partition was saved, which its entries must pass through. */
  void onSaved(SnapshotFile state) {
    relyOn(state);
    int partition = state.partition();
    Position position = state.position();
    env.execute(
        () -> {
          saved.put(partition, position);
          compare(partition);
        });
  }

  /** Begins a new leg from a state that is synced, and that was saved before it was traced. */
  void onSavedAgain(SnapshotFile state, BackupManifest.Part part, LogMessage.Traced traced) {
    relyOn(state);
    int partition = state.partition();
    env.execute(
        () -> {
          write(
              () ->
                  lastGapEndMillis.accumulateAndGet(
                      writer.beginLeg(partition, part, traced), Math::max));
          lineages.set(partition, new ArchivedTerms(part.position()));
          saved.remove(partition);
          tail.accept(part.position(), partition);
        });
  }

  /** Returns whether there were any. */
  private boolean mendGaps() {
    List<Gap> found = Stream.generate(gaps::poll).takeWhile(Objects::nonNull).toList();
    if (!found.isEmpty()) {
      mender.mend(found, this);
    }
    return !found.isEmpty();
  }

  private void compare(int partition) {
    Position position = saved.get(partition);
    if (position != null && lineages.get(partition).contradicts(position)) {
      onBroken(partition, LogTail.Break.FORKED);
    }
  }

  /** Whether some partition has given up entries since the archive began. */
  boolean hasForked() {
    return hasForked;
  }

  /** Waits until it is known to be of the saved partitions' history. False if it stops short. */
  boolean joinsSaved() {
    long deadline = System.nanoTime() + partitions.patience.toNanos();
    while (!env.call(this::agreesWithSaved).join()) {
      if (failure == null && mendGaps()) {
        deadline = System.nanoTime() + partitions.patience.toNanos();
      } else if (failure != null || System.nanoTime() > deadline) {
        return false;
      }
      Waiting.millis(SYNC_MILLIS);
    }
    return true;
  }

  /** Why it has not joined them. */
  String trouble() {
    RuntimeException cause = failure;
    return cause == null ? "some partition has not answered" : String.valueOf(cause.getMessage());
  }

  private boolean agreesWithSaved() {
    return saved.entrySet().stream()
        .allMatch(each -> lineages.get(each.getKey()).agreesWith(each.getValue()));
  }

  /**
   * Ends the archive where it has been synced, and returns that time. Any thread may call it.
   *
   * @param isInAHurry whether the process is being ended, and cannot wait for a slow last sync
   */
  Instant stop(boolean isInAHurry) {
    closed = true;
    if (isInAHurry) {
      syncing.copy().completeOnTimeout(null, LAST_SYNC_SECONDS, TimeUnit.SECONDS).join();
    } else {
      syncing.join();
      requireLastSync();
    }
    requireNoLoss();
    if (synced.throughMillis() <= lostThroughMillis) {
      throw new Failure("the backup is not yet whole again. Run the same command to finish it.");
    }
    return Instant.ofEpochMilli(synced.throughMillis());
  }

  private void requireLastSync() {
    requireNoLoss();
    if (!isVerified) {
      throw new Failure(trouble());
    }
  }

  private void requireNoLoss() {
    Failure cause = loss;
    if (cause != null) {
      throw new Failure(
          "the backup is no longer whole: " + cause.getMessage() + ". Make a new backup.");
    }
  }

  /** Returns once it has every write of so much more time, and with the time that it reaches. */
  Instant follow(Duration lasting) {
    await(lasting);
    return stop(false);
  }

  /** The same, but it goes on. A wall clock may jump, so it waits for positions. */
  void await(Duration lasting) {
    long beganNanos = System.nanoTime();
    keepUpUntil(() -> System.nanoTime() - beganNanos >= lasting.toNanos());
    List<Position> ends =
        partitions.standings(partitions.all()).stream().map(Standing::position).toList();
    keepUpUntil(() -> env.call(() -> hasReached(ends)).join());
    // The first word of each partition may answer a poll from before now.
    for (int round = 0; round < 2; round++) {
      long nowNanos = System.nanoTime();
      keepUpUntil(() -> allCaughtUpNanos() > nowNanos);
    }
    Archive.End reached = env.call(this::written).join();
    keepUpUntil(
        () ->
            synced.bytes() >= reached.bytes()
                && synced.throughMillis()
                    >= Math.max(reached.throughMillis(), lastGapEndMillis.get()));
  }

  private boolean hasReached(List<Position> ends) {
    return IntStream.range(0, ends.size())
        .allMatch(at -> lineages.get(at).last().index() >= ends.get(at).index());
  }

  private long allCaughtUpNanos() {
    return env.call(() -> Arrays.stream(caughtUpNanos).min().orElseThrow()).join();
  }

  private void keepUpUntil(BooleanSupplier isDone) {
    ProgressLine line = new ProgressLine();
    for (long sinceNanos = System.nanoTime();
        !isDone.getAsBoolean();
        Waiting.millis(SYNC_MILLIS / 2)) {
      if (failure == null && mendGaps()) {
        sinceNanos = System.nanoTime();
      }
      Archive.End end = synced;
      String reached =
          "It has every write from before " + Instant.ofEpochMilli(end.throughMillis()) + ".";
      long heardNanos = allCaughtUpNanos();
      if (failure != null) {
        requireNoLoss();
        throw new Failure(
            "the archive cannot go on: "
                + failure.getMessage()
                + ". "
                + reached
                + " Make a new backup.");
      } else if (System.nanoTime() - Math.max(sinceNanos, heardNanos)
          > partitions.patience.toNanos()) {
        throw new Failure(
            "some partition has not answered for %d s, so the archive ends. %s"
                .formatted(partitions.patience.toSeconds(), reached));
      }
      line.show(
          String.format(
              Locale.ROOT,
              "archiving: %d MB, %.1f s behind",
              end.bytes() / 1_000_000,
              (System.nanoTime() - syncedNanos) / 1e9));
    }
  }

  private void keepSyncing() throws IOException {
    for (long syncs = 1; !closed; syncs++) {
      sync(syncs % SYNCS_PER_LOOK == 0);
      Waiting.millis(file.pauseMillis());
    }
    sync(true);
    verify();
    isVerified = true;
  }

  /** It has a thread of its own, since listing a large bucket would hold the archive's end back. */
  private void keepVerifying() throws IOException {
    long pauseMillis = directory.storage().verifyPause().toMillis();
    for (Waiting.millis(pauseMillis); !closed; Waiting.millis(pauseMillis)) {
      verify();
    }
  }

  private void verify() throws IOException {
    directory.storage().verify(Set.copyOf(savedFiles.values()));
  }

  private boolean guarded(Writing task) {
    try {
      task.run();
    } catch (Failure lost) {
      loss = lost;
      failure = lost;
    } catch (IOException | RuntimeException unsynced) {
      failure = new Failure(directory.path() + " cannot be written: " + unsynced.getMessage());
    }
    return true;
  }

  private void sync(boolean evenIfIdle) throws IOException {
    long heardNanos = allCaughtUpNanos();
    Archive.End end = env.call(this::written).join();
    if (evenIfIdle || !end.equals(synced)) {
      file.sync(end);
      synced = end;
    }
    syncedNanos = heardNanos;
  }

  private Archive.End written() {
    return isServing ? writer.end() : writer.endThrough(synced.throughMillis());
  }

  @Override
  public void locate(int partition, Consumer<List<Address>> then) {
    memberLocations.lookUp(partition, located[partition], then);
    located[partition] = true;
  }

  @Override
  public void onEntries(int partition, Entries run, byte[] covering) {
    if (failure == null) {
      lineages.get(partition).add(run);
      compare(partition);
    }
    write(() -> writer.add(partition, run, covering));
    for (Entry entry : LogMessage.entriesOf(run)) {
      String ending = failure == null ? RoleChanges.endOfArchive(entry) : null;
      if (ending != null) {
        failure = new Failure(ending);
      }
    }
  }

  @FunctionalInterface
  private interface Writing {
    void run() throws IOException;
  }

  /** After a failed write, the end stays where it was. */
  private void write(Writing writing) {
    try {
      if (failure == null) {
        writing.run();
      }
    } catch (IOException unwritten) {
      failure = new UncheckedIOException(unwritten.getMessage(), unwritten);
    }
  }

  @Override
  public void onCaughtUp(int partition, PollTime time) {
    if (failure == null) {
      writer.onCaughtUp(partition, time);
      caughtUpNanos[partition] = System.nanoTime();
    }
  }

  @Override
  public void onBroken(int partition, LogTail.Break cause) {
    if (cause == LogTail.Break.TRIMMED) {
      gaps.add(new Gap(partition, lineages.get(partition).last()));
    } else {
      hasForked = true;
      failure = new Failure("partition " + partition + " has given up entries, as after `recover`");
    }
  }

  @Override
  public void close() throws IOException {
    closed = true;
    try {
      syncing.join();
    } finally {
      env.close();

      file.close();
    }
  }
}
