package dev.understudy.gateway.pipeline;

import org.jspecify.annotations.Nullable;

/** A command's place among the replies of its connection. */
final class Exchange {
  final long position;
  final int bytes;

  /** What it holds of the room for commands. */
  int roomBytes;

  int expectedResultBytes;

  /** What it holds of the room for results. */
  int resultBytes;

  boolean resp3;

  /** Whether it has failed, and yet would run if it were sent again. */
  boolean unsettled;

  /** Whether it is a write without an id that has gone to the cluster. */
  boolean unrepeatable;

  boolean awaitsNews;

  /** For a result that found no room: gets it again, once its reply can go straight out. */
  @Nullable Runnable postponed;

  /** Null unless its partition keeps its result. */
  @Nullable Kept kept;

  record Kept(Runnable fetch, Runnable release) {}

  /** Null unless its call is open. */
  @Nullable String key;

  @Nullable Object reply;

  Exchange(long position, int bytes) {
    this.position = position;
    this.bytes = bytes;
    roomBytes = bytes;
  }

  void dropResult() {
    reply = kept == null ? Exchanges.RESULT_DROPPED : null;
    postponed = kept == null ? null : kept.fetch;
  }

  void leaveUnsettled(Reply.Failure failure) {
    reply = failure;
    unsettled = true;
  }
}
