package dev.understudy.service.events;

import dev.understudy.api.Cursor;
import dev.understudy.api.Rows;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.encoding.TaggedValue;
import dev.understudy.service.rows.DueIndex;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemRows;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How events are stored. An event has a row in its key's group and one in the partition's feed,
 * both named by its cursor. Each group also has a head, which outlasts the events.
 */
public final class EventRows {
  /** What a key's first event follows. Unlike {@link Cursor#OLDEST}, it can become too old. */
  public static final Cursor START = new Cursor(0, 1);

  /** Sorts before the events. A key's holds the name of its latest event. */
  static final byte[] HEAD = {};

  private static final int NAME_BYTES = 2 * Long.BYTES;

  /** About what is held for each event that is being blanked. */
  private static final int BLANK_HEAP_BYTES = 128;

  /** Sorts behind every event. */
  static final byte[] END = {Byte.MAX_VALUE};

  /**
   * An event as its key's group has it. Since each names the one before, a reader sees any gap. Its
   * row in the feed holds only the key.
   */
  public record Linked(Cursor previous, StoredEvent event) {}

  /**
   * The head of the feed.
   *
   * @param expired the last event that has been removed
   * @param dueMillis that of its item in the due index, or never while it has no events
   * @param keepSinceMillis when {@code keepMillis} last changed, or 0 if that is not known
   * @param removedMillis when the last event was removed, or 0 if that is not known
   */
  record FeedHead(
      Cursor latest,
      Cursor expired,
      long keepMillis,
      long dueMillis,
      long keepSinceMillis,
      long removedMillis,
      List<SplitClockEvents> doubts) {
    static final Codec<FeedHead> CODEC = Records.growing(FeedHead.class);

    static FeedHead of(byte @Nullable [] row) {
      return row == null
          ? new FeedHead(START, START, 0, DueIndex.NEVER, 0, 0, List.of())
          : CODEC.fromBytes(row);
    }
  }

  private EventRows() {}

  public static byte[] feed() {
    return SystemGroups.ofPartition(SystemGroups.Space.FEED);
  }

  public static byte[] groupOf(byte[] key) {
    return SystemGroups.ofKey(key, SystemGroups.Space.EVENTS);
  }

  static byte[] nameOf(Cursor cursor) {
    return ByteBuffer.allocate(NAME_BYTES)
        .putLong(cursor.millis())
        .putLong(cursor.serial())
        .array();
  }

  /** The least name that sorts behind a cursor's. */
  static byte[] nameAfter(Cursor cursor) {
    return Arrays.copyOf(nameOf(cursor), NAME_BYTES + 1);
  }

  /** The cursor whose name those bytes start with. */
  public static Cursor cursorIn(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    return new Cursor(in.getLong(), in.getLong());
  }

  /** An erasure deletes it as a row of its own, by which those who hold the key's events notice. */
  public static void deleteHead(Rows ofKey) {
    ofKey.delete(HEAD);
  }

  /**
   * Takes the values out of those services' events. The rows stay until they expire, since the
   * readers of other services go on from them.
   */
  public static void blank(SystemRows store, byte[] key, List<String> services) {
    Rows ofKey = store.system(groupOf(key));
    Map<byte[], byte[]> blanks = new TreeMap<>(Arrays::compare);
    ofKey.ascend(
        nameOf(START),
        END,
        (name, row) -> {
          TaggedValue event = TaggedValue.decode(valueIn(row));
          if (services.contains(event.service()) && !event.isErased()) {
            blanks.put(
                name, rowOf(cursorIn(row), new TaggedValue(event.service(), new byte[0]).encode()));
            store.onPassedOver(Math.max(0, row.length - BLANK_HEAP_BYTES));
          } else {
            store.onPassedOver(name.length + row.length);
          }
          return true;
        });
    blanks.forEach(ofKey::put);
  }

  /** Whether {@link #blank} has written that row of an event. */
  public static boolean isBlank(byte[] row) {
    return TaggedValue.decode(valueIn(row)).isErased();
  }

  private static byte[] valueIn(byte[] row) {
    return Arrays.copyOfRange(row, NAME_BYTES, row.length);
  }

  /** False for an event that the feed still lists, and whose key has been erased. */
  public static boolean isKept(SystemRows store, byte[] key, Cursor event) {
    return store.system(groupOf(key)).get(nameOf(event)) != null;
  }

  static Cursor latestIn(byte @Nullable [] headOfKey) {
    return headOfKey == null ? START : cursorIn(headOfKey);
  }

  static byte[] rowOf(Cursor previous, byte[] value) {
    return ByteBuffer.allocate(NAME_BYTES + value.length).put(nameOf(previous)).put(value).array();
  }

  /** For how long the partition with that head of its feed keeps events. */
  public static long keepMillisIn(byte[] head) {
    return FeedHead.of(head).keepMillis;
  }

  /** Whether a row of such a group is an event, and not the head. */
  public static boolean isEvent(byte[] name) {
    return name.length == NAME_BYTES;
  }

  /** The event in a row of a key's group. */
  public static Linked eventIn(String key, byte[] name, byte[] row) {
    return new Linked(cursorIn(row), new StoredEvent(key, cursorIn(name), valueIn(row)));
  }
}
