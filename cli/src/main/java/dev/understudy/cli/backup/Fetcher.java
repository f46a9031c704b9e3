package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.env.Address;
import dev.understudy.env.Completion;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.state.copy.Copies;
import dev.understudy.state.copy.CopySettings;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.snapshot.Frames;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes full copies as a node would, at the pace of their senders, and puts them into files. */
final class Fetcher implements AutoCloseable {
  /** A primary is asked only if no backup has sent anything for this long. */
  private static final long BACKUPS_FIRST_NANOS = 3_000_000_000L;

  private static final int MOST_ATTEMPTS = 30;

  private final Partitions partitions;
  private final Path scratch;
  private final PartitionSweep sweep;
  private final RealEnvironment env;
  private final Copies copies;
  private final Map<Integer, Fetch> fetches = new ConcurrentHashMap<>();

  /** Locks the scratch directory, in which a broken copy keeps what has arrived. */
  Fetcher(Partitions partitions, Path scratch, int atOnce, PartitionSweep sweep) {
    this.partitions = partitions;
    this.scratch = scratch;
    this.sweep = sweep;
    env =
        RealEnvironment.start(
            new RuntimeOptions("fetcher", null, scratch, partitions.security, 0, Halt::process));
    Switchboard switchboard = new Switchboard(env, partitions.cluster, Member.NOBODY);
    CopySettings unpaced = new CopySettings(false, 1, Long.MAX_VALUE, atOnce);
    copies = env.call(() -> Copies.receiving(env, switchboard, new Imports(), unpaced)).join();
  }

  /**
   * A state that has all through a position, in a file of the scratch directory that is not yet
   * synced. An index alone would not show that, since it is used again after a forced recovery.
   *
   * @param requireHeld throws unless the partition's history still passes through a position
   * @param watchdog runs every second, and throws if waiting has become pointless
   */
  SnapshotFile fetch(
      int partition, Position end, Consumer<Position> requireHeld, Runnable watchdog) {
    SnapshotFile copy = copy(partition, end.index(), watchdog);
    // A copy from another term follows that position only if one history has both.
    if (copy.position().term() != end.term()) {
      requireHeld.accept(copy.position());
      requireHeld.accept(end);
    }
    return copy;
  }

  /** The same for a state at or after an index, in whichever history. */
  SnapshotFile copy(int partition, long minIndex, Runnable watchdog) {
    Fetch fetch = new Fetch(scratch.resolve("draft-" + partition), sources(partition, false));
    fetches.put(partition, fetch);
    env.execute(
        () ->
            copies.receive(
                partition, minIndex, () -> fetch.sources, false, () -> fetch.done.complete(true)));
    long movedNanos = System.nanoTime();
    long seenBytes = 0;
    while (!fetch.done.copy().completeOnTimeout(false, 1, TimeUnit.SECONDS).join()) {
      watchdog.run();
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
    return new SnapshotFile(fetch.draft, partition, fetch.position);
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
      fetch.position = new Position(index, term);
      return fetch;
    }
  }

  /** The loop fills it, and the thread that waits for it watches. */
  private final class Fetch implements Snapshots.Import {
    final Path draft;
    final CompletableFuture<Boolean> done = new CompletableFuture<>();
    volatile List<Address> sources;
    volatile long bytes;
    Position position = Position.EMPTY;
    int attempts;

    Fetch(Path draft, List<Address> sources) {
      this.draft = draft;
      this.sources = sources;
    }

    @Override
    public void add(byte[] block, Completion added) {
      long offset = bytes;
      Encoder frame = new Encoder(block.length + Long.BYTES);
      Frames.append(frame, offset, out -> out.putRaw(block, 0, block.length));
      Set<StandardOpenOption> options =
          Set.of(
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE,
              offset == 0 ? StandardOpenOption.TRUNCATE_EXISTING : StandardOpenOption.APPEND);
      try (OutputStream out =
          Channels.newOutputStream(Files.newByteChannel(draft, options, BackupDirectory.PRIVATE))) {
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
