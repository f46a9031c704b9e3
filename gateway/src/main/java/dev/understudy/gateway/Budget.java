package dev.understudy.gateway;

/** The memory that all connections together may hold in commands. */
final class Budget {
  private long freeBytes;

  Budget(long bytes) {
    freeBytes = bytes;
  }

  boolean take(long bytes) {
    if (bytes > freeBytes) {
      return false;
    }
    freeBytes -= bytes;
    return true;
  }

  void giveBack(long bytes) {
    freeBytes += bytes;
  }
}
