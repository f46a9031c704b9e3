package dev.understudy.rocks;

import dev.understudy.state.DiskStore;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Copies the readable ranges of a damaged store into a new one. */
final class StoreCopy {
  private StoreCopy() {}

  /** The new store is durable and closed when this returns. A failure leaves the old as it is. */
  static void make(RocksDB damaged, List<DiskStore.Range> kept, Path directory, Tuning tuning) {
    try {
      // An earlier try may have been cut short.
      RocksDB.destroyDB(directory.toString(), tuning.options);
      try (RocksDB fresh = RocksDB.open(tuning.options, directory.toString());
          FlushOptions toTheEnd = new FlushOptions().setWaitForFlush(true)) {
        for (DiskStore.Range range : kept) {
          try (ReadOptions reading = new ReadOptions()) {
            RangeScan.run(
                damaged,
                reading,
                range.from(),
                range.to(),
                false,
                (key, value) -> put(fresh, tuning, key, value));
          }
        }
        fresh.flush(toTheEnd);
      }
    } catch (RocksDBException failure) {
      throw new DiskStore.Failure(false, failure);
    }
  }

  private static boolean put(RocksDB fresh, Tuning tuning, byte[] key, byte[] value) {
    try {
      fresh.put(tuning.write, key, value);
      return true;
    } catch (RocksDBException failure) {
      throw new DiskStore.Failure(false, failure);
    }
  }
}
