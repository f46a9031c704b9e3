package dev.understudy.runtime;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/** Tells Netty how much one connection may read in a turn. */
final class ReadSizes extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int PEER_READS_PER_TURN = 8;
  private static final int LEAST_GUESS_BYTES = 2048;

  private final ReadBudget budget;
  private final NettyConnection connection;
  private boolean rationed;

  /** Follows the traffic, so that a quiet connection gets a small buffer from the pool's cache. */
  private int guessBytes = LEAST_GUESS_BYTES;

  ReadSizes(ReadBudget budget, NettyConnection connection) {
    super(PEER_READS_PER_TURN);
    this.connection = connection;
    this.budget = budget;
  }

  void ration() {
    rationed = true;
  }

  boolean isRationed() {
    return rationed;
  }

  /** How much the next read should ask for. */
  int nextBytes() {
    return rationed ? Math.min(guessBytes, budget.clientShareBytes()) : guessBytes;
  }

  /** Whether its reads have lately been this small, whatever its share of a turn. */
  boolean staysWithin(int bytes) {
    return guessBytes <= bytes;
  }

  void onRead(int bytes, boolean full) {
    int wanted =
        full ? 4 * Math.max(bytes, guessBytes) : Math.max(2 * bytes, guessBytes - guessBytes / 16);
    guessBytes = Math.max(LEAST_GUESS_BYTES, Math.min(wanted, ReadBudget.PEER_READ_BYTES));
    if (rationed) {
      budget.onClientRead(connection, bytes, full);
    }
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return nextBytes();
      }

      @Override
      public void lastBytesRead(int bytes) {
        super.lastBytesRead(bytes);
        if (bytes > 0) {
          onRead(bytes, bytes == attemptedBytesRead());
        }
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier maybeMore) {
        return !rationed && super.continueReading(maybeMore);
      }
    };
  }
}
