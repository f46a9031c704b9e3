package dev.understudy.runtime.net;

import dev.understudy.env.Pacing;
import dev.understudy.runtime.PacingTicks;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.IntConsumer;

/** Tells Netty how much one connection may read in a turn. */
final class ReadSizes extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int PEER_READS_PER_TURN = 8;
  private static final int LEAST_GUESS_BYTES = 2048;

  private final ReadBudget budget;
  private final NettyConnection connection;
  private final PacingTicks ticks;
  private final Pacing.Peer peer = new Pacing.Peer();
  private boolean rationed;
  private IntConsumer overdueListener = millis -> {};

  /** Whether its next read is the one that it has queued for. */
  private boolean called;

  /** Since when every read has left more in the socket, or 0. */
  private long behindSinceNanos;

  /** Follows the traffic, so that a quiet connection gets a small buffer from the pool's cache. */
  private int guessBytes = LEAST_GUESS_BYTES;

  ReadSizes(ReadBudget budget, PacingTicks ticks, NettyConnection connection) {
    super(PEER_READS_PER_TURN);
    this.connection = connection;
    this.budget = budget;
    this.ticks = ticks;
  }

  void ration() {
    rationed = true;
  }

  boolean isRationed() {
    return rationed;
  }

  void onOverdue(IntConsumer listener) {
    overdueListener = listener;
  }

  void onCalled(boolean crowded) {
    called = true;
    if (crowded && behindSinceNanos != 0) {
      overdueListener.accept((int) ((System.nanoTime() - behindSinceNanos) / 1_000_000));
    }
  }

  /** How much the next read should ask for. */
  int nextBytes() {
    return rationed ? Math.min(guessBytes, budget.clientShareBytes(called)) : guessBytes;
  }

  /** Whether its reads have lately been this small, whatever its share of a turn. */
  boolean staysWithin(int bytes) {
    return guessBytes <= bytes;
  }

  void onRead(int bytes, boolean full) {
    int wanted =
        full ? 4 * Math.max(bytes, guessBytes) : Math.max(2 * bytes, guessBytes - guessBytes / 16);
    guessBytes = Math.max(LEAST_GUESS_BYTES, Math.min(wanted, ReadBudget.PEER_READ_BYTES));
    if (full) {
      ticks.onLeftUnread();
    }
    if (rationed) {
      onRationedRead(bytes, full);
    } else {
      ticks.onPeerRead(peer);
    }
  }

  private void onRationedRead(int bytes, boolean full) {
    if (!full) {
      behindSinceNanos = 0;
    } else if (behindSinceNanos == 0) {
      behindSinceNanos = System.nanoTime();
    }
    budget.onClientRead(connection, called, bytes, full);
    called = false;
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
