package dev.understudy.rocks;

import dev.understudy.state.DiskStore;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Changes gathered in a RocksDB write batch. */
record RocksBatch(WriteBatch batch) implements DiskStore.Batch {
  @Override
  public void put(byte[] key, byte[] value) {
    try {
      batch.put(key, value);
    } catch (RocksDBException e) {
      throw Failures.of(e);
    }
  }

  @Override
  public void delete(byte[] key) {
    try {
      batch.delete(key);
    } catch (RocksDBException e) {
      throw Failures.of(e);
    }
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    try {
      batch.deleteRange(from, to);
    } catch (RocksDBException e) {
      throw Failures.of(e);
    }
  }
}
