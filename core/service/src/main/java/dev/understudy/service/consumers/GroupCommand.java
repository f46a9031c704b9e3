package dev.understudy.service.consumers;

import dev.understudy.api.Cursor;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Family;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.events.EventFinder;
import dev.understudy.service.events.EventRows;
import dev.understudy.service.rows.SystemRows;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a client or an operator has one partition do about a consumer group. It is a system command,
 * and each kind is safe to repeat.
 */
public sealed interface GroupCommand {
  String LETTERS = "GRP1";
  int MOST_GROUPS = 32;
  Pattern NAME = Pattern.compile("[A-Za-z0-9_.:/@-]{1,64}");

  Codec<GroupCommand> CODEC =
      new Family<GroupCommand>()
          .with(0, Describe.class)
          .with(1, Create.class)
          .with(2, Destroy.class)
          .with(3, ListSetAside.class)
          .with(4, Resolve.class);

  String group();

  /** Takes the index of its entry, or 0 in a read. */
  byte[] runOn(SystemRows store, long index);

  default boolean isWrite() {
    return !(this instanceof Describe || this instanceof ListSetAside);
  }

  /** Reads an {@link Answer}. */
  record Describe(String group) implements GroupCommand {
    /** The settings are null if the partition lacks the group. */
    public record Answer(@Nullable GroupSettings settings, int groups, long generation) {
      public static final Codec<Answer> CODEC = Records.growing(Describe.Answer.class);
    }

    @Override
    public byte[] runOn(SystemRows store, long index) {
      GroupRows rows = new GroupRows(store, group);
      GroupRow row = rows.get();
      return Answer.CODEC.toBytes(
          new Answer(
              row == null ? null : row.settings(), GroupRows.all(store).size(), rows.generation()));
    }
  }

  /** Where a partition begins a group. It is logged by position. */
  enum Start {
    OLDEST,
    NOW
  }

  /**
   * Where the group exists, it changes only the settings. A new row has heard of no loss, since one
   * may have taken an earlier row of its name.
   *
   * @param generation from level 4, that of a new group. It replaces what is left of an earlier
   *     one, and does nothing beside a later one. With null it means whichever is there.
   */
  record Create(String group, GroupSettings settings, Start start, @Nullable Long generation)
      implements GroupCommand {
    @Override
    public byte[] runOn(SystemRows store, long index) {
      GroupRows rows = new GroupRows(store, group);
      if (generation != null && generation < rows.generation()) {
        return new byte[0];
      } else if (generation != null && generation > rows.generation()) {
        rows.removeAll();
        rows.setGeneration(generation);
      }
      GroupRow row = rows.get();
      if (row != null) {
        rows.put(row.with(settings, row.position()));
      } else {
        Cursor through = start == Start.NOW ? EventFinder.latestIn(store) : EventRows.START;
        rows.put(new GroupRow(index, settings, new GroupPosition(through, List.of()), 0, 0));
      }
      return new byte[0];
    }
  }

  /**
   * Removes a group's rows.
   *
   * @param generation from level 4, the latest that it removes. With null it removes any.
   * @param isHome whether this partition counts the generations of the name
   */
  record Destroy(String group, @Nullable Long generation, boolean isHome) implements GroupCommand {
    @Override
    public byte[] runOn(SystemRows store, long index) {
      GroupRows rows = new GroupRows(store, group);
      if (generation == null) {
        rows.removeAll();
      } else if (generation >= rows.generation()) {
        rows.removeAll();
        rows.setGeneration(isHome ? generation + 1 : 0);
      }
      return new byte[0];
    }
  }

  /** Reads a {@link SetAsideEvent#LIST} of those behind an event. It is empty only at the end. */
  record ListSetAside(String group, GroupPosition.@Nullable Owed passed) implements GroupCommand {
    private static final int ENOUGH_BYTES = 128 << 10;

    @Override
    public byte[] runOn(SystemRows store, long index) {
      GroupRows rows = new GroupRows(store, group);
      List<GroupRows.Note> notes = rows.notesAfter(passed);
      List<SetAsideEvent> found = new ArrayList<>();
      for (int bytes = 0; found.size() < notes.size() && bytes < ENOUGH_BYTES; ) {
        GroupRows.Note note = notes.get(found.size());
        found.add(new SetAsideEvent(rows.eventOf(note), note.failure(), note.isRetried()));
        bytes += found.get(found.size() - 1).event().weightBytes() + note.failure().length();
      }
      return SetAsideEvent.LIST.toBytes(found);
    }
  }

  /** An event, by its key and its cursor. */
  record Named(String key, Cursor cursor) {}

  /** Has set-aside events delivered again, or discards them. */
  record Resolve(String group, List<Named> events, boolean retries) implements GroupCommand {
    @Override
    public byte[] runOn(SystemRows store, long index) {
      GroupRows rows = new GroupRows(store, group);
      for (Named event : events) {
        GroupRows.Note note = rows.noteOf(event.key, event.cursor);
        if (note != null && retries) {
          rows.put(new GroupRows.Note(note.key(), note.cursor(), note.failure(), true));
        } else if (note != null) {
          rows.remove(event.key, event.cursor);
        }
      }
      return new byte[0];
    }
  }

  /** Throws {@link IllegalArgumentException} unless a group may have that name. */
  static String requireName(String group) {
    if (!NAME.matcher(group).matches()) {
      throw new IllegalArgumentException(
          "a group's name has 1 to 64 letters, digits or any of _ . : / @ -");
    }
    return group;
  }

  private static byte[] mark() {
    return ("\0\0\0\0" + LETTERS).getBytes(StandardCharsets.US_ASCII);
  }

  default byte[] encode() {
    Encoder out = new Encoder(64).putRaw(mark(), 0, Long.BYTES);
    CODEC.encode(this, out);
    return out.toBytes();
  }

  static boolean isIn(byte[] command) {
    return command.length > Long.BYTES
        && command[0] == 0
        && Arrays.equals(command, 0, Long.BYTES, mark(), 0, Long.BYTES);
  }

  /** Why a partition cannot take such a command in a write or a read, or null if it can. */
  static @Nullable String objection(byte[] command, boolean isWrite, boolean isOperator) {
    try {
      GroupCommand asked =
          CODEC.decode(new Decoder(command, Long.BYTES, command.length - Long.BYTES));
      requireName(asked.group());
      if (!isOperator && (asked instanceof ListSetAside || asked instanceof Resolve)) {
        return "set-aside events are for operators";
      }
      return asked.isWrite() == isWrite ? null : "that is not how such a command is sent";
    } catch (MalformedException | IllegalArgumentException bad) {
      return "that is no command for a consumer group: " + bad.getMessage();
    }
  }
}
