package dev.understudy.rocks;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.engine.Owner;
import dev.understudy.state.machine.Position;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The keys in RocksDB. Each starts with a kind and an area: a state's position, its request ids, or
 * one of its rows, where the group's length and name and the row's own key follow. A partition has
 * two areas, so that a copy can arrive beside its old state. The first has the partition's number.
 */
final class RocksKeys {
  private static final int VERSION = 3;
  private static final int PREFIX = 1 + Integer.BYTES;

  private static final int SECOND_AREA = 1 << 30;

  /**
   * Comes, with the start of its name, before the length of a key's group. It sorts after every
   * other group, since no name of a service begins with three such bytes.
   */
  private static final byte[] BY_HASH = {-1, -1, -1, -1, -1};

  private static final int HASH_PART = BY_HASH.length + SystemGroups.THROUGH_HASH_BYTES;

  private RocksKeys() {}

  static int partitionOf(int area) {
    return area & ~SECOND_AREA;
  }

  static byte[] position(int area) {
    return prefix('p', area, 0).array();
  }

  static byte[] ids(int area) {
    return prefix('i', area, 0).array();
  }

  /** Sorts after all rows of lower areas, and before all of this one. */
  static byte[] beforeRows(int area) {
    return prefix('r', area, 0).array();
  }

  static int areaOf(byte[] key) {
    return ByteBuffer.wrap(key).getInt(1);
  }

  /** The length of the group's part of a row's key. */
  static int groupLength(byte[] row) {
    int lengthAt = isOfKey(row) ? PREFIX + HASH_PART : PREFIX;
    return lengthAt + Character.BYTES + ByteBuffer.wrap(row).getChar(lengthAt);
  }

  private static boolean isOfKey(byte[] row) {
    return row.length > PREFIX + HASH_PART
        && Arrays.equals(row, PREFIX, PREFIX + BY_HASH.length, BY_HASH, 0, BY_HASH.length);
  }

  static byte[] nameOf(byte[] row) {
    int end = groupLength(row);
    if (!isOfKey(row)) {
      return Arrays.copyOfRange(row, PREFIX + Character.BYTES, end);
    }
    int rest = PREFIX + HASH_PART + Character.BYTES;
    return ByteBuffer.allocate(SystemGroups.THROUGH_HASH_BYTES + end - rest)
        .put(row, PREFIX + BY_HASH.length, SystemGroups.THROUGH_HASH_BYTES)
        .put(row, rest, end - rest)
        .array();
  }

  /** What is stored under {@link #position}. */
  record Label(Position position, Owner owner) {}

  static Label decodeLabel(byte[] value) {
    Decoder in = new Decoder(value);
    long version = in.getVar();
    if (version < 1 || version > VERSION) {
      throw new IllegalStateException(
          "the disk store has format "
              + version
              + ", and this build reads formats up to "
              + VERSION);
    }
    Position position = new Position(in.getVar(), in.getLong());
    return new Label(position, version < 3 ? Owner.UNKNOWN : Owner.decode(in));
  }

  private static ByteBuffer prefix(char kind, int area, int more) {
    return ByteBuffer.allocate(PREFIX + more).put((byte) kind).putInt(area);
  }
}
