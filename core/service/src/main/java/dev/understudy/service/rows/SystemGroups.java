package dev.understudy.service.rows;

import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.encoding.ScopedName;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Names the groups of rows that belong to a key or to the partition. Each starts with the bytes 80
 * 00, as no name that a service gives can. Those of a key go on with its hash, by which every store
 * orders them, so the keys of a range of hashes have one run of groups.
 */
public final class SystemGroups {
  /** How much of the name of a key's group is the same for all keys of its hash. */
  public static final int THROUGH_HASH_BYTES = 7;

  private static final byte[] OF_KEY = {(byte) 0x80, 0, 1};
  private static final byte[] NO_TABLE = {};

  /** Tells the groups of one owner apart. Names hold the ordinal. */
  public enum Space {
    /** What a service keeps in {@code Store.own}. */
    TABLE,
    /** What a {@code KeyState} or a {@code HeapState} has saved. */
    SAVED_STATE,
    /** A key's {@link TimerRow}s, by name. */
    TIMERS,
    /** The partition's {@link DueIndex}. */
    DUE,
    /** The messages that the partition's keys have sent, until they are settled. */
    OUTBOX,
    /** How much of the outbox is for each other partition. */
    BACKLOGS,
    /** The last message that the partition has taken from each other one. */
    RECEIVED,
    /** How many of the partition's calls have failed or been put off. */
    SETBACKS,
    /** A key's events. */
    EVENTS,
    /** The events of all of the partition's keys. */
    FEED,
    /** How far each job over all keys has come. */
    JOBS,
    /** What a standby follows, and how far it has come. */
    MIRRORED,
    /** The outbox of the partition that a standby follows, until it is promoted. */
    MIRRORED_OUTBOX,
    /** The parcels that have lately left that. */
    MIRRORED_SETTLED,
    /** The positions and the set-aside events of consumer groups. */
    CONSUMERS,
    /** When each erased key was last erased. */
    ERASED,
    /** How far each import has come, and in the first partition the files that are known. */
    IMPORTS
  }

  /** What the name of a key's group says. Only a table and a saved state name their service. */
  public record OfKey(String key, Space space, String service, String table) {
    /** Whether it has the rows of all services. */
    public boolean isShared() {
      return space == Space.TIMERS || space == Space.EVENTS;
    }
  }

  private SystemGroups() {}

  public static byte[] ofPartition(Space space) {
    return new byte[] {(byte) 0x80, 0, 0, (byte) space.ordinal()};
  }

  /** Takes the key in UTF-8. */
  public static byte[] ofKey(byte[] key, Space space) {
    return ofKey(key, space, NO_TABLE);
  }

  private static byte[] ofKey(byte[] key, Space space, byte[] table) {
    int hash = (int) (Partitioning.hashOf(key, 0, key.length) >>> Integer.SIZE);
    return new Encoder(THROUGH_HASH_BYTES + key.length + table.length + Integer.BYTES)
        .putRaw(OF_KEY, 0, OF_KEY.length)
        .putInt(Integer.reverseBytes(hash))
        .putBytes(key)
        .putByte(space.ordinal())
        .putRaw(table, 0, table.length)
        .toBytes();
  }

  public static byte[] heapState() {
    return ofPartition(Space.SAVED_STATE);
  }

  public static byte[] keyState(byte[] key) {
    return ofKey(key, Space.SAVED_STATE);
  }

  public static byte[] keyState(byte[] key, String service) {
    return service.isEmpty()
        ? keyState(key)
        : ofKey(key, Space.SAVED_STATE, ScopedName.encode(service, ""));
  }

  public static byte[] table(byte[] key, String table) {
    return table(key, "", table);
  }

  static byte[] table(byte[] key, String service, String table) {
    return ofKey(key, Space.TABLE, ScopedName.encode(service, table));
  }

  /** Whether the name in that part of an array is that of a key's group. */
  public static boolean isOfKey(byte[] bytes, int offset, int length) {
    return length >= THROUGH_HASH_BYTES
        && bytes[offset] == OF_KEY[0]
        && Arrays.equals(bytes, offset, offset + OF_KEY.length, OF_KEY, 0, OF_KEY.length);
  }

  /** What the names of a key's groups start with, as do those of other keys with its hash. */
  public static byte[] prefixOf(byte[] key) {
    return Arrays.copyOf(keyState(key), THROUGH_HASH_BYTES);
  }

  /**
   * Whether the name in that part of an array starts with what {@link #prefixOf} gave. An empty
   * prefix stands for all groups that are of no key.
   */
  public static boolean isUnder(byte[] prefix, byte[] bytes, int offset, int length) {
    return isOfKey(bytes, offset, length)
        ? Arrays.equals(bytes, offset, offset + THROUGH_HASH_BYTES, prefix, 0, prefix.length)
        : prefix.length == 0;
  }

  /** Null if the service has named the group. */
  public static @Nullable Space spaceOf(byte[] group) {
    if (group.length == OF_KEY.length + 1 && group[0] == OF_KEY[0] && group[1] == 0) {
      return Records.choose(Space.values(), group[OF_KEY.length]);
    }
    OfKey owner = parse(group);
    return owner == null ? null : owner.space();
  }

  /** Null unless the group belongs to a key. */
  public static @Nullable OfKey parse(byte[] group) {
    if (!isOfKey(group, 0, group.length)) {
      return null;
    }
    Decoder in = new Decoder(group);
    in.skip(THROUGH_HASH_BYTES);
    String key = in.getString();
    Space space = Records.choose(Space.values(), in.getByte());
    ScopedName table = ScopedName.decode(Arrays.copyOfRange(group, in.position(), group.length));
    return new OfKey(key, space, table.service(), table.name());
  }
}
