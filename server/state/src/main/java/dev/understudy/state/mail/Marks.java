package dev.understudy.state.mail;

import dev.understudy.api.Rows;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.SystemGroups;
import dev.understudy.service.SystemRows;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The stamp of the last message that a partition has taken from each partition. */
public final class Marks {
  private static final byte[] GROUP = SystemGroups.ofPartition(SystemGroups.Space.RECEIVED);
  private static final byte FORMAT = 1;

  private Marks() {}

  /**
   * Raises a source's mark to a message, or returns false if that has been taken before or the one
   * before it has not.
   */
  public static boolean tryRaise(SystemRows store, int source, Stamp previous, Stamp stamp) {
    Rows marks = store.system(GROUP);
    byte[] key = OutboxTable.keyOf(source);
    byte[] value = marks.get(key);
    Stamp mark = value == null ? Stamp.NONE : decode(value);
    if (!stamp.isAfter(mark) || previous.isAfter(mark)) {
      return false;
    }
    marks.put(key, encode(stamp));
    return true;
  }

  /** The value that a row of any group has in a restored cluster. */
  public static byte[] restoredValue(byte[] group, byte[] value) {
    return Arrays.equals(group, GROUP) ? encode(decode(value).restored()) : value;
  }

  private static byte[] encode(Stamp mark) {
    return mark.put(ByteBuffer.allocate(1 + Stamp.BYTES).put(FORMAT)).array();
  }

  public static Stamp decode(byte[] value) {
    if (value.length != 1 + Stamp.BYTES || value[0] != FORMAT) {
      throw new MalformedException("a mark has a format that is not known");
    }
    return Stamp.get(ByteBuffer.wrap(value).position(1));
  }
}
