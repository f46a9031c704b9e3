package dev.understudy.cli.backup;

import dev.understudy.cli.backup.storage.LocalStorage;
import dev.understudy.cli.support.Failure;
import dev.understudy.env.Address;
import dev.understudy.env.Completion;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.compression.Compressor;
import dev.understudy.state.copy.Bundle;
import dev.understudy.state.copy.Copies;
import dev.understudy.state.copy.CopySettings;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.snapshot.Frames;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes full copies as a node would, at the pace of their senders, and puts them into files. */
final class Fetcher implements AutoCloseable {
  /** A primary is asked only if no backup has sent anything for this long. */
  private static final long BACKUPS_FIRST_NANOS = 3_000_000_000L;

  private static final int MOST_ATTEMPTS = 30;

  /** Drafts, what has arrived of broken copies, and an archive that was being copied. */
  private static final Pattern LEFTOVER = Pattern.compile("(draft|alone|copy)-.+|archive");

  private final Partitions partitions;
  private final Path scratch;
  private final int atOnce;
  private final Semaphore turns;
  private final PartitionSweep sweep;
  private final RealEnvironment env;
  private final Switchboard switchboard;
  private final Copies copies;
  private final Map<Integer, Fetch> fetches = new ConcurrentHashMap<>();

  /** Takes one or more states, which are all of one file. It may move that file away. */
  @FunctionalInterface
  interface Taker {
    void accept(List<SnapshotFile> copies) throws IOException;
  }

  /** Says what must hold of the partitions' histories. Each method throws unless it does. */
  interface Guard {
    Guard NONE = new Guard() {};

    /** Comes before a fetch that waits for an index, which a forked history might never reach. */
    default void beforeWaiting(int partition) {}

    /** Comes every second, for as long as waiting has a point. */
    default void whileWaiting() {}
  }

  /** Locks the scratch directory, in which a broken copy keeps what has arrived. */
  Fetcher(Partitions partitions, Path scratch, int atOnce, PartitionSweep sweep) {
    this.partitions = partitions;
    this.scratch = scratch;
    this.sweep = sweep;
    this.atOnce = atOnce;
    turns = new Semaphore(atOnce, true);
    env =
        RealEnvironment.start(
            new RuntimeOptions("fetcher", null, scratch, partitions.security, 0, Halt::process));
    switchboard = new Switchboard(env, partitions.cluster, Member.NOBODY);
    CopySettings unpaced = new CopySettings(false, 1, Long.MAX_VALUE, atOnce);
    copies = env.call(() -> Copies.receiving(env, switchboard, new Imports(), unpaced)).join();
  }

  /**
   * Gives a state of each of those partitions, at or after the index of its end, in whichever
   * history. They are in files of the scratch directory that are not yet synced.
   */
  void fetchAll(
      String activity, List<Integer> some, IntFunction<Position> ends, Guard guard, Taker taker) {
    Batches batches = new Batches(partitions, some);
    // A bundle takes about as long to check as to fetch.
    sweep.repeat(
        activity,
        batches.areSingle() ? atOnce : 2 * atOnce,
        some.size(),
        () -> {
          List<Integer> batch = batches.next();
          Set<Integer> lacking = new LinkedHashSet<>(batch);
          if (batch.size() > 1) {
            List<SnapshotFile> bundled = fetch(new Fetch(batch, ends), 0, guard);
            bundled.forEach(each -> lacking.remove(each.partition()));
            give(bundled, batches, taker);
          }
          for (int partition : lacking) {
            guard.beforeWaiting(partition);
            Fetch alone = new Fetch(List.of(partition), ends);
            give(fetch(alone, ends.apply(partition).index(), guard), batches, taker);
          }
          return batch.size();
        });
  }

  /** The same for all partitions, one by one and with no guard. */
  void forEach(String activity, List<Position> ends, PartitionJob job) {
    forEach(activity, IntStream.range(0, ends.size()).boxed().toList(), ends::get, job);
  }

  void forEach(String activity, List<Integer> some, IntFunction<Position> ends, PartitionJob job) {
    fetchAll(
        activity,
        some,
        ends,
        Guard.NONE,
        all -> {
          for (SnapshotFile copy : all) {
            job.run(copy);
          }
        });
  }

  @FunctionalInterface
  interface PartitionJob {
    void run(SnapshotFile copy) throws IOException;
  }

  /**
   * The positions that one history must have, if those copies are to follow their ends. An index
   * alone would not show that, since it is used again after a forced recovery.
   */
  static List<LogMessage.Reached> doubts(List<SnapshotFile> all, IntFunction<Position> ends) {
    return all.stream()
        .filter(copy -> copy.position().term() != ends.apply(copy.partition()).term())
        .flatMap(
            copy ->
                Stream.of(copy.position(), ends.apply(copy.partition()))
                    .map(position -> new LogMessage.Reached(copy.partition(), position)))
        .toList();
  }

  private static void give(List<SnapshotFile> all, Batches batches, Taker taker)
      throws IOException {
    if (!all.isEmpty()) {
      Path draft = all.get(0).path();
      batches.onFetched(all.size(), Files.size(draft));
      taker.accept(all);
      Files.deleteIfExists(draft);
    }
  }

  private List<SnapshotFile> fetch(Fetch fetch, long minIndex, Guard guard) {
    turns.acquireUninterruptibly();
    try {
      return fetchInTurn(fetch, minIndex, guard);
    } finally {
      turns.release();
    }
  }

  private List<SnapshotFile> fetchInTurn(Fetch fetch, long minIndex, Guard guard) {
    int partition = fetch.partition;
    fetches.put(partition, fetch);
    env.execute(
        () ->
            copies.receive(
                partition, minIndex, () -> fetch.sources, false, () -> fetch.done.complete(true)));
    long movedNanos = System.nanoTime();
    long seenBytes = 0;
    while (!fetch.done.copy().completeOnTimeout(false, 1, TimeUnit.SECONDS).join()) {
      guard.whileWaiting();
      long idleNanos = System.nanoTime() - movedNanos;
      if (fetch.bytes != seenBytes) {
        seenBytes = fetch.bytes;
        movedNanos = System.nanoTime();
      } else if (idleNanos > partitions.patience.toNanos()) {
        throw partitions.stalled(partition, "no replica sends it, or " + scratch + " is full");
      } else if (idleNanos > BACKUPS_FIRST_NANOS) {
        fetch.sources = sources(partition, true);
      }
    }
    fetches.remove(partition);
    return fetch.arrived;
  }

  private List<Address> sources(int partition, boolean isStalled) {
    Partitions.Route route = partitions.route(partition, isStalled);
    List<Address> sources = new ArrayList<>(route.backups());
    Collections.shuffle(sources);
    if (route.primary() != null && (isStalled || sources.isEmpty())) {
      sources.add(route.primary());
    }
    return sources;
  }

  /** Deletes what interrupted commands were fetching. No fetch may be under way. */
  void deleteLeftovers() throws IOException {
    try (DirectoryStream<Path> all = Files.newDirectoryStream(scratch)) {
      for (Path each : all) {
        if (LEFTOVER.matcher(each.getFileName().toString()).matches()) {
          Files.deleteIfExists(each);
        }
      }
    }
  }

  @Override
  public void close() {
    env.close();
  }

  private final class Imports implements Snapshots {
    @Override
    public void export(int partition, long minIndex, Consumer<@Nullable Export> then) {
      then.accept(null);
    }

    @Override
    public List<Bundle.Wanted> wantedBundle(int partition) {
      return Objects.requireNonNull(fetches.get(partition)).bundle;
    }

    @Override
    public Import startImport(int partition, long index, long term) {
      Fetch fetch = Objects.requireNonNull(fetches.get(partition));
      if (++fetch.attempts > MOST_ATTEMPTS) {
        fetch.done.completeExceptionally(
            new Failure(
                "the copy of partition %d keeps breaking off. See `status`, and whether %s is full."
                    .formatted(partition, scratch)));
      }
      sweep.moved(-fetch.bytes);
      fetch.bytes = 0;
      fetch.arrived.clear();
      fetch.compressor = switchboard.heardLevel() >= Levels.THIRD ? new Compressor() : null;
      if (fetch.bundle.isEmpty()) {
        fetch.arrived.add(new SnapshotFile(fetch.draft, partition, new Position(index, term)));
      }
      return fetch;
    }
  }

  private record Block(int partition, Position position, byte[] bytes) {
    Block compressed(Compressor compressor) {
      return new Block(partition, position, CompressedBlocks.encode(bytes, compressor));
    }
  }

  /** The loop fills it, and the thread that waits for it watches. */
  private final class Fetch implements Snapshots.Import {
    final int partition;
    final Path draft;
    final List<Bundle.Wanted> bundle;
    final List<SnapshotFile> arrived = new ArrayList<>();
    final CompletableFuture<Boolean> done = new CompletableFuture<>();
    volatile List<Address> sources;
    volatile long bytes;
    int attempts;

    /** Null if blocks stay plain. */
    @Nullable Compressor compressor;

    Fetch(List<Integer> batch, IntFunction<Position> ends) {
      partition = batch.get(0);
      draft = scratch.resolve("draft-" + partition);
      sources = sources(partition, false);
      bundle =
          batch.size() == 1
              ? List.of()
              : batch.stream()
                  .map(each -> new Bundle.Wanted(each, ends.apply(each).index()))
                  .toList();
    }

    /** Each partition's frames are as they would be in a file of its own. */
    private void addFrame(int of, Position position, byte[] block, Encoder frames) {
      SnapshotFile last = arrived.isEmpty() ? null : arrived.get(arrived.size() - 1);
      long start = bytes + frames.length();
      if (last != null && last.partition() == of) {
        start = arrived.remove(arrived.size() - 1).offset();
      }
      appendFrame(frames, start, block);
      arrived.add(new SnapshotFile(draft, of, position, start, bytes + frames.length() - start));
    }

    private void appendFrame(Encoder frames, long start, byte[] block) {
      if (compressor != null && start == bytes + frames.length()) {
        Frames.append(
            frames,
            bytes - start,
            out -> out.putRaw(CompressedBlocks.MARK, 0, CompressedBlocks.MARK.length));
      }
      Frames.append(frames, bytes - start, out -> out.putRaw(block, 0, block.length));
    }

    /** The copies of many nodes would be too much for the loop to compress. */
    @Override
    public void add(byte[] block, Completion added) {
      List<Block> blocks = new ArrayList<>();
      if (bundle.isEmpty()) {
        blocks.add(new Block(partition, Position.EMPTY, block));
      } else {
        Bundle.read(block, (of, position, its) -> blocks.add(new Block(of, position, its)));
      }
      Compressor with = compressor;
      int attempt = attempts;
      env.offloadRead(
          () -> blocks.stream().map(each -> with == null ? each : each.compressed(with)).toList(),
          stored -> {
            if (attempt == attempts && !done.isDone()) {
              write(stored, added);
            }
          });
    }

    private void write(List<Block> blocks, Completion added) {
      long offset = bytes;
      Encoder frame = new Encoder(0);
      for (Block block : blocks) {
        if (bundle.isEmpty()) {
          appendFrame(frame, 0, block.bytes);
        } else {
          addFrame(block.partition, block.position, block.bytes, frame);
        }
      }
      Set<StandardOpenOption> options =
          Set.of(
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE,
              offset == 0 ? StandardOpenOption.TRUNCATE_EXISTING : StandardOpenOption.APPEND);
      try (OutputStream out =
          Channels.newOutputStream(Files.newByteChannel(draft, options, LocalStorage.PRIVATE))) {
        out.write(frame.toBytes());
      } catch (IOException failure) {
        done.completeExceptionally(failure);
        return;
      }
      bytes = offset + frame.length();
      sweep.moved(frame.length());
      added.onComplete(null);
    }

    @Override
    public void finish(Completion finished) {
      finished.onComplete(null);
    }

    /** The next attempt overwrites the file. */
    @Override
    public void abandon() {}
  }
}
