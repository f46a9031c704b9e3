package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Records;

/** How a node's free space compares with the reserve that it keeps. */
public enum Room {
  ENOUGH,
  /** It is into its reserve, so its partitions may not grow. */
  NEARLY_FULL,
  /** Something has used the reserve up as well. It counts as a disk that is failing. */
  FULL,
  /** Half of the reserve is gone, and the rest is for deleting. It needs the second level. */
  CRAMPED;

  private static final Room[] ALL = values();

  public static Room decode(Decoder in) {
    return Records.choose(ALL, in.getByte());
  }
}
