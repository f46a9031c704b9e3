package dev.understudy.rocks;

import dev.understudy.api.Rows;
import dev.understudy.env.Completion;
import dev.understudy.env.Environment;
import dev.understudy.state.DiskStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * The disk store on RocksDB, without its write-ahead log. There is one column family, whose
 * memtables are flushed in order, so a crash keeps a prefix of the batches.
 *
 * <p>Waiting for a flush would block the worker. So RocksDB is asked to flush in the background,
 * and the flushed keys are watched until they show the number of the last batch.
 */
public final class RocksStore implements DiskStore {
  private static final long RETRY_NANOS = 500_000_000;

  /** A read that fails for this long stops the node, whose next start may find out more. */
  private static final int READ_RETRIES = 120;

  private static final long POLL_NANOS = 10_000_000;

  private final Path directory;
  private final long memoryBytes;
  private @Nullable Environment env;
  private @Nullable Tuning tuning;
  private volatile @Nullable RocksDB db;
  private Unflushed unflushed = new Unflushed(null);
  private final DiskReads diskReads = new DiskReads();
  private final Throttle throttle =
      new Throttle(
          System.nanoTime(),
          () -> Tuning.isBehind(db()),
          rate -> tuning().limiter.setBytesPerSecond(rate));
  private long loads;

  /** Where the store is kept as the opening found it, until its leftovers are settled. */
  private @Nullable Path asFound;

  /** Keeps the database from being closed under a view or a load beside the worker. */
  private final Object closing = new Object();

  /** Keeps reads beside the worker from a database that is closed, or not yet up to date. */
  private final ReadWriteLock reopening = new ReentrantReadWriteLock();

  private final AtomicInteger closings = new AtomicInteger();

  /** What the worker found: a failure, or the flush that is still under way, or neither. */
  private record Progress(@Nullable Flush running, @Nullable IOException failure) {}

  private record Flush(RocksDB of, long throughBatch) {}

  public RocksStore(Path directory) {
    this(directory, Tuning.USUAL_BYTES);
  }

  /**
   * The directory is the store's alone. It is made if it is absent.
   *
   * @param memoryBytes what it may take outside the heap
   */
  public RocksStore(Path directory, long memoryBytes) {
    this.memoryBytes = memoryBytes;
    this.directory = directory;
  }

  @Override
  public void open(Environment env, Runnable ready) {
    this.env = env;
    env.offload(
        () -> {
          try {
            return new Opened(openOrSetAside(), null);
          } catch (Failure failure) {
            return new Opened(null, failure);
          }
        },
        opened -> {
          if (opened.failure != null) {
            env.halt(
                "The disk store in "
                    + directory
                    + " cannot be opened: "
                    + opened.failure.getMessage());
            return;
          }
          if (opened.damage != null) {
            env.log(
                Environment.Level.ALARM,
                "The disk store in "
                    + directory
                    + " is damaged, and was set aside: "
                    + opened.damage);
          }
          ready.run();
        });
  }

  private record Opened(@Nullable String damage, @Nullable Failure failure) {}

  /** Returns what was wrong with a store that had to be set aside. */
  private @Nullable String openOrSetAside() {
    RocksDB.loadLibrary();
    tuning = new Tuning(memoryBytes);
    try {
      openDatabase();
      return null;
    } catch (Failure failure) {
      if (!failure.isDamage()) {
        throw failure;
      }
      startOver(List.of());
      return failure.getMessage();
    }
  }

  private void openDatabase() {
    try {
      Directories.takeReplacement(directory, replacement());
      Files.createDirectories(directory);
      if (Directories.hasLostManifest(directory)) {
        throw new Failure(true, new IOException("its file CURRENT names no manifest"));
      }
      RocksLoad.deleteLeftovers(directory);
      if (hasUnlistedTables()) {
        asFound = Directories.linkAside(directory);
      }
      db = RocksDB.open(tuning().options, directory.toString());
      requireEveryTable(db);
      unflushed.close();
      unflushed = new Unflushed(db.get(Unflushed.STAMP));
      Directories.sync(directory.resolve(".."));
    } catch (RocksDBException e) {
      throw Failures.of(e);
    } catch (IOException e) {
      throw new Failure(false, e);
    }
  }

  /**
   * A real opening deletes them, as a crash leaves such tables. So does a list that was cut short,
   * and then they hold the latest rows.
   */
  private boolean hasUnlistedTables() throws IOException, RocksDBException {
    int tables = Directories.tables(directory).size();
    if (tables == 0) {
      return false;
    }
    try (RocksDB listed = RocksDB.openReadOnly(tuning().options, directory.toString())) {
      requireEveryTable(listed);
      return listed.getLiveFilesMetaData().size() < tables;
    }
  }

  @Override
  public void settleLeftovers(boolean mayBeNeeded) {
    Environment env = Objects.requireNonNull(this.env);
    Path kept = asFound;
    asFound = null;
    if (kept != null && mayBeNeeded) {
      env.log(
          Environment.Level.ALARM,
          "The disk store in %s is damaged, or the log beside it is: it has tables that it does not list. It is kept as it was found in %s"
              .formatted(directory, kept));
    } else if (kept != null) {
      env.offload(
          () -> delete(kept),
          failure ->
              failure.ifPresent(
                  why ->
                      env.log(
                          Environment.Level.WARN,
                          kept + " is not needed, but cannot be deleted: " + why)));
    }
  }

  private static Optional<IOException> delete(Path needless) {
    try {
      Directories.delete(needless);
      return Optional.empty();
    } catch (IOException failure) {
      return Optional.of(failure);
    }
  }

  /** RocksDB looks for most tables only when it reads them, and then blames the disk. */
  private static void requireEveryTable(RocksDB db) {
    for (LiveFileMetaData table : db.getLiveFilesMetaData()) {
      if (Files.notExists(Path.of(table.path(), table.fileName()))) {
        throw new Failure(true, new IOException("its table " + table.fileName() + " is missing"));
      }
    }
  }

  @Override
  public void startOver(List<Range> kept) {
    withoutReads(() -> replaceKeeping(kept));
  }

  private void withoutReads(Runnable work) {
    reopening.writeLock().lock();
    try {
      work.run();
    } finally {
      reopening.writeLock().unlock();
    }
  }

  private void replaceKeeping(List<Range> kept) {
    Path fresh = directory.resolveSibling(directory.getFileName() + "-mended");
    if (!kept.isEmpty()) {
      StoreCopy.make(db(), kept, fresh, tuning());
    }
    closeDatabase();
    try {
      if (!kept.isEmpty()) {
        // Only a whole copy has this name, so a start may finish what a crash has interrupted.
        Files.move(fresh, replacement());
        Directories.sync(directory.resolve(".."));
      }
      Directories.setAside(directory);
    } catch (IOException e) {
      throw new Failure(false, e);
    }
    openDatabase();
  }

  private Path replacement() {
    return directory.resolveSibling(directory.getFileName() + StoreDirectories.REPLACEMENT);
  }

  /**
   * Until it is open again no row can be read, so this holds the worker as a hung disk would, and
   * the node gives up its roles meanwhile.
   */
  @Override
  public void resume() {
    if (Directories.takesFiles(directory)) {
      withoutReads(this::reopenPatiently);
    }
  }

  private void reopenPatiently() {
    while (true) {
      try {
        reopen();
        return;
      } catch (RocksDBException e) {
        if (Failures.of(e).isDamage()) {
          throw Failures.of(e);
        }
        LockSupport.parkNanos(RETRY_NANOS);
      }
    }
  }

  private void reopen() throws RocksDBException {
    closeDatabase();
    db = RocksDB.open(tuning().options, directory.toString());
    try {
      unflushed.writeAgain(db, tuning().write);
    } catch (RocksDBException | Failure e) {
      // It is older than the states that run on it, so nothing may be read from it.
      closeDatabase();
      throw e;
    }
  }

  @Override
  public void flush(Completion done) {
    poll(null, done);
  }

  private void poll(@Nullable Flush running, Completion done) {
    Environment env = Objects.requireNonNull(this.env);
    env.offload(
        () -> progress(running),
        progress -> {
          if (progress.running == null) {
            done.onComplete(progress.failure);
          } else {
            env.schedule(POLL_NANOS, () -> poll(progress.running, done));
          }
        });
  }

  private Progress progress(@Nullable Flush running) {
    try {
      if (running != null && running.of != db) {
        return new Progress(null, new IOException("the store was opened again"));
      } else if (running != null) {
        forgetFlushed();
        if (unflushed.isFlushed(running.throughBatch)) {
          return new Progress(null, null);
        }
      }
      // A flush that failed in the background shows only as a refusal of the next write.
      unflushed.write(db(), tuning().write, batch -> {});
      if (running == null) {
        db().flush(tuning().startFlush);
      }
      return new Progress(
          running == null ? new Flush(db(), unflushed.lastNumber()) : running, null);
    } catch (RocksDBException | Failure e) {
      return new Progress(null, new IOException(e.getMessage(), e));
    }
  }

  private void forgetFlushed() throws RocksDBException {
    unflushed.onFlushed(db().get(tuning().readDurable, Unflushed.STAMP));
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    for (int tries = 1; ; tries++) {
      RocksDBException failure;
      reopening.readLock().lock();
      try {
        return db().get(key);
      } catch (RocksDBException e) {
        failure = e;
      } finally {
        reopening.readLock().unlock();
      }
      awaitRetry(failure, tries);
    }
  }

  /** A read may have to open a file, and so fail in a passing shortage. */
  private static void awaitRetry(RocksDBException cause, int tries) {
    Failure failure = Failures.of(cause);
    if (failure.isDamage() || tries > READ_RETRIES) {
      throw failure;
    }
    LockSupport.parkNanos(RETRY_NANOS);
  }

  @Override
  public boolean isCold() {
    return diskReads.areCold(System.nanoTime());
  }

  @Override
  public long offHeapBytes() {
    return Tuning.rowCacheBytes(memoryBytes);
  }

  @Override
  public void scan(byte[] from, byte[] to, boolean descending, Rows.Visitor visitor) {
    byte[] @Nullable [] last = {null};
    for (int tries = 1; ; tries++) {
      byte[] visited = last[0];
      RocksDBException failure;
      reopening.readLock().lock();
      try (ReadOptions options = new ReadOptions()) {
        RangeScan.run(
            db(),
            options,
            visited == null || descending ? from : DiskStore.after(visited),
            visited != null && descending ? visited : to,
            descending,
            (key, value) -> {
              last[0] = key;
              return visitor.visit(key, value);
            });
        return;
      } catch (RocksDBException e) {
        failure = e;
      } finally {
        reopening.readLock().unlock();
      }
      awaitRetry(failure, tries);
    }
  }

  @Override
  public void write(Consumer<Batch> changes) {
    try {
      if (unflushed.bytes() > tuning().checkedUnflushedBytes) {
        forgetFlushed();
      }
      long before = unflushed.bytes();
      unflushed.write(db(), tuning().write, changes);
      throttle.onWritten(System.nanoTime(), unflushed.bytes() - before);
    } catch (RocksDBException e) {
      throw Failures.of(e);
    }
  }

  @Override
  public View view(byte[] from, byte[] to) {
    return new RocksView(db(), closing, from, to);
  }

  @Override
  public Load load() {
    int closingsBefore = closings.get();
    return new RocksLoad(
        directory, loads++, tuning().options, files -> ingest(files, closingsBefore));
  }

  /** A bad file here is no sign of damage to the store. */
  private void ingest(List<String> files, int closingsBefore) {
    synchronized (closing) {
      RocksDB open = db;
      if (open == null || closings.get() != closingsBefore) {
        throw new Failure(false, new IOException("the store was opened again"));
      }
      try (IngestExternalFileOptions moving = new IngestExternalFileOptions().setMoveFiles(true)) {
        open.ingestExternalFile(files, moving);
      } catch (RocksDBException e) {
        throw new Failure(false, e);
      }
    }
  }

  @Override
  public void close() {
    withoutReads(this::closeDatabase);
    unflushed.close();
    if (tuning != null) {
      tuning.close();
      tuning = null;
    }
  }

  private void closeDatabase() {
    if (db != null) {
      synchronized (closing) {
        closings.incrementAndGet();
        db.close();
        db = null;
      }
    }
  }

  private RocksDB db() {
    if (db == null) {
      throw new Failure(true, new IOException("it could not be opened again"));
    }
    return db;
  }

  private Tuning tuning() {
    return Objects.requireNonNull(tuning, "the store is not open");
  }
}
