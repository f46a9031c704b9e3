package dev.understudy.rocks;

import dev.understudy.state.DiskStore;
import java.util.List;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/** Estimates of what ranges of keys take, deleted rows included. */
final class Sizes {
  private Sizes() {}

  static long[] inFiles(RocksDB db, List<DiskStore.Range> ranges) {
    return of(db, ranges, SizeApproximationFlag.INCLUDE_FILES);
  }

  static long[] withMemtables(RocksDB db, List<DiskStore.Range> ranges) {
    return of(
        db, ranges, SizeApproximationFlag.INCLUDE_FILES, SizeApproximationFlag.INCLUDE_MEMTABLES);
  }

  private static long[] of(
      RocksDB db, List<DiskStore.Range> ranges, SizeApproximationFlag... where) {
    long[] bytes = new long[ranges.size()];
    for (int i = 0; i < bytes.length; i++) {
      try (Slice lower = new Slice(ranges.get(i).from());
          Slice upper = new Slice(ranges.get(i).to())) {
        bytes[i] = db.getApproximateSizes(List.of(new Range(lower, upper)), where)[0];
      }
    }
    return bytes;
  }
}
