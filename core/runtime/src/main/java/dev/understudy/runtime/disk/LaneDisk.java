package dev.understudy.runtime.disk;

import dev.understudy.env.BlockingReads;
import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Space;
import dev.understudy.runtime.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs blocking file operations on one thread for each lane, and completes them on the loop. */
public final class LaneDisk implements Disk {
  /**
   * Up to this size, the log's thread handles a sync's result itself if the loop sleeps. More would
   * be too much work for its cold caches, and would hold up the next batch.
   */
  private static final int SMALL_SYNC_BYTES = 4096;

  private final Loop loop;
  private final Storage storage;
  private final SpaceMeter meter;
  private final Map<Lane, ExecutorService> lanes = new EnumMap<>(Lane.class);

  private interface Operation {
    void run() throws IOException;
  }

  public LaneDisk(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
    meter = new SpaceMeter(storage, loop.newHelper("space"));
    // The store plans its first merges as it opens, and without a reading takes all room for free.
    meter.space();
    for (Lane lane : Lane.values()) {
      lanes.put(lane, loop.newHelper(lane.name().toLowerCase(Locale.ROOT)));
      // Later the process may be unable to start a thread.
      onLane(lane, () -> {});
    }
  }

  @Override
  public TreeMap<String, Long> filesAtStart() {
    return storage.filesAtStart();
  }

  @Override
  public DiskFile open(String name, Lane lane) {
    return new LaneFile(() -> storage.open(name), lane);
  }

  @Override
  public DiskFile openSequential(String name, Lane lane) {
    return new LaneFile(() -> storage.openSequential(name), lane);
  }

  @Override
  public BlockingReads blockingReads() {
    return storage.blockingReads();
  }

  @Override
  public void rename(String from, String to, Lane lane, Completion done) {
    submit(lane, () -> storage.rename(from, to), done);
  }

  @Override
  public void delete(String name, Lane lane, Completion done) {
    submit(lane, () -> storage.delete(name), done);
  }

  @Override
  public void syncDirectory(Lane lane, Completion done) {
    submit(lane, storage::syncDirectory, done);
  }

  @Override
  public @Nullable Space space() {
    return meter.space();
  }

  private void submit(Lane lane, Operation operation, Completion done) {
    submit(lane, operation, loop::execute, done);
  }

  private void submit(Lane lane, Operation operation, Executor toLoop, Completion done) {
    onLane(
        lane,
        () -> {
          try {
            operation.run();
            toLoop.execute(() -> done.onComplete(null));
          } catch (IOException failure) {
            loop.execute(() -> done.onComplete(failure));
          }
        });
  }

  private void onLane(Lane lane, Runnable task) {
    Objects.requireNonNull(lanes.get(lane)).execute(() -> loop.guard(task));
  }

  public void close() {
    lanes.values().forEach(ExecutorService::shutdown);
    meter.close();
    try {
      storage.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Its fields belong to the lane's thread. */
  private final class LaneFile implements DiskFile {
    private final Lane lane;
    private Storage.@Nullable Handle handle;
    private @Nullable IOException openFailure;

    LaneFile(Storage.Opener opener, Lane lane) {
      this.lane = lane;
      onLane(
          lane,
          () -> {
            try {
              handle = opener.open();
            } catch (IOException failure) {
              openFailure = failure;
            }
          });
    }

    private Storage.Handle handle() throws IOException {
      if (handle == null) {
        throw Objects.requireNonNull(openFailure);
      }
      return handle;
    }

    @Override
    public void write(long position, byte[] bytes, int length, Completion done) {
      submit(lane, () -> handle().write(position, bytes, length), done);
    }

    @Override
    public void writeAndSync(long position, byte[] bytes, int length, Completion done) {
      submit(
          lane,
          () -> {
            handle().write(position, bytes, length);
            handle().sync();
          },
          lane == Lane.LOG && length <= SMALL_SYNC_BYTES ? loop::runSoonest : loop::execute,
          done);
    }

    @Override
    public void sync(Completion done) {
      submit(lane, () -> handle().sync(), done);
    }

    @Override
    public void read(
        long position, int length, Consumer<byte[]> then, Consumer<IOException> failed) {
      onLane(
          lane,
          () -> {
            try {
              byte[] bytes = handle().read(position, length);
              loop.execute(() -> then.accept(bytes));
            } catch (IOException failure) {
              loop.execute(() -> failed.accept(failure));
            }
          });
    }

    @Override
    public void close() {
      // Whatever mattered in the file was synced, and a sync reports its own failure.
      submit(lane, () -> handle().close(), ignored -> {});
    }
  }
}
