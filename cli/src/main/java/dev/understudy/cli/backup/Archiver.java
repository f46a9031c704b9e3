package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.ProgressLine;
import dev.understudy.env.Address;
import dev.understudy.process.support.Blocks;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.runtime.DurableFiles;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.archive.LogTail;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.Station;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Transition;
import dev.understudy.state.reach.Whereabouts;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the partitions' logs to an archive, from where a backup began. */
final class Archiver implements LogTail.Listener, AutoCloseable {
  private static final long SYNC_MILLIS = 250;
  private static final long LAST_SYNC_SECONDS = 5;

  private final Partitions partitions;
  private final Path endFile;
  private final FileOutputStream out;
  private final RealEnvironment env;
  private final Mender mender;
  private final Queue<Gap> gaps = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Void> syncing;
  private final AtomicLong lastGapEndMillis = new AtomicLong();
  private volatile Archive.End synced;
  private volatile @Nullable RuntimeException failure;
  private volatile boolean hasForked;
  private volatile boolean closed;

  // These belong to the loop.
  private final long[] throughMillis;
  private final boolean[] located;
  private final List<ArchivedTerms> lineages;
  private final Map<Integer, Position> saved = new HashMap<>();
  private final Whereabouts whereabouts;
  private final ObjIntConsumer<Position> tail;
  private byte[] schema = {};
  private long bytes;

  /** No member of a partition has the entries after that position any more. */
  record Gap(int partition, Position last) {}

  /**
   * Saves those partitions anew, and tells of each with {@link #onSavedAgain}. It may take long.
   */
  @FunctionalInterface
  interface Mender {
    void mend(List<Gap> gaps, Archiver archiver);
  }

  /** Goes on from where an earlier one was last synced, if there is one. */
  Archiver(
      Partitions partitions,
      BackupDirectory directory,
      Manifest plan,
      @Nullable Archive earlier,
      Mender mender)
      throws IOException {
    this.partitions = partitions;
    this.mender = mender;
    endFile = directory.archiveEnd(plan);
    synced =
        earlier == null
            ? new Archive.End(0, Instant.parse(plan.began()).toEpochMilli())
            : earlier.end;
    bytes = synced.bytes();
    out = new FileOutputStream(directory.archive(plan).toFile(), true);
    out.getChannel().truncate(bytes);
    writeEnd(synced);
    throughMillis = new long[partitions.count];
    List<Position> starts =
        earlier == null
            ? plan.starts()
            : IntStream.range(0, partitions.count)
                .mapToObj(at -> earlier.lastLeg(at).lineage.last())
                .toList();
    lineages = new ArrayList<>(starts.stream().map(ArchivedTerms::new).toList());
    located = new boolean[partitions.count];
    Arrays.fill(throughMillis, synced.throughMillis());
    env =
        RealEnvironment.start(
            RuntimeOptions.client("archiver", partitions.security, Halt::process));
    Switchboard switchboard = new Switchboard(env, partitions.cluster, Member.NOBODY);
    whereabouts = env.call(() -> new Whereabouts(env, switchboard, partitions.managers)).join();
    tail = env.call(() -> LogTail.start(env, switchboard, starts, this)).join();
    syncing = Waiting.inBackground("archive-sync", this::keepSyncing);
  }

  /** Takes the position at which a partition was saved, which its entries must pass through. */
  void onSaved(int partition, Position position) {
    env.execute(
        () -> {
          saved.put(partition, position);
          compare(partition);
        });
  }

  /** Begins a new leg from a state that is synced, and that was saved before it was traced. */
  void onSavedAgain(int partition, Manifest.Part part, LogMessage.Traced traced) {
    env.execute(
        () -> {
          long byMillis = Math.max(env.wallMillis(), traced.wallMillis() + ArchiveCut.SKEW_MILLIS);
          append(Archive.block(partition, part, arrival(partition, byMillis, traced.schema())));
          lineages.set(partition, new ArchivedTerms(part.position()));
          saved.remove(partition);
          lastGapEndMillis.accumulateAndGet(byMillis, Math::max);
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

  /** Ends the archive where it has been synced, and returns that time. Any thread may call it. */
  Instant stop() {
    closed = true;
    syncing.copy().completeOnTimeout(null, LAST_SYNC_SECONDS, TimeUnit.SECONDS).join();
    return Instant.ofEpochMilli(synced.throughMillis());
  }

  /** Returns once it has every write of so much more time, and with the time that it reaches. */
  Instant follow(Duration lasting) {
    await(lasting);
    return stop();
  }

  /** The same, but it goes on. */
  void await(Duration lasting) {
    long untilMillis = System.currentTimeMillis() + lasting.toMillis();
    ProgressLine line = new ProgressLine();
    long movedNanos = System.nanoTime();
    for (long seenMillis = 0;
        synced.throughMillis() < Math.max(untilMillis, lastGapEndMillis.get());
        Waiting.millis(SYNC_MILLIS)) {
      Archive.End end = synced;
      if ((failure == null && mendGaps()) || end.throughMillis() != seenMillis) {
        seenMillis = end.throughMillis();
        movedNanos = System.nanoTime();
      }
      String reached = "It has every write from before " + Instant.ofEpochMilli(seenMillis) + ".";
      if (failure != null) {
        throw new Failure(
            "the archive cannot go on: "
                + failure.getMessage()
                + ". "
                + reached
                + " Make a new backup.");
      } else if (System.nanoTime() - movedNanos > partitions.patience.toNanos()) {
        throw new Failure(
            "some partition has not answered for %d s, so the archive ends. %s"
                .formatted(partitions.patience.toSeconds(), reached));
      }
      line.show(
          String.format(
              Locale.ROOT,
              "archiving: %d MB, %.1f s behind",
              end.bytes() / 1_000_000,
              (System.currentTimeMillis() - seenMillis) / 1000.0));
    }
  }

  private boolean keepSyncing() {
    try {
      syncUntilClosed();
    } catch (IOException | RuntimeException unsynced) {
      failure = new Failure(endFile + " cannot be written: " + unsynced.getMessage());
    }
    return true;
  }

  private void syncUntilClosed() throws IOException {
    for (; !closed; Waiting.millis(SYNC_MILLIS)) {
      Archive.End end =
          env.call(() -> new Archive.End(bytes, Arrays.stream(throughMillis).min().orElseThrow()))
              .join();
      if (!end.equals(synced)) {
        out.getFD().sync();
        writeEnd(end);
        synced = end;
      }
    }
  }

  private void writeEnd(Archive.End end) throws IOException {
    ByteArrayOutputStream framed = new ByteArrayOutputStream();
    byte[] block = Archive.END.toBytes(end);
    Blocks.append(framed, block, block.length);
    DurableFiles.replace(endFile, framed.toByteArray());
  }

  @Override
  public void locate(int partition, Consumer<List<Address>> then) {
    whereabouts.lookUp(partition, located[partition], then);
    located[partition] = true;
  }

  @Override
  public void onEntries(int partition, Entries run, byte[] covering) {
    if (failure == null) {
      lineages.get(partition).add(run);
      compare(partition);
    }
    append(
        Archive.block(
            new Archive.Run(partition, run), arrival(partition, env.wallMillis(), covering)));
    if (failure == null && LogMessage.entriesOf(run).stream().anyMatch(Archiver::handsOver)) {
      failure = new Failure("the cluster has handed over to a standby");
    }
  }

  private static boolean handsOver(Entry entry) {
    Write write = entry.write();
    Effect effect = entry.effect();
    return write != null
        && effect != null
        && effect.kind() == Effect.Kind.RAN
        && SystemCommand.isIn(write, Transition.Seal.class)
        && !Station.CODEC.fromBytes(effect.result()).successor().isEmpty();
  }

  private Archive.Arrival arrival(int partition, long byMillis, byte[] covering) {
    byte[] before = schema;
    schema = covering;
    return new Archive.Arrival(
        throughMillis[partition], byMillis, Arrays.equals(before, schema) ? new byte[0] : schema);
  }

  /** After a failed write, the end stays where it was. */
  private void append(byte[] block) {
    try {
      if (failure == null) {
        Blocks.append(out, block, block.length);
        bytes += Blocks.HEADER_BYTES + block.length;
      }
    } catch (IOException unwritten) {
      failure = new UncheckedIOException(unwritten.getMessage(), unwritten);
    }
  }

  @Override
  public void onCaughtUp(int partition, long wallMillis) {
    if (failure == null) {
      throughMillis[partition] = Math.max(throughMillis[partition], wallMillis);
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

      out.close();
    }
  }
}
