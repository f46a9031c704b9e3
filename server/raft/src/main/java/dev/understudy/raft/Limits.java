package dev.understudy.raft;

import dev.understudy.env.Environment;

/**
 * The sizes that bound a manager's log and messages.
 *
 * @param pieceBytes commands and snapshots travel in pieces this long, so that a heartbeat never
 *     queues behind a long message
 * @param snapshotAfterBytes the least log that is worth replacing with a snapshot
 * @param uncommittedBytes the backlog at which commands are refused
 */
record Limits(int pieceBytes, long snapshotAfterBytes, long uncommittedBytes) {
  static final int MAX_PIECE_BYTES = 128 << 10;
  static final Limits DEFAULTS = new Limits(MAX_PIECE_BYTES, 4 << 20, 64 << 20);

  static Limits forEnvironment(Environment env) {
    return env.rarely("raft: small pieces and early snapshots")
        ? new Limits(8 << 10, 4 << 10, DEFAULTS.uncommittedBytes)
        : DEFAULTS;
  }

  /** How much may be on its way to one follower's disk. */
  long windowBytes() {
    return 8L * pieceBytes;
  }
}
