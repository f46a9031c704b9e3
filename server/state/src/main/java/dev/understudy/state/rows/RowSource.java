package dev.understudy.state.rows;

/**
 * All rows of a frozen partition: groups as {@link Page#compareNames} orders them, and each in key
 * order.
 */
public interface RowSource {
  /** Gives rows until the taker is full, and returns whether more may follow. */
  boolean giveTo(Taker taker);

  /** Takes rows. The arrays that hold a row are valid only during the call. */
  interface Taker {
    /** Names the group of the rows that follow. Each call of {@link #giveTo} names it anew. */
    void group(byte[] name);

    void row(
        byte[] key, int keyStart, int keyLength, byte[] value, int valueStart, int valueLength);

    boolean isFull();
  }
}
