package dev.understudy.env;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link Disk}'s files from offloaded work, on any number of workers at once. Such a file
 * must no longer change, and may be deleted only when nobody will read it again.
 */
public interface BlockingReads {
  /**
   * Returns how many bytes it read: fewer only at the end of the file, and none if that is gone.
   */
  int read(String name, long position, byte[] into, int offset, int length) throws IOException;

  /**
   * Whether the device is so slow, or this thread has waited so much for it, that another should
   * read.
   */
  default boolean areSlow() {
    return false;
  }

  /**
   * Reads of the same files that always go to the device and leave the system's cache alone, or
   * null if there are none.
   */
  default @Nullable BlockingReads direct() {
    return null;
  }
}
