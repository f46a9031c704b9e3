package dev.understudy.runtime.faults;

import dev.understudy.env.BlockingReads;
import dev.understudy.runtime.disk.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A disk that can be slow, hung or full, and can lose what was not synced. */
final class FaultyStorage implements Storage {
  private static final long STALL_CHECK_NANOS = 5_000_000;

  private final Unsynced unsynced;
  private volatile Conditions conditions;
  private volatile boolean off;
  private @Nullable Storage inner;

  private interface Change {
    void run() throws IOException;
  }

  FaultyStorage(Path directory, Conditions first) {
    unsynced = new Unsynced(directory);
    conditions = first;
  }

  Storage over(Storage locked) {
    inner = locked;
    unsynced.start();
    return this;
  }

  void apply(Conditions next) {
    conditions = next;
  }

  synchronized void losePower(RandomGenerator random) throws IOException {
    off = true;
    unsynced.lose(random);
  }

  @Override
  public long freeBytes() {
    return inner().freeBytes();
  }

  @Override
  public long usedBytes() throws IOException {
    return inner().usedBytes();
  }

  private Storage inner() {
    return Objects.requireNonNull(inner);
  }

  private void awaitDisk() {
    while (conditions.diskStalled() || off) {
      LockSupport.parkNanos(STALL_CHECK_NANOS);
    }
  }

  /** A change and its note in {@link Unsynced} happen wholly before a power loss, or never. */
  private void change(Change change) throws IOException {
    awaitDisk();
    synchronized (this) {
      if (!off) {
        change.run();
      }
    }
    awaitDisk();
  }

  private void slowly(Change sync, Change note) throws IOException {
    awaitDisk();
    try {
      TimeUnit.NANOSECONDS.sleep(conditions.syncNanos());
    } catch (InterruptedException interrupted) {
      throw new IOException(interrupted);
    }
    sync.run();
    change(note);
  }

  @Override
  public TreeMap<String, Long> filesAtStart() {
    return inner().filesAtStart();
  }

  @Override
  public Handle open(String name) throws IOException {
    return open(name, () -> inner().open(name));
  }

  /** A drill must write the log as production does. */
  @Override
  public Handle openSequential(String name) throws IOException {
    return open(
        name, () -> new ReadableSequential(inner().openSequential(name), inner().open(name)));
  }

  private Handle open(String name, Opener opener) throws IOException {
    List<Handle> opened = new ArrayList<>();
    change(
        () -> {
          Unsynced.Writes writes = unsynced.beforeOpen(name);
          opened.add(new FaultyHandle(opener.open(), writes));
        });
    return opened.get(0);
  }

  /** A hung disk still answers from the page cache. */
  @Override
  public BlockingReads blockingReads() {
    return inner().blockingReads();
  }

  @Override
  public void rename(String from, String to) throws IOException {
    change(() -> unsynced.rename(from, to, inner()));
  }

  @Override
  public void delete(String name) throws IOException {
    change(() -> unsynced.delete(name, inner()));
  }

  @Override
  public void syncDirectory() throws IOException {
    long covered;
    synchronized (this) {
      covered = unsynced.directoryChanges();
    }
    slowly(inner()::syncDirectory, () -> unsynced.onDirectorySynced(covered));
  }

  @Override
  public void close() throws IOException {
    inner().close();
  }

  private final class FaultyHandle implements Handle {
    private final Handle file;
    private final Unsynced.Writes writes;

    FaultyHandle(Handle file, Unsynced.Writes writes) {
      this.file = file;
      this.writes = writes;
    }

    @Override
    public void write(long position, byte[] bytes, int length) throws IOException {
      change(
          () -> {
            byte[] old = file.read(position, length);
            if (conditions.diskFull() && old.length < length) {
              throw new IOException("No space left on device");
            }
            writes.note(position, old, length);
            file.write(position, bytes, length);
          });
    }

    @Override
    public void sync() throws IOException {
      slowly(file::sync, writes::onSynced);
    }

    @Override
    public byte[] read(long position, int length) throws IOException {
      awaitDisk();
      return file.read(position, length);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
