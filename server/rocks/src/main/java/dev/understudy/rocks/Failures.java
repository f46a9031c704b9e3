package dev.understudy.rocks;

import dev.understudy.state.DiskStore;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Turns RocksDB's exceptions into the store's. */
final class Failures {
  private Failures() {}

  static DiskStore.Failure of(RocksDBException cause) {
    Status status = cause.getStatus();
    return new DiskStore.Failure(
        status != null && status.getCode() == Status.Code.Corruption && !isFailedAccess(status),
        cause);
  }

  /** RocksDB reports a table that it could not reach as corruption, and quotes the real error. */
  private static boolean isFailedAccess(Status status) {
    String state = String.valueOf(status.getState());
    return state.contains("IO error") && !state.contains("No such file or directory");
  }
}
