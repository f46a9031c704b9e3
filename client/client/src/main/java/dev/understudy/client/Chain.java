package dev.understudy.client;

import dev.understudy.protocol.Condition;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.Place;
import org.jspecify.annotations.Nullable;

/**
 * Calls on one key that take effect in the order made, although they are open together. None takes
 * effect until all before it are settled. Each call is logged, even a read.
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
  Member add(String key, boolean reads, @Nullable Condition condition) {
    keyHash = last == 0 ? Partitioning.hashOf(key) : keyHash;
    return new Member(++last, reads, condition);
  }

  final class Member {
    private final long position;
    final boolean reads;
    private final @Nullable Condition condition;
    private boolean settled;

    private Member(long position, boolean reads, @Nullable Condition condition) {
      this.condition = condition;
      this.position = position;
      this.reads = reads;
    }

    Place place() {
      return new Place(id, keyHash, position, isNext(), reads, condition);
    }

    /** Whether all before it are settled. */
    boolean isNext() {
      return lastAnswered >= position - 1;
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
