package dev.understudy.rocks;

import dev.understudy.api.Rows;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** One pass over a range of keys. */
final class RangeScan {
  private RangeScan() {}

  /** Visits the keys with {@code from <= key < end}, and returns whether the visitor stopped it. */
  static boolean run(
      RocksDB db,
      ReadOptions options,
      byte[] from,
      byte[] end,
      boolean descending,
      Rows.Visitor visitor)
      throws RocksDBException {
    // The bounds keep the iterator from wading through a neighbour's deleted rows.
    try (Slice lower = new Slice(from);
        Slice upper = new Slice(end);
        RocksIterator rows =
            db.newIterator(options.setIterateLowerBound(lower).setIterateUpperBound(upper))) {
      if (descending) {
        rows.seekToLast();
      } else {
        rows.seek(from);
      }
      while (rows.isValid()) {
        if (!visitor.visit(rows.key(), rows.value())) {
          return true;
        }
        if (descending) {
          rows.prev();
        } else {
          rows.next();
        }
      }
      rows.status();
      return false;
    }
  }
}
