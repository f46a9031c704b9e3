package dev.understudy.service.consumers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.understudy.api.Cursor;
import dev.understudy.api.Rows;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.encoding.TaggedValue;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One consumer group's rows in one partition. A row's name is its kind and the group's name. All
 * but the {@link GroupRow} and the generation go on with the hash of a key, so a divided partition
 * gives them to one child.
 */
public final class GroupRows {
  private static final byte[] SPACE = SystemGroups.ofPartition(SystemGroups.Space.CONSUMERS);
  private static final byte[] RECOVERIES = {(byte) Kind.RECOVERIES.ordinal()};
  private static final int LONGEST_TAIL_BYTES = Integer.BYTES + 2 * Long.BYTES;

  /** Names hold the ordinal. */
  private enum Kind {
    GROUP,
    /** A {@link Note}, by the event's cursor. */
    SET_ASIDE,
    /** That event's value, which is apart so that counting them reads little. */
    SET_ASIDE_VALUE,
    DROPPED,
    /** The one row of {@link Recoveries}, whose name is only this. */
    RECOVERIES,
    /** See {@link #generation}. */
    GENERATION
  }

  /** A set-aside event, but for its value. */
  public record Note(String key, Cursor cursor, String failure, boolean isRetried) {
    static final Codec<Note> CODEC = Records.growing(Note.class);
  }

  /** How many events have expired unread, and of how many of those a consumer has heard. */
  public record Dropped(long events, long told) {
    static final Codec<Dropped> CODEC = Records.growing(Dropped.class);
  }

  private final Rows rows;
  private final byte[] name;

  public GroupRows(SystemRows store, String group) {
    rows = store.system(SPACE);
    name = group.getBytes(US_ASCII);
  }

  public static boolean isSpace(byte[] group) {
    return Arrays.equals(group, SPACE);
  }

  /** Whether a row of the space belongs in that partition, when its parent is divided. */
  public static boolean belongsIn(byte[] row, int partition, int partitions) {
    return row[0] == Kind.GROUP.ordinal()
        || isGeneration(row)
        || Arrays.equals(row, RECOVERIES)
        || Partitioning.partitionOfHash(ByteBuffer.wrap(row).getInt(2 + row[1]), partitions)
            == partition;
  }

  public static boolean isGeneration(byte[] row) {
    return row[0] == Kind.GENERATION.ordinal();
  }

  /** The group whose {@link GroupRow} has that name in the space, or null for any other row. */
  public static @Nullable String groupOfMainRow(byte[] row) {
    return row[0] == Kind.GROUP.ordinal() ? new String(row, 2, row[1], US_ASCII) : null;
  }

  /** The partition's groups, by name. */
  public static Map<String, GroupRow> all(SystemRows store) {
    Map<String, GroupRow> found = new LinkedHashMap<>();
    store
        .system(SPACE)
        .ascend(
            new byte[] {(byte) Kind.GROUP.ordinal()},
            new byte[] {(byte) Kind.SET_ASIDE.ordinal()},
            (row, value) -> {
              found.put(new String(row, 2, row[1], US_ASCII), GroupRow.CODEC.fromBytes(value));
              return true;
            });
    return found;
  }

  public static Recoveries recoveriesIn(SystemRows store) {
    byte[] value = store.system(SPACE).get(RECOVERIES);
    return value == null ? Recoveries.NONE : Recoveries.CODEC.fromBytes(value);
  }

  public static void put(SystemRows store, Recoveries recoveries) {
    store.system(SPACE).put(RECOVERIES, Recoveries.CODEC.toBytes(recoveries));
  }

  /** Removes all that any group keeps of a key. */
  public static void erase(SystemRows store, String key) {
    all(store)
        .forEach(
            (group, row) -> {
              GroupRows own = new GroupRows(store, group);
              own.notesOf(key, Cursor.OLDEST).forEach(note -> own.remove(key, note.cursor));
              List<GroupPosition.Owed> others = new ArrayList<>(row.position().lagging());
              if (others.removeIf(owed -> owed.key().equals(key))) {
                own.put(
                    row.with(row.settings(), new GroupPosition(row.position().through(), others)));
              }
            });
  }

  /** Removes only a key's set-aside events, and only those of these services. */
  public static void eraseSetAside(SystemRows store, String key, List<String> services) {
    for (String group : all(store).keySet()) {
      GroupRows own = new GroupRows(store, group);
      own.notesOf(key, Cursor.OLDEST).stream()
          .filter(
              note -> services.contains(TaggedValue.decode(own.eventOf(note).value()).service()))
          .forEach(note -> own.remove(key, note.cursor));
    }
  }

  public @Nullable GroupRow get() {
    byte[] value = rows.get(nameOf(Kind.GROUP));
    return value == null ? null : GroupRow.CODEC.fromBytes(value);
  }

  public void put(GroupRow row) {
    rows.put(nameOf(Kind.GROUP), GroupRow.CODEC.toBytes(row));
  }

  /**
   * Tells the groups of one name apart, counting from 0. At the home it outlasts its group, and is
   * then that of the next.
   */
  long generation() {
    byte[] value = rows.get(nameOf(Kind.GENERATION));
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  void setGeneration(long generation) {
    if (generation > 0) {
      rows.put(
          nameOf(Kind.GENERATION), ByteBuffer.allocate(Long.BYTES).putLong(generation).array());
    } else if (generation() > 0) {
      rows.delete(nameOf(Kind.GENERATION));
    }
  }

  /** All but the generation. */
  void removeAll() {
    rows.delete(nameOf(Kind.GROUP));
    for (Kind kind : List.of(Kind.SET_ASIDE, Kind.SET_ASIDE_VALUE, Kind.DROPPED)) {
      rows.deleteRange(nameOf(kind), endOf(kind));
    }
  }

  public void setAside(StoredEvent event, String failure) {
    put(new Note(event.key(), event.cursor(), failure, false));
    rows.put(nameOf(Kind.SET_ASIDE_VALUE, event.key(), event.cursor()), event.value());
  }

  public void put(Note note) {
    rows.put(nameOf(Kind.SET_ASIDE, note.key, note.cursor), Note.CODEC.toBytes(note));
  }

  public @Nullable Note noteOf(String key, Cursor cursor) {
    byte[] value = rows.get(nameOf(Kind.SET_ASIDE, key, cursor));
    return value == null ? null : Note.CODEC.fromBytes(value);
  }

  public StoredEvent eventOf(Note note) {
    byte[] value = rows.get(nameOf(Kind.SET_ASIDE_VALUE, note.key, note.cursor));
    return new StoredEvent(note.key, note.cursor, Objects.requireNonNull(value));
  }

  public void remove(String key, Cursor cursor) {
    rows.delete(nameOf(Kind.SET_ASIDE, key, cursor));
    rows.delete(nameOf(Kind.SET_ASIDE_VALUE, key, cursor));
  }

  /** Those of all keys, behind an event if one is given. Each key's are in order. */
  public List<Note> notesAfter(GroupPosition.@Nullable Owed passed) {
    return notesIn(
        passed == null ? nameOf(Kind.SET_ASIDE) : nameAfter(passed.key(), passed.after()),
        note -> true);
  }

  public List<Note> notesOf(String key, Cursor after) {
    int hash = EventId.hashOf(key);
    List<Note> found = notesIn(nameAfter(key, after), note -> EventId.hashOf(note.key) == hash);
    found.removeIf(note -> !note.key.equals(key));
    return found;
  }

  private List<Note> notesIn(byte[] from, Predicate<Note> goesOn) {
    List<Note> found = new ArrayList<>();
    rows.ascend(
        from,
        endOf(Kind.SET_ASIDE),
        (row, value) -> {
          Note note = Note.CODEC.fromBytes(value);
          return goesOn.test(note) && found.add(note);
        });
    return found;
  }

  public Dropped dropped() {
    byte[] row = droppedRow();
    return row == null
        ? new Dropped(0, 0)
        : Dropped.CODEC.fromBytes(Objects.requireNonNull(rows.get(row)));
  }

  /** Takes the key of any of those events. */
  void addDropped(long events, String key) {
    Dropped before = dropped();
    rows.put(
        Objects.requireNonNullElse(droppedRow(), nameOf(Kind.DROPPED, key, Cursor.OLDEST)),
        Dropped.CODEC.toBytes(new Dropped(before.events + events, before.told)));
  }

  public void onToldOfDropped(long events) {
    Dropped before = dropped();
    if (Math.min(events, before.events) > before.told) {
      rows.put(
          Objects.requireNonNull(droppedRow()),
          Dropped.CODEC.toBytes(new Dropped(before.events, Math.min(events, before.events))));
    }
  }

  private byte @Nullable [] droppedRow() {
    List<byte[]> found = new ArrayList<>(1);
    rows.ascend(nameOf(Kind.DROPPED), endOf(Kind.DROPPED), (row, value) -> !found.add(row));
    return found.isEmpty() ? null : found.get(0);
  }

  private ByteBuffer begin(Kind kind, int tailBytes) {
    return ByteBuffer.allocate(2 + name.length + tailBytes)
        .put((byte) kind.ordinal())
        .put((byte) name.length)
        .put(name);
  }

  private byte[] nameOf(Kind kind) {
    return begin(kind, 0).array();
  }

  private byte[] nameOf(Kind kind, String key, Cursor cursor) {
    return begin(kind, LONGEST_TAIL_BYTES)
        .putInt(EventId.hashOf(key))
        .putLong(cursor.millis())
        .putLong(cursor.serial())
        .array();
  }

  private byte[] nameAfter(String key, Cursor cursor) {
    byte[] own = nameOf(Kind.SET_ASIDE, key, cursor);
    return Arrays.copyOf(own, own.length + 1);
  }

  /** No cursor is negative, so this is behind every row of the kind. */
  private byte[] endOf(Kind kind) {
    return begin(kind, Long.BYTES).putLong(-1).array();
  }
}
