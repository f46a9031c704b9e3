package dev.understudy.api;

/**
 * A partition's ordered key-value state, which the framework keeps, checkpoints and copies. It is
 * divided into groups, usually one for each user or account, and each group holds ordered rows.
 *
 * <p>Use it only inside a service method. Only a write method may change it.
 */
public interface Store extends Eraser {
  /** The rows of one group, valid until the method returns. An unused group has no rows. */
  Rows rows(String group);

  /**
   * The rows of a table that belongs to the running call's key. Each key has its own, and using
   * them in a call with another key throws. A store that a test supplies need not have any.
   */
  default Rows own(String table) {
    throw new UnsupportedOperationException("this store keeps no tables for keys");
  }

  /** A store that a test supplies need not be able to. */
  @Override
  default void eraseKey() {
    throw new UnsupportedOperationException("this store cannot erase keys");
  }
}
