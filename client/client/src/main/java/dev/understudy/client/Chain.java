package dev.understudy.client;

import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.Place;

/**
 * Calls on one key that take effect in the order made, although they are open together. None takes
 * effect unless all before it have. The exception is a write whose given id has expired: it closes
 * the key, in every chain, to the given ids made until then. Each call is logged, even a read.
 */
public final class Chain {
  private final long id;
  private long keyHash;
  private long last;
  private long lastAnswered;
  private long firstFailed = Long.MAX_VALUE;

  Chain(long id) {
    this.id = id;
  }

  /** A chain for just one call, which a node need not remember. */
  public static Chain ofOne() {
    return new Chain(Place.ALONE);
  }

  /** The place of one more call. */
  Member add(String key, boolean reads) {
    keyHash = last == 0 ? Partitioning.hashOf(key) : keyHash;
    return new Member(++last, reads);
  }

  final class Member {
    private final long position;
    final boolean reads;
    private boolean settled;

    private Member(long position, boolean reads) {
      this.position = position;
      this.reads = reads;
    }

    Place place() {
      return new Place(id, keyHash, position, lastAnswered >= position - 1, reads);
    }

    void onDone(Outcome outcome) {
      if (outcome == Outcome.OK) {
        onSettled();
      } else if (!settled) {
        firstFailed = Math.min(firstFailed, position);
      }
    }

    /** It has taken effect or never will, so the next may go. */
    void onSettled() {
      settled = true;
      lastAnswered = Math.max(lastAnswered, position);
    }

    boolean isBehindFailure() {
      return position > firstFailed;
    }
  }
}
