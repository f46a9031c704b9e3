package dev.understudy.runtime;

/**
 * Bounds what one turn reads from clients, however many there are, so that a flood of them leaves
 * turns short and peers' heartbeats and timers on time. Also bounds the memory of their unfinished
 * frames, and lends the array in which frames are delivered.
 */
final class ReadBudget {
  static final int PEER_READ_BYTES = 256 << 10;
  private static final int CLIENT_BYTES_PER_TURN = 256 << 10;
  private static final int LEAST_SHARE_BYTES = 512;
  private static final long MAX_HELD_BYTES = 64L << 20;
  private static final int MAX_SCRATCH_BYTES = 2 << 20;

  private final Loop loop;
  private final Runnable endTurn = this::endTurn;
  private byte[] scratch = new byte[0];
  private int readers;
  private int earlierReaders = 1;
  private int spentBytes;
  private long heldBytes;

  ReadBudget(Loop loop) {
    this.loop = loop;
  }

  /** How much the next client may read: an even share, judged by the last turn's crowd. */
  int clientShareBytes() {
    int left = CLIENT_BYTES_PER_TURN - spentBytes;
    return Math.max(LEAST_SHARE_BYTES, Math.min(left, CLIENT_BYTES_PER_TURN / earlierReaders));
  }

  /** Only a client that used its whole share counts as one of the crowd. */
  void onClientRead(int bytes, boolean wantsMore) {
    if (spentBytes == 0) {
      loop.atEndOfTurn(endTurn);
    }
    spentBytes += bytes;
    readers += wantsMore ? 1 : 0;
  }

  private void endTurn() {
    earlierReaders = Math.max(1, readers);
    readers = 0;
    spentBytes = 0;
  }

  /** Notes a change in the memory held for clients, and says whether it is within the bound. */
  boolean hold(int moreBytes) {
    heldBytes += moreBytes;
    return moreBytes <= 0 || heldBytes <= MAX_HELD_BYTES;
  }

  byte[] scratch(int length) {
    if (length > MAX_SCRATCH_BYTES) {
      return new byte[length];
    }
    if (scratch.length < length) {
      scratch = new byte[Math.min(MAX_SCRATCH_BYTES, 2 * length)];
    }
    return scratch;
  }
}
