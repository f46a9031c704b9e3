package dev.understudy.emulator;

/** Bandwidth that is handed out first come, first served. */
final class Bandwidth {
  long mbit;
  private double nanosPerByte;
  private long freeAt;

  Bandwidth(long mbit) {
    setMbit(mbit);
  }

  void setMbit(long mbit) {
    this.mbit = mbit;
    nanosPerByte = 8000.0 / mbit;
  }

  /** How long bytes offered now would wait for their turn. */
  long waitNanos(long now) {
    return Math.max(0, freeAt - now);
  }

  /** Queues bytes, and says how long it is until the last has passed. */
  long carry(long now, long bytes) {
    freeAt = Math.max(now, freeAt) + (long) (bytes * nanosPerByte);
    return freeAt - now;
  }
}
