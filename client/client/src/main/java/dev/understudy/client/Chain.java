package dev.understudy.client;

import dev.understudy.protocol.Condition;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.Place;
import org.jspecify.annotations.Nullable;

/**
 * Calls on one key that take effect in the order made, although they are open together. None takes
 * effect until all before it are settled. Behind a write whose given id has expired, those with
 * given ids are {@linkplain Condition#isLate late}, unless they {@linkplain Callback#namesItsPlace
 * name their place}. Each call is logged, even a read.
 */
public final class Chain {
  private long id;
  private long keyHash;
  private long last;
  private long lastAnswered;
  private long firstFailed = Long.MAX_VALUE;
  private long firstExpired = Long.MAX_VALUE;

  Chain(long id) {
    this.id = id;
  }

  /** A chain for just one call, which a node need not remember. */
  public static Chain ofOne() {
    return new Chain(Place.ALONE);
  }

  /**
   * The same for a call that has run. As if behind an expired one, it cannot run again, and closes
   * no key.
   */
  static Chain ofRepeat() {
    Chain chain = ofOne();
    chain.firstExpired = 0;
    return chain;
  }

  /** Whether a write with a given id that joined it now would be late. */
  public boolean hasExpiredCall() {
    return firstExpired != Long.MAX_VALUE;
  }

  /** The place of one more call. */
  Member add(String key, boolean reads, @Nullable Condition condition) {
    keyHash = last == 0 ? Partitioning.hashOf(key) : keyHash;
    return new Member(++last, reads, condition);
  }

  final class Member {
    private final long position;
    final boolean reads;
    private @Nullable Condition condition;
    private boolean settled;

    private Member(long position, boolean reads, @Nullable Condition condition) {
      this.condition = condition;
      this.position = position;
      this.reads = reads;
    }

    Place place(boolean yieldsToExpiry) {
      Condition now =
          condition != null && position > firstExpired
              ? condition.behindExpiry(yieldsToExpiry)
              : condition;
      return new Place(id, keyHash, position, lastAnswered >= position - 1, reads, now);
    }

    /** Returns whether it must go once more, to close its key before its expiry is told. */
    boolean beginClosing() {
      if (position > firstExpired || condition == null || condition.closesKey() || reads) {
        return false;
      }
      condition = condition.closingKey();
      return true;
    }

    void onExpired() {
      if (position < firstExpired && condition != null && !reads) {
        firstExpired = position;
        // Attempts that are under way do not say that they are late, and must find no turn.
        id++;
      }
      onSettled();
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
