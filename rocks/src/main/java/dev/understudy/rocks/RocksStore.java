package dev.understudy.rocks;

import dev.understudy.api.Rows;
import dev.understudy.env.Completion;
import dev.understudy.env.Environment;
import dev.understudy.state.DiskStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * The disk store on RocksDB, without its write-ahead log. There is one column family, whose
 * memtables are flushed in order, so a crash keeps a prefix of the batches.
 *
 * <p>Waiting for a flush would block the worker. So a flush writes a stamp, asks RocksDB to flush
 * in the background, and looks for the stamp among the flushed keys until it is there.
 */
public final class RocksStore implements DiskStore {
  /** The empty key is this class's own. */
  private static final byte[] STAMP = {};

  private static final long POLL_NANOS = 10_000_000;

  private final Path directory;
  private @Nullable Environment env;
  private @Nullable Tuning tuning;
  private @Nullable RocksDB db;
  private ReadAhead readAhead = new ReadAhead();
  private long loads;

  /** Keeps the database from being closed under a view that is read beside the worker. */
  private final Object closing = new Object();

  /** What the worker found: a failure, or whether the flush is done. */
  private record Progress(boolean done, @Nullable IOException failure) {}

  /** The directory is the store's alone. It is made if it is absent. */
  public RocksStore(Path directory) {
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
    tuning = new Tuning();
    try {
      openDatabase();
      return null;
    } catch (Failure failure) {
      if (!failure.isDamage()) {
        throw failure;
      }
      startOver();
      return failure.getMessage();
    }
  }

  private void openDatabase() {
    try {
      Files.createDirectories(directory);
      if (Directories.hasLostManifest(directory)) {
        throw new Failure(true, new IOException("its file CURRENT names no manifest"));
      }
      RocksLoad.deleteLeftovers(directory);
      db = RocksDB.open(tuning().options, directory.toString());
      Directories.sync(directory.resolve(".."));
    } catch (RocksDBException e) {
      throw Failures.of(e);
    } catch (IOException e) {
      throw new Failure(false, e);
    }
  }

  @Override
  public void startOver() {
    closeDatabase();
    try {
      Directories.setAside(directory);
    } catch (IOException e) {
      throw new Failure(false, e);
    }
    openDatabase();
  }

  @Override
  public void flush(Completion done) {
    byte[] stamp = Rows.key(Objects.requireNonNull(env).random().nextLong());
    poll(stamp, true, done);
  }

  private void poll(byte[] stamp, boolean first, Completion done) {
    Environment env = Objects.requireNonNull(this.env);
    env.offload(
        () -> progress(stamp, first),
        progress -> {
          if (progress.done || progress.failure != null) {
            done.onComplete(progress.failure);
          } else {
            env.schedule(POLL_NANOS, () -> poll(stamp, false, done));
          }
        });
  }

  private Progress progress(byte[] stamp, boolean first) {
    try {
      if (first) {
        db().put(tuning().write, STAMP, stamp);
        db().flush(tuning().startFlush);
      } else if (!Arrays.equals(stamp, db().get(STAMP))) {
        return new Progress(false, new IOException("the store was replaced"));
      } else if (Arrays.equals(stamp, db().get(tuning().readDurable, STAMP))) {
        return new Progress(true, null);
      } else {
        // A flush that failed in the background shows only as a refusal of the next write.
        db().put(tuning().write, STAMP, stamp);
      }
      return new Progress(false, null);
    } catch (RocksDBException e) {
      return new Progress(false, new IOException(e.getMessage(), e));
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return timedGet(db(), readAhead, key);
    } catch (RocksDBException e) {
      throw Failures.of(e);
    }
  }

  private static byte @Nullable [] timedGet(RocksDB db, ReadAhead judge, byte[] key)
      throws RocksDBException {
    long start = System.nanoTime();
    byte[] value = db.get(key);
    judge.onLookup(start, System.nanoTime());
    return value;
  }

  @Override
  public boolean isCold() {
    return readAhead.isCold(System.nanoTime());
  }

  @Override
  public void readAhead(byte[] key) {
    RocksDB open = db();
    ReadAhead threads = readAhead;
    threads.start(() -> timedGet(open, threads, key));
  }

  @Override
  public void readAhead(byte[] from, byte[] to, boolean descending, int rows) {
    RocksDB open = db();
    readAhead.start(
        () -> {
          int[] left = {rows};
          try (ReadOptions options = new ReadOptions()) {
            RangeScan.run(open, options, from, to, descending, (key, value) -> --left[0] > 0);
          }
        });
  }

  @Override
  public void scan(byte[] from, byte[] to, boolean descending, Rows.Visitor visitor) {
    try (ReadOptions options = new ReadOptions()) {
      RangeScan.run(db(), options, from, to, descending, visitor);
    } catch (RocksDBException e) {
      throw Failures.of(e);
    }
  }

  @Override
  public void write(Consumer<Batch> changes) {
    try (WriteBatch batch = new WriteBatch()) {
      changes.accept(new RocksBatch(batch));
      db().write(tuning().write, batch);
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
    return new RocksLoad(directory, loads++, tuning().options, this::db);
  }

  @Override
  public void close() {
    closeDatabase();
    if (tuning != null) {
      tuning.close();
      tuning = null;
    }
  }

  private void closeDatabase() {
    if (db != null) {
      readAhead.stop();
      readAhead = new ReadAhead();
      synchronized (closing) {
        db.close();
      }
      db = null;
    }
  }

  private RocksDB db() {
    return Objects.requireNonNull(db, "the store is not open");
  }

  private Tuning tuning() {
    return Objects.requireNonNull(tuning, "the store is not open");
  }
}
