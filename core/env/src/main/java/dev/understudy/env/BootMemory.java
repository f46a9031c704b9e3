package dev.understudy.env;

/**
 * A few bytes that belong to a loop's directory and outlive the process, but not the machine's
 * boot. They are not on the disk, so restoring an image of the disk does not take them back.
 *
 * <p>They may be lost at any time. What a process finds is never torn, and is the last store of the
 * process that made it. But another process may have used the directory since, on another machine
 * or without such memory, so the bytes must say whose they are.
 */
public interface BootMemory {
  int MAX_BYTES = 256;

  /** What an earlier process left, or no bytes. */
  byte[] atStart();

  /**
   * Replaces the bytes at once. It costs no system call, and a kill during it keeps the old ones.
   */
  void store(byte[] bytes, int length);
}
