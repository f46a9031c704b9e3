package dev.understudy.inbox;

import dev.understudy.api.Rows;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The row that sums up one user's messages, so that no method has to visit them all. */
final class Header {
  /** No message has the id 0. */
  private static final byte[] KEY = Rows.key(0);

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  long newest;

  /** No message up to this id is held. */
  long droppedUpTo;

  /** A message is read exactly if its id is at most this. */
  long readUpTo;

  /** Above both this id and {@link #droppedUpTo}, every message is held. */
  long highestDeleted;

  int held;
  int unread;

  static Header of(Rows rows) {
    Header header = new Header();
    byte[] value = rows.get(KEY);
    if (value != null) {
      header.newest = (long) LONG.get(value, 0);
      header.droppedUpTo = (long) LONG.get(value, 8);
      header.readUpTo = (long) LONG.get(value, 16);
      header.highestDeleted = (long) LONG.get(value, 24);
      header.held = (int) INT.get(value, 32);
      header.unread = (int) INT.get(value, 36);
    }
    return header;
  }

  void saveTo(Rows rows) {
    byte[] value = new byte[40];
    LONG.set(value, 0, newest);
    LONG.set(value, 8, droppedUpTo);
    LONG.set(value, 16, readUpTo);
    LONG.set(value, 24, highestDeleted);
    INT.set(value, 32, held);
    INT.set(value, 36, unread);
    rows.put(KEY, value);
  }

  void countRemovalOf(long id) {
    held--;
    if (id > readUpTo) {
      unread--;
    }
  }
}
