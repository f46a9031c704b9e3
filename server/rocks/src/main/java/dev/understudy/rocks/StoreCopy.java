package dev.understudy.rocks;

import dev.understudy.state.DiskStore;
import java.io.IOException;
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
    } catch (RocksDBException | DiskStore.Failure failure) {
      IOException reason =
          new IOException(
              "the damaged disk store cannot be copied ("
                  + failure.getMessage()
                  + "). It was left as it is. Make room for a second one, or empty the node's directory if its partitions are whole elsewhere",
              failure);
      try {
        RocksDB.destroyDB(directory.toString(), tuning.options);
      } catch (RocksDBException undeleted) {
        reason.addSuppressed(undeleted);
      }
      throw new DiskStore.Failure(false, reason);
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
