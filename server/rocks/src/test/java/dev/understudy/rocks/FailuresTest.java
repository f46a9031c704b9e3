package dev.understudy.rocks;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class FailuresTest {
  private static boolean isDamage(String corruption) {
    Status status = new Status(Status.Code.Corruption, Status.SubCode.None, corruption);
    return Failures.of(new RocksDBException(status)).isDamage();
  }

  @Test
  void corruptionThatOnlyQuotesAFailedAccessIsNoDamage() {
    assertFalse(isDamage("Can't access /000009.sst: IO error: while stat: Input/output error"));
    assertTrue(isDamage("IO error: No such file or directory: While open: /000009.sst"));
    assertTrue(isDamage("block checksum mismatch"));
  }
}
