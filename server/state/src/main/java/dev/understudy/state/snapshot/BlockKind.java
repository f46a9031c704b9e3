package dev.understudy.state.snapshot;

/**
 * The first byte of each block of a snapshot. A snapshot has one head, then any number of blocks of
 * each other kind in this order, then one end. Checkpoints and copies of all stores share it.
 */
enum BlockKind {
  /** The format's version, the partition, its position, and whether the service uses a store. */
  HEAD,
  /** The next bytes of the encoded request ids. */
  IDS,
  /** The next bytes of what a heap service saved. */
  HEAP,
  /** Runs of rows: a group's name, a count, a total of bytes, and each key and value. */
  ROWS,
  /** The number of blocks before it. */
  END;

  static final int VERSION = 2;

  byte tag() {
    return (byte) ordinal();
  }
}
