package dev.understudy.state.disk;

import static dev.understudy.env.Completion.orFail;

import dev.understudy.api.Rows;
import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.DiskStore;
import dev.understudy.state.snapshot.Frames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The disk store's deterministic twin: a sorted map, with a journal of flushes on the emulated
 * disk. Like the real one it loses the batches since the last flush in a crash, and feels a slow,
 * full or damaged disk. {@link StoreFaults} adds stalls, and damage that only a read or a
 * compaction finds. It holds everything on the heap, so it is not for real processes.
 */
public final class EmulatedStore implements DiskStore {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int PUT = 0;
  private static final int DELETE = 1;
  private static final int DELETE_RANGE = 2;

  private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final StoreFaults faults;
  private final String journalName;
  private List<Change> unflushed = new ArrayList<>();
  private @Nullable Environment env;

  /** Where the next flush goes, or 0 if the journal's end is in doubt and it must be rewritten. */
  private long journalEnd;

  private long rewrittenBytes;
  private int askedIfCold;
  private int startsOver;
  private volatile boolean flushFailed;

  private record Change(int kind, byte[] key, byte[] other) {}

  /** A store that never stalls, and whose only damage is that of its journal. */
  public EmulatedStore() {
    this(new StoreFaults(nanos -> {}), 0);
  }

  /** The number tells it from the other stores on its disk. */
  public EmulatedStore(StoreFaults faults, int number) {
    journalName = number == 0 ? "store-journal" : "store-journal-" + number;
    this.faults = faults;
  }

  @Override
  public void open(Environment env, Runnable ready) {
    this.env = env;
    Long length = env.disk().filesAtStart().get(journalName);
    if (length == null) {
      faults.mendBlocks();
      env.atEndOfTurn(ready);
      return;
    }
    DiskFile file = env.disk().open(journalName, Lane.BULK);
    // What a killed process left unsynced must not count as durable until it is.
    Completion synced =
        failure -> {
          if (failure != null) {
            rows.clear();
          }
          ready.run();
        };
    file.read(
        0,
        Math.toIntExact(length),
        this::replay,
        failure -> env.log(Environment.Level.ALARM, "The store is unreadable: " + failure));
    file.sync(
        failure -> {
          if (failure == null) {
            env.disk().syncDirectory(Lane.BULK, synced);
          } else {
            synced.onComplete(failure);
          }
        });
    file.close();
  }

  private void replay(byte[] journal) {
    List<Change> flush = new ArrayList<>();
    try {
      Frames.read(
          journal,
          0,
          (bytes, offset, length) -> {
            Decoder in = new Decoder(bytes, offset, length);
            while (in.remaining() > 1) {
              flush.add(new Change(in.getByte(), in.getBytes(), in.getBytes()));
            }
            if (in.getBoolean()) {
              flush.forEach(this::apply);
              flush.clear();
            }
          });
    } catch (MalformedException tornOrDamaged) {
      // The whole flushes before it are a prefix. If that is too short, the log's base says so.
      Objects.requireNonNull(env).reached("store journal is torn or damaged");
    }
  }

  @Override
  public void flush(Completion done) {
    Environment env = Objects.requireNonNull(this.env);
    if (faults.hasCompactionFailed()) {
      env.atEndOfTurn(() -> done.onComplete(new IOException("a compaction has failed")));
      return;
    }
    faults.onFlush();
    long at = journalEnd > 4 * rewrittenBytes + BLOCK_BYTES ? 0 : journalEnd;
    env.offload(
        () -> encodeFlush(at),
        out -> {
          Completion ended =
              failure -> {
                journalEnd = failure == null ? at + out.length() : 0;
                rewrittenBytes = at == 0 ? out.length() : rewrittenBytes;
                flushFailed = failure != null;
                done.onComplete(failure);
              };
          if (at == 0) {
            rewrite(env.disk(), out, ended);
          } else {
            writeFile(env.disk(), journalName, at, out, ended);
          }
        });
  }

  private void rewrite(Disk disk, Encoder out, Completion done) {
    String fresh = journalName + "-new";
    Runnable sync = () -> disk.syncDirectory(Lane.BULK, done);
    Runnable rename = () -> disk.rename(fresh, journalName, Lane.BULK, orFail(sync, done));
    disk.delete(fresh, Lane.BULK, absent -> writeFile(disk, fresh, 0, out, orFail(rename, done)));
  }

  private static void writeFile(Disk disk, String name, long at, Encoder out, Completion done) {
    DiskFile file = disk.open(name, Lane.BULK);
    file.writeAndSync(at, out.array(), out.length(), done);
    file.close();
  }

  /** Blocks of changes, each ending in whether it is the last of the flush. */
  private Encoder encodeFlush(long at) {
    Iterator<Change> changes =
        at == 0
            ? rows.entrySet().stream()
                .map(row -> new Change(PUT, row.getKey(), row.getValue()))
                .iterator()
            : unflushed.iterator();
    unflushed = new ArrayList<>();
    Encoder out = new Encoder(256);
    do {
      Frames.append(
          out,
          at,
          block -> {
            int full = block.length() + BLOCK_BYTES;
            while (changes.hasNext() && block.length() < full) {
              Change change = changes.next();
              block.putByte(change.kind).putBytes(change.key).putBytes(change.other);
            }
            block.putBoolean(!changes.hasNext());
          });
    } while (changes.hasNext());
    return out;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    onAccess();
    requireReadable(key, faults.unreadable);
    byte[] value = rows.get(key);
    return value == null ? null : value.clone();
  }

  @Override
  public void scan(byte[] from, byte[] to, boolean descending, Rows.Visitor visitor) {
    onAccess();
    NavigableMap<byte[], byte[]> range = rows.subMap(from, true, to, false);
    visit(
        (descending ? range.descendingMap() : range).entrySet().iterator(),
        faults.unreadable,
        visitor);
  }

  private void onAccess() {
    faults.onAccess(rows.navigableKeySet(), Objects.requireNonNull(env).random());
  }

  private void requireReadable(byte[] key, Set<byte[]> unreadable) {
    if (unreadable.contains(key)) {
      Objects.requireNonNull(env).reached("a read of the store finds damage");
      throw faults.failedRead();
    }
  }

  private boolean visit(
      Iterator<Map.Entry<byte[], byte[]>> rows, Set<byte[]> unreadable, Rows.Visitor visitor) {
    while (rows.hasNext()) {
      Map.Entry<byte[], byte[]> row = rows.next();
      requireReadable(row.getKey(), unreadable);
      if (!visitor.visit(row.getKey().clone(), row.getValue().clone())) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean isCold() {
    // By turns, so that every run takes both paths.
    return faults.isSlow() || askedIfCold++ % 4 > 0;
  }

  @Override
  public void write(Consumer<Batch> changes) {
    onAccess();
    if (faults.hasCompactionFailed()) {
      Objects.requireNonNull(env).reached("a compaction of the store finds damage");
      throw faults.failedCompaction();
    }
    if (flushFailed) {
      throw new Failure(false, new IOException("the last flush failed"));
    }
    List<Change> batch = new ArrayList<>();
    changes.accept(
        new Batch() {
          @Override
          public void put(byte[] key, int keyLength, byte[] values, int start, int length) {
            batch.add(
                new Change(
                    PUT,
                    Arrays.copyOf(key, keyLength),
                    Arrays.copyOfRange(values, start, start + length)));
          }

          @Override
          public void delete(byte[] key, int keyLength) {
            batch.add(new Change(DELETE, Arrays.copyOf(key, keyLength), new byte[0]));
          }

          @Override
          public void deleteRange(byte[] from, byte[] to) {
            batch.add(new Change(DELETE_RANGE, from.clone(), to.clone()));
          }
        });
    batch.forEach(this::apply);
    unflushed.addAll(batch);
    for (Change change : batch) {
      if (change.kind == DELETE_RANGE) {
        faults.unreadable.subSet(change.key, change.other).clear();
      } else {
        faults.unreadable.remove(change.key);
      }
    }
  }

  private void apply(Change change) {
    switch (change.kind) {
      case PUT -> rows.put(change.key, change.other);
      case DELETE -> rows.remove(change.key);
      case DELETE_RANGE -> rows.subMap(change.key, change.other).clear();
      default -> throw new MalformedException("no change is of kind " + change.kind);
    }
  }

  @Override
  public View view(byte[] from, byte[] to) {
    TreeMap<byte[], byte[]> frozen = new TreeMap<>(rows.subMap(from, to));
    Iterator<Map.Entry<byte[], byte[]>> rest = frozen.entrySet().iterator();
    Set<byte[]> unreadable = new TreeSet<>(faults.unreadable);
    return new View() {
      @Override
      public long estimatedBytes() {
        return frozen.entrySet().stream()
            .mapToLong(row -> row.getKey().length + (long) row.getValue().length)
            .sum();
      }

      @Override
      public boolean resume(Rows.Visitor visitor) {
        onAccess();
        return visit(rest, unreadable, visitor);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Load load() {
    List<Change> loaded = new ArrayList<>();
    int startsBefore = startsOver;
    return new Load() {
      @Override
      public void put(byte[] key, byte[] value) {
        loaded.add(new Change(PUT, key, value));
      }

      @Override
      public void seal() {}

      @Override
      public void commit() {
        if (startsOver != startsBefore) {
          throw new Failure(false, new IOException("the store was opened again"));
        }
        write(batch -> loaded.forEach(row -> batch.put(row.key, row.other)));
      }

      @Override
      public void discard() {}
    };
  }

  @Override
  public void startOver(List<Range> kept) {
    startsOver++;
    faults.mendBlocks();
    List<Change> copied = new ArrayList<>();
    for (Range range : kept) {
      rows.subMap(range.from(), range.to())
          .forEach((key, value) -> copied.add(new Change(PUT, key, value)));
    }
    if (!rows.isEmpty()) {
      unflushed.add(new Change(DELETE_RANGE, rows.firstKey(), DiskStore.after(rows.lastKey())));
      rows.clear();
    }
    copied.forEach(this::apply);
    unflushed.addAll(copied);
  }

  @Override
  public void close() {}
}
