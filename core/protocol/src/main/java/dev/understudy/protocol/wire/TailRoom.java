package dev.understudy.protocol.wire;

import java.util.function.LongSupplier;

/**
 * Bounds the {@link Encoder#putTail tails} that are arriving on all of a loop's channels. Each is
 * judged by what the others hold, so the one that is furthest on gets through, however long it is.
 */
final class TailRoom {
  LongSupplier mostBytes = () -> Long.MAX_VALUE;
  private long heldBytes;

  boolean take(int moreBytes, int ownBytes) {
    boolean fits = heldBytes - ownBytes <= mostBytes.getAsLong();
    heldBytes += fits ? moreBytes : 0;
    return fits;
  }

  void giveBack(int bytes) {
    heldBytes -= bytes;
  }
}
