package dev.understudy.workload.history;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * The arrays in which one thread's {@link RequestLog}s lie. They share them, so that the place to
 * write is in the processor's cache, and the arrays are soon too large for the collector to copy.
 */
public final class Chunks {
  private static final int FIRST_BYTES = 256;

  /** With its header, a full chunk fills one of G1's regions of 4 MB. */
  private static final int FULL_BYTES = (4 << 20) - 64;

  private final List<Encoder> all = new ArrayList<>();
  private Encoder last = new Encoder(0);

  /** Where to write so many bytes, at {@link #endAddress}. */
  Encoder withRoomFor(int bytes) {
    if (last.array().length - last.length() < bytes) {
      int grown = Math.min(FULL_BYTES, Math.max(FIRST_BYTES, 2 * last.array().length));
      last = new Encoder(Math.max(grown, bytes));
      all.add(last);
    }
    return last;
  }

  long endAddress() {
    return (all.size() - 1L) * FULL_BYTES + last.length();
  }

  /** A chunk that is larger than a full one holds one record, at its start. */
  Decoder at(long address) {
    byte[] array = all.get((int) (address / FULL_BYTES)).array();
    int offset = (int) (address % FULL_BYTES);
    return new Decoder(array, offset, array.length - offset);
  }
}
