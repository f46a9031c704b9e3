package dev.understudy.service;

import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Names the groups of rows that the framework keeps. Each starts with the bytes 80 00, as no name
 * that a service gives can. Those of a key go on with its hash, so they sort as the partitions do.
 */
public final class SystemGroups {
  private static final byte[] OF_PARTITION = {(byte) 0x80, 0, 0};
  private static final byte[] OF_KEY = {(byte) 0x80, 0, 1};

  /** A space, which tells the groups of one owner apart. */
  private static final int SAVED_STATE = 1;

  private SystemGroups() {}

  /** Holds what a partition's {@code HeapState} has saved. */
  public static byte[] heapState() {
    return start(OF_PARTITION, 1).putByte(SAVED_STATE).toBytes();
  }

  /** Holds what the {@code KeyState} of a key, given in UTF-8, has saved. */
  public static byte[] keyState(byte[] key) {
    return start(OF_KEY, key.length + Long.BYTES)
        .putInt(
            Integer.reverseBytes((int) (Partitioning.hashOf(key, 0, key.length) >>> Integer.SIZE)))
        .putBytes(key)
        .putByte(SAVED_STATE)
        .toBytes();
  }

  /** The key that a group belongs to, or null if it is not one of those. */
  public static @Nullable String keyOf(byte[] group) {
    if (Arrays.mismatch(group, OF_KEY) != OF_KEY.length) {
      return null;
    }
    Decoder in = new Decoder(group);
    in.skip(OF_KEY.length + Integer.BYTES);
    return in.getString();
  }

  private static Encoder start(byte[] owner, int roomBytes) {
    return new Encoder(owner.length + roomBytes).putRaw(owner, 0, owner.length);
  }
}
