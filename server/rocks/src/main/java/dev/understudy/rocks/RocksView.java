package dev.understudy.rocks;

import dev.understudy.api.Rows;
import dev.understudy.state.DiskStore;
import java.io.IOException;
import java.util.List;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

/** A range of a RocksDB snapshot. It holds no iterator between calls, as that would pin files. */
final class RocksView implements DiskStore.View {
  private final RocksDB db;
  private final Object closing;
  private final Snapshot snapshot;
  private final byte[] end;
  private byte[] next;

  RocksView(RocksDB db, Object closing, byte[] from, byte[] to) {
    this.db = db;
    this.closing = closing;
    snapshot = db.getSnapshot();
    next = from.clone();
    end = to.clone();
  }

  @Override
  public long estimatedBytes() {
    return Sizes.withMemtables(db, List.of(new DiskStore.Range(next, end)))[0];
  }

  @Override
  public boolean resume(Rows.Visitor visitor) {
    synchronized (closing) {
      if (!db.isOwningHandle()) {
        throw new DiskStore.Failure(false, new IOException("the store was replaced"));
      }
      return scan(visitor);
    }
  }

  private boolean scan(Rows.Visitor visitor) {
    try (ReadOptions options = new ReadOptions().setSnapshot(snapshot).setFillCache(false)) {
      return RangeScan.run(
          db,
          options,
          next,
          end,
          false,
          (key, value) -> {
            next = DiskStore.after(key);
            return visitor.visit(key, value);
          });
    } catch (RocksDBException e) {
      throw Failures.of(e);
    }
  }

  @Override
  public void close() {
    // A database that was closed or replaced has let go of its snapshots.
    synchronized (closing) {
      if (db.isOwningHandle()) {
        db.releaseSnapshot(snapshot);
      }
    }
  }
}
