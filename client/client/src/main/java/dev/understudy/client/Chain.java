package dev.understudy.client;

import dev.understudy.protocol.Place;

/**
 * Calls on one key that take effect in the order made, although they are open together. None takes
 * effect unless all before it have. Only a service on a store takes them, and each is logged, even
 * a read.
 */
public final class Chain {
  private final long id;
  private long last;
  private long lastAnswered;
  private long firstFailed = Long.MAX_VALUE;

  Chain(long id) {
    this.id = id;
  }

  /** The place of one more call. */
  Member add(boolean reads) {
    return new Member(++last, reads);
  }

  final class Member {
    private final long position;
    final boolean reads;

    private Member(long position, boolean reads) {
      this.position = position;
      this.reads = reads;
    }

    Place place() {
      return new Place(id, position, lastAnswered >= position - 1, reads);
    }

    void onDone(Outcome outcome) {
      if (outcome == Outcome.OK) {
        lastAnswered = Math.max(lastAnswered, position);
      } else {
        firstFailed = Math.min(firstFailed, position);
      }
    }

    boolean isBehindFailure() {
      return position > firstFailed;
    }
  }
}
