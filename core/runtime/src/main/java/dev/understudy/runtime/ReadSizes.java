package dev.understudy.runtime;

import dev.understudy.env.Pacing;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Tells Netty how much one connection may read in a turn. */
final class ReadSizes extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int PEER_READS_PER_TURN = 8;
  private static final int LEAST_GUESS_BYTES = 2048;

  /** Longer than a collection or a few busy turns, after which a crowd is soon worked off. */
  private static final long OVERDUE_NANOS = 25_000_000;

  private final ReadBudget budget;
  private final NettyConnection connection;
  private final Ticks ticks;
  private final Pacing.Peer peer = new Pacing.Peer();
  private boolean rationed;
  private @Nullable IntConsumer shedder;
  private boolean overdue;

  /** Since when every read has left more in the socket, or 0. */
  private long behindSinceNanos;

  /** Follows the traffic, so that a quiet connection gets a small buffer from the pool's cache. */
  private int guessBytes = LEAST_GUESS_BYTES;

  ReadSizes(ReadBudget budget, Ticks ticks, NettyConnection connection) {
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

  void shedWith(IntConsumer listener) {
    shedder = listener;
  }

  /** What a crowd keeps behind would go on waiting in the socket, where nothing can refuse it. */
  void onCalled(boolean crowded) {
    overdue = shedder != null && crowded && System.nanoTime() - behindSinceNanos > OVERDUE_NANOS;
  }

  /** How much the next read should ask for. */
  int nextBytes() {
    if (overdue) {
      return ReadBudget.PEER_READ_BYTES;
    }
    return rationed ? Math.min(guessBytes, budget.clientShareBytes()) : guessBytes;
  }

  /** Whether its reads have lately been this small, whatever its share of a turn. */
  boolean staysWithin(int bytes) {
    return guessBytes <= bytes && !overdue;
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
      ticks.onPeerRead(peer, bytes);
    }
  }

  private void onRationedRead(int bytes, boolean full) {
    if (!full) {
      behindSinceNanos = 0;
    } else if (behindSinceNanos == 0) {
      behindSinceNanos = System.nanoTime();
    }
    int charged = bytes;
    if (overdue && shedder != null) {
      overdue = false;
      shedder.accept(ReadBudget.CROWDED_SHARE_BYTES);
      charged = Math.min(bytes, ReadBudget.CROWDED_SHARE_BYTES);
    }
    budget.onClientRead(connection, charged, full);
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
