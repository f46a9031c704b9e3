package dev.understudy.inbox;

import dev.understudy.api.Rows;
import java.nio.ByteBuffer;

/** The row that sums up one user's messages, so that no method has to visit them all. */
final class Header {
  /** No message has the id 0. */
  private static final byte[] KEY = Rows.key(0);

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
      ByteBuffer in = ByteBuffer.wrap(value);
      header.newest = in.getLong();
      header.droppedUpTo = in.getLong();
      header.readUpTo = in.getLong();
      header.highestDeleted = in.getLong();
      header.held = in.getInt();
      header.unread = in.getInt();
    }
    return header;
  }

  void saveTo(Rows rows) {
    ByteBuffer out = ByteBuffer.allocate(4 * Long.BYTES + 2 * Integer.BYTES);
    out.putLong(newest).putLong(droppedUpTo).putLong(readUpTo).putLong(highestDeleted);
    rows.put(KEY, out.putInt(held).putInt(unread).array());
  }

  void countRemovalOf(long id) {
    held--;
    if (id > readUpTo) {
      unread--;
    }
  }
}
