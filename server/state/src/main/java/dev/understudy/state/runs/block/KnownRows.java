package dev.understudy.state.runs.block;

import java.nio.ByteBuffer;

/**
 * What is known of one group's rows, side by side in a stretch of a buffer. Each slot is a row or a
 * key that has none, and says whether any row may lie between it and the next slot. It is a view,
 * which {@link RowCache} points at one stretch after another.
 *
 * <pre>
 * stretch   is-changing:2 slots:2 data-start:2 data-bytes:2 length:2 group-key slot... free data
 * slot      key-prefix:8 start-of-key-and-value:2 key-length:2 value-length:2 flags:2
 * </pre>
 */
final class KnownRows {
  static final int SLOT_BYTES = 16;

  private static final int IS_CHANGING = 0;
  private static final int COUNT = 2;
  private static final int DATA_START = 4;
  private static final int DATA_BYTES = 6;
  private static final int GROUP_LENGTH = 8;
  private static final int GROUP = 10;

  private static final int START = 8;
  private static final int KEY_LENGTH = 10;
  private static final int VALUE_LENGTH = 12;
  private static final int FLAGS = 14;

  private static final int IS_ROW = 1;

  /** No row lies between it and the next slot, or beyond it if it is the last. */
  private static final int IS_JOINED = 2;

  private ByteBuffer bytes;
  private int base;
  private int room;
  private int slotsAt;
  private int count;

  KnownRows(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  static int emptyBytes(byte[] groupKey) {
    return GROUP + groupKey.length;
  }

  /** Returns whether that stretch is of the group, and no change to it was cut short. */
  boolean open(ByteBuffer buffer, int start, int length, byte[] groupKey) {
    pointAt(buffer, start, length, groupKey);
    count = number(base + COUNT);
    return number(base + IS_CHANGING) == 0
        && number(base + GROUP_LENGTH) == groupKey.length
        && compare(base + GROUP, groupKey, 0, groupKey.length) == 0;
  }

  /** Begins an empty stretch there. */
  void create(ByteBuffer buffer, int start, int length, byte[] groupKey) {
    pointAt(buffer, start, length, groupKey);
    setNumber(base + GROUP_LENGTH, groupKey.length);
    bytes.put(base + GROUP, groupKey);
    clear();
    endChange();
  }

  @SuppressWarnings("ReferenceEquality") // Storing a reference costs a fence, even the same one.
  private void pointAt(ByteBuffer buffer, int start, int length, byte[] groupKey) {
    if (bytes != buffer) {
      bytes = buffer;
    }
    base = start;
    room = length;
    slotsAt = start + emptyBytes(groupKey);
  }

  /** Until {@link #endChange}, the stretch cannot be opened. */
  void beginChange() {
    setNumber(base + IS_CHANGING, 1);
  }

  void endChange() {
    setNumber(base + IS_CHANGING, 0);
  }

  void clear() {
    setCount(0);
    setNumber(base + DATA_START, room);
    setNumber(base + DATA_BYTES, 0);
  }

  int count() {
    return count;
  }

  int room() {
    return room;
  }

  int freeBytes() {
    return base + number(base + DATA_START) - slotAt(count);
  }

  /** What a copy would take. Replaced and deleted values lie in between until one is made. */
  int usedBytes() {
    return slotAt(count) - base + number(base + DATA_BYTES);
  }

  /** The slot of a cut's key, or else the inverse of the slot that it would get. */
  int find(KeyBound key) {
    int low = 0;
    int high = count - 1;
    // Most new keys are the highest.
    for (int middle = high; low <= high; middle = (low + high) >>> 1) {
      int order = compare(middle, key);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return ~low;
  }

  /** How many slots lie before a cut. */
  int countBefore(KeyBound cut) {
    int slot = find(cut);
    return slot < 0 ? ~slot : cut.after ? slot + 1 : slot;
  }

  /** The order of a slot's key and a cut's. */
  int compare(int slot, KeyBound key) {
    long prefix = bytes.getLong(slotAt(slot));
    if (prefix != key.prefix) {
      return Long.compareUnsigned(prefix, key.prefix);
    }
    int length = number(slotAt(slot) + KEY_LENGTH);
    int rest = Math.min(length, key.length) - Long.BYTES;
    int order =
        rest <= 0 ? 0 : compare(keyAt(slot) + Long.BYTES, key.bytes, key.at + Long.BYTES, rest);
    return order != 0 ? order : length - key.length;
  }

  private int compare(int at, byte[] other, int otherAt, int length) {
    for (int i = 0; i < length; i++) {
      int order = Byte.compareUnsigned(bytes.get(at + i), other[otherAt + i]);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  boolean isRow(int slot) {
    return (number(slotAt(slot) + FLAGS) & IS_ROW) != 0;
  }

  /** Whether no row lies between a slot and the next. The slot may be -1. */
  boolean isJoined(int slot) {
    return slot >= 0 && (number(slotAt(slot) + FLAGS) & IS_JOINED) != 0;
  }

  void join(int slot) {
    setNumber(slotAt(slot) + FLAGS, number(slotAt(slot) + FLAGS) | IS_JOINED);
  }

  byte[] key(int slot) {
    byte[] key = new byte[number(slotAt(slot) + KEY_LENGTH)];
    bytes.get(keyAt(slot), key);
    return key;
  }

  byte[] value(int slot) {
    byte[] value = new byte[valueLength(slot)];
    bytes.get(valueAt(slot), value);
    return value;
  }

  int valueLength(int slot) {
    return number(slotAt(slot) + VALUE_LENGTH);
  }

  /** The value must be as long as the row's. */
  void overwrite(int slot, byte[] value, int at) {
    bytes.put(valueAt(slot), value, at, valueLength(slot));
  }

  /** Adds a key that has no row. It takes a slot and the key's length of the free bytes. */
  void insert(int slot, KeyBound key) {
    insert(slot, key, key.bytes, 0, 0, 0);
  }

  /** Adds a row, which takes the value's length too. */
  void insertRow(int slot, KeyBound key, byte[] value, int valueAt, int valueLength) {
    insert(slot, key, value, valueAt, valueLength, IS_ROW);
  }

  private void insert(int slot, KeyBound key, byte[] value, int valueAt, int length, int flags) {
    int start = allocate(key.length + length);
    bytes.put(base + start, key.bytes, key.at, key.length);
    bytes.put(base + start + key.length, value, valueAt, length);
    shift(slot, slot + 1);
    int at = slotAt(slot);
    bytes.putLong(at, key.prefix);
    setNumber(at + START, start);
    setNumber(at + KEY_LENGTH, key.length);
    setNumber(at + VALUE_LENGTH, length);
    setNumber(at + FLAGS, flags | (isJoined(slot - 1) ? IS_JOINED : 0));
  }

  /** Gives a slot a row in the place of what it had. It takes the key's and the value's length. */
  void replace(int slot, KeyBound key, byte[] value, int at, int length) {
    boolean wasJoined = isJoined(slot);
    remove(slot);
    insertRow(slot, key, value, at, length);
    setNumber(slotAt(slot) + FLAGS, IS_ROW | (wasJoined ? IS_JOINED : 0));
  }

  /** Its key has no row any more. */
  void delete(int slot) {
    addDataBytes(-valueLength(slot));
    setNumber(slotAt(slot) + VALUE_LENGTH, 0);
    setNumber(slotAt(slot) + FLAGS, isJoined(slot) ? IS_JOINED : 0);
    removeIfImplied(slot);
  }

  /** Removes a key without a row, if the slot before it says as much. */
  void removeIfImplied(int slot) {
    if (!isRow(slot) && isJoined(slot) && isJoined(slot - 1)) {
      remove(slot);
    }
  }

  private void remove(int slot) {
    addDataBytes(-dataLength(slot));
    shift(slot + 1, slot);
  }

  /** Fills an empty stretch, which has the room. */
  void copyTo(KnownRows target) {
    target.bytes.put(target.slotsAt, bytes, slotsAt, count * SLOT_BYTES);
    target.setCount(count);
    for (int slot = 0; slot < count; slot++) {
      int length = dataLength(slot);
      int start = target.allocate(length);
      target.bytes.put(target.base + start, bytes, keyAt(slot), length);
      target.setNumber(target.slotAt(slot) + START, start);
    }
  }

  /** Takes what another stretch of the same group and length has. */
  void copyFrom(KnownRows source) {
    bytes.put(base + COUNT, source.bytes, source.base + COUNT, room - COUNT);
    count = source.count;
  }

  private int allocate(int length) {
    int start = number(base + DATA_START) - length;
    setNumber(base + DATA_START, start);
    addDataBytes(length);
    return start;
  }

  private void addDataBytes(int more) {
    setNumber(base + DATA_BYTES, number(base + DATA_BYTES) + more);
  }

  private void shift(int from, int to) {
    if (from < count) {
      bytes.put(slotAt(to), bytes, slotAt(from), (count - from) * SLOT_BYTES);
    }
    setCount(count + to - from);
  }

  private void setCount(int slots) {
    count = slots;
    setNumber(base + COUNT, slots);
  }

  private int dataLength(int slot) {
    return number(slotAt(slot) + KEY_LENGTH) + valueLength(slot);
  }

  private int keyAt(int slot) {
    return base + number(slotAt(slot) + START);
  }

  private int valueAt(int slot) {
    return keyAt(slot) + number(slotAt(slot) + KEY_LENGTH);
  }

  private int slotAt(int slot) {
    return slotsAt + slot * SLOT_BYTES;
  }

  private int number(int at) {
    return bytes.getChar(at);
  }

  private void setNumber(int at, int value) {
    bytes.putChar(at, (char) value);
  }
}
