package dev.understudy.state.saved;

import dev.understudy.protocol.wire.Checksums;
import java.util.zip.CRC32;

/**
 * The fingerprints of states that one worker's code has written, and so is known to keep whole. One
 * that is forgotten is only checked again. A call that runs aside may race with the worker, which
 * can lose one but never makes one up.
 */
public final class CheckedStates {
  private static final int MOST_SLOTS = 1 << 19;

  private volatile long[] slots = new long[16];
  private int added;

  /** Returns whether it was here. A write is about to replace it, so its slot is made free. */
  boolean take(String service, byte[] row) {
    long[] all = slots;
    long print = fingerprintOf(service, row);
    boolean isKnown = all[slotOf(print, all)] == print;
    if (isKnown) {
      all[slotOf(print, all)] = 0;
      added--;
    }
    return isKnown;
  }

  void add(String service, byte[] row) {
    long[] all = slots;
    if (all.length < MOST_SLOTS && ++added > all.length / 2) {
      long[] more = new long[2 * all.length];
      for (long print : all) {
        if (print != 0) {
          more[slotOf(print, more)] = print;
        }
      }
      slots = more;
      all = more;
    }
    long print = fingerprintOf(service, row);
    all[slotOf(print, all)] = print;
  }

  private static int slotOf(long print, long[] all) {
    return (int) print & (all.length - 1);
  }

  /** Two checksums with different polynomials, which the processor makes faster than any hash. */
  private static long fingerprintOf(String service, byte[] row) {
    CRC32 second = new CRC32();
    second.update(row);
    return Long.MIN_VALUE
        | second.getValue() << Integer.SIZE
        | Integer.toUnsignedLong(Checksums.of(row, 0, row.length) ^ service.hashCode());
  }
}
