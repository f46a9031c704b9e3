package dev.understudy.rocks;

import dev.understudy.api.Rows;
import dev.understudy.state.DiskStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The batches that may not be in a file yet. After most errors in the background RocksDB must be
 * opened again, which loses its memtables, so these are then written once more.
 *
 * <p>Each batch also writes its number, so the flushed rows tell how far they reach. Numbers wrap.
 */
final class Unflushed implements AutoCloseable {
  /** The empty key is no row's. */
  static final byte[] STAMP = {};

  private final ArrayDeque<WriteBatch> batches = new ArrayDeque<>();

  /** Freeing a whole flush's batches at once would hold up calls, so each write frees two. */
  private final ArrayDeque<WriteBatch> toFree = new ArrayDeque<>();

  private final RocksBatch gathered = new RocksBatch();
  private long lastNumber;
  private long bytes;

  /** Takes the stamp that a newly opened database has, if any. */
  Unflushed(byte @Nullable [] stamp) {
    lastNumber = numberOf(stamp);
  }

  long lastNumber() {
    return lastNumber;
  }

  long bytes() {
    return bytes;
  }

  /** The ranges that the last batch has deleted. */
  List<DiskStore.Range> deletedRanges() {
    return gathered.deletedRanges;
  }

  void write(RocksDB db, WriteOptions options, Consumer<DiskStore.Batch> changes)
      throws RocksDBException {
    free(2);
    gathered.begin();
    changes.accept(gathered);
    gathered.put(STAMP, Rows.key(lastNumber + 1));
    WriteBatch batch = gathered.finish();
    try {
      db.write(options, batch);
    } catch (RocksDBException e) {
      batch.close();
      throw e;
    }
    batches.add(batch);
    bytes += batch.getDataSize();
    lastNumber++;
  }

  /** Forgets the batches through the one that wrote a stamp. */
  void onFlushed(byte @Nullable [] stamp) {
    while (!batches.isEmpty() && batches.size() > lastNumber - numberOf(stamp)) {
      bytes -= batches.element().getDataSize();
      toFree.add(batches.remove());
    }
  }

  private void free(int most) {
    for (int freed = 0; freed < most && !toFree.isEmpty(); freed++) {
      toFree.remove().close();
    }
  }

  boolean isFlushed(long number) {
    return lastNumber - number >= batches.size();
  }

  /** Brings a database that was just opened up to date. */
  void writeAgain(RocksDB db, WriteOptions options) throws RocksDBException {
    byte[] stamp = db.get(STAMP);
    if (Long.compareUnsigned(lastNumber - numberOf(stamp), batches.size()) > 0) {
      throw new DiskStore.Failure(true, new IOException("it has lost rows that it had flushed"));
    }
    onFlushed(stamp);
    for (WriteBatch batch : batches) {
      db.write(options, batch);
    }
  }

  private static long numberOf(byte @Nullable [] stamp) {
    return stamp == null ? 0 : Rows.number(stamp);
  }

  @Override
  public void close() {
    batches.forEach(WriteBatch::close);
    batches.clear();
    free(Integer.MAX_VALUE);
  }
}
