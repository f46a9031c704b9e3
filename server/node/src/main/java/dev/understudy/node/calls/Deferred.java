package dev.understudy.node.calls;

/**
 * A request that waits for its turn before it goes to a replica.
 *
 * @param size how much it will take of whatever it waits for
 */
record Deferred(int commandBytes, int size, Runnable start) {
  private static final int OVERHEAD_BYTES = 256;

  /** The memory that it takes meanwhile. */
  int heldBytes() {
    return OVERHEAD_BYTES + commandBytes;
  }
}
