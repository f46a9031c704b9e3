package dev.understudy.rocks;

import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.DiskStore;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.WriteBatch;

/**
 * Changes gathered in the form that RocksDB gives a batch in its own log, so that they cross into
 * its library once and not row by row.
 */
final class RocksBatch implements DiskStore.Batch {
  private static final int DELETE = 0;
  private static final int PUT = 1;
  private static final int DELETE_RANGE = 15;

  /** The count of changes follows a sequence number, which RocksDB fills in. */
  private static final int COUNT_AT = Long.BYTES;

  private static final int KEPT_BYTES = 1 << 20;

  private Encoder out = new Encoder(0);
  private int count;

  /** Those of the last batch. */
  final List<DiskStore.Range> deletedRanges = new ArrayList<>();

  /** Forgets the last batch's changes. */
  void begin() {
    out.clear();
    out.putLong(0).putInt(0);
    count = 0;
    deletedRanges.clear();
  }

  @Override
  public void put(byte[] key, int keyLength, byte[] values, int start, int length) {
    add(PUT, key, keyLength).putVar(length).putRaw(values, start, length);
  }

  @Override
  public void delete(byte[] key, int keyLength) {
    add(DELETE, key, keyLength);
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    add(DELETE_RANGE, from, from.length).putBytes(to);
    deletedRanges.add(new DiskStore.Range(from.clone(), to.clone()));
  }

  private Encoder add(int kind, byte[] key, int keyLength) {
    count++;
    return out.putByte(kind).putVar(keyLength).putRaw(key, 0, keyLength);
  }

  /** The caller must close it. */
  WriteBatch finish() {
    out.setInt(COUNT_AT, count);
    WriteBatch batch = new WriteBatch(out.toBytes());
    if (out.length() > KEPT_BYTES) {
      out = new Encoder(0);
    }
    return batch;
  }
}
