package dev.understudy.state.rows;

import static dev.understudy.state.rows.ChangeCursor.DELETE;
import static dev.understudy.state.rows.ChangeCursor.DELETE_RANGE;
import static dev.understudy.state.rows.ChangeCursor.GROUP;
import static dev.understudy.state.rows.ChangeCursor.PUT;

import dev.understudy.api.Rows;
import dev.understudy.api.Text;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The row changes of one write, as the log holds them. Where a value repeats a part of the write's
 * command, it quotes that part by its place.
 */
public final class Changes {

  private static final int SHORTEST_QUOTE = 24;

  /** Less than this is logged sooner than it is searched for. */
  private static final int SHORTEST_SEARCHED = 64;

  /** How often the command may be searched in vain, which keeps many large puts linear. */
  private static final int SEARCHES = 4;

  static final byte[] NO_NAME = {};

  /** Has nothing to quote. */
  static final Write NO_WRITE = new Write(0, 0, 0, 0, new byte[0]);

  private final Write write;
  private final Encoder out = new Encoder(96);
  private byte @Nullable [] group;
  private long searchBytesLeft;
  private int searchFrom;
  private int givenBytes;
  private byte[] givenGroup = {};

  /** For an entry that has no write of its own. */
  public Changes() {
    this(NO_WRITE);
  }

  public Changes(Write write) {
    this.write = write;
    searchBytesLeft = (long) SEARCHES * write.length();
  }

  public void put(byte[] name, byte[] key, byte[] value) {
    begin(PUT, name, key).putVar(value.length);
    putPieces(value, 0, value.length);
  }

  public void delete(byte[] name, byte[] key) {
    begin(DELETE, name, key);
  }

  public void deleteRange(byte[] name, byte[] from, byte[] to) {
    begin(DELETE_RANGE, name, from).putBytes(to);
  }

  /** Whether the last change was in that group, so that its name need not be logged again. */
  public boolean isIn(byte[] name) {
    return Arrays.equals(name, group);
  }

  public Effect toEffect(byte[] result) {
    return new Effect(Effect.Kind.RAN, result, out.array(), 0, out.length());
  }

  /** Makes the changes that came since the last time. */
  public void giveNewTo(Groups target) {
    givenGroup =
        apply(
            new ChangeCursor(write, out.array(), givenBytes, out.length() - givenBytes),
            givenGroup,
            target);
    givenBytes = out.length();
  }

  /** Makes the changes of an entry whose write ran. */
  public static void apply(Entry entry, Groups target) {
    target.apply(ChangeCursor.of(entry));
  }

  public int length() {
    return out.length();
  }

  public byte[] toBytes() {
    return out.toBytes();
  }

  /** The {@link Slot} that an entry's write left in one row, or null if it did not change that. */
  public static byte @Nullable [] lastSlot(Entry entry, byte[] name, byte[] key) {
    boolean inGroup = name.length == 0;
    byte[] slot = null;
    for (ChangeCursor change = ChangeCursor.of(entry); change.next(); ) {
      int order = change.compareKey(change.kind == GROUP ? name : key);
      switch (change.kind) {
        case GROUP -> inGroup = order == 0;
        case PUT -> slot = inGroup && order == 0 ? Slot.ofText(change.value()) : slot;
        case DELETE -> slot = inGroup && order == 0 ? Slot.of(null) : slot;
        default ->
            slot = inGroup && order <= 0 && change.compareValue(key) >= 0 ? Slot.of(null) : slot;
      }
    }
    return slot;
  }

  /** Shows the rows that an entry puts, and with a null value those that it deletes one by one. */
  public static void forEachRow(Entry entry, RowWatcher watcher) {
    byte[] name = {};
    for (ChangeCursor change = ChangeCursor.of(entry); change.next(); ) {
      if (change.kind == GROUP) {
        name = change.key();
      } else if (change.kind != DELETE_RANGE) {
        watcher.onRow(name, change.key(), change.kind == PUT ? change.value() : null);
      }
    }
  }

  /** An entry's changes outside some groups, in a form that is only good for comparing. */
  public static byte[] outside(Entry entry, Predicate<byte[]> isLeftOut) {
    Encoder out = new Encoder(256);
    byte[] name = {};
    for (ChangeCursor change = ChangeCursor.of(entry); change.next(); ) {
      if (change.kind == GROUP) {
        name = change.key();
      } else if (!isLeftOut.test(name)) {
        out.putByte(change.kind).putBytes(name).putBytes(change.key());
        out.putBytes(change.kind == DELETE ? NO_NAME : change.value().toBytes());
      }
    }
    return out.toBytes();
  }

  /** See {@link #forEachRow}. */
  @FunctionalInterface
  public interface RowWatcher {
    void onRow(byte[] group, byte[] key, @Nullable Text value);
  }

  /** The first group that an effect changes, or an empty name. */
  public static byte[] firstGroup(Effect effect) {
    int at = effect.offset() + 2;
    // It is only a hint, so a name whose length takes several bytes is left out.
    int length = effect.length() < 2 ? 0 : Math.min(effect.bytes()[at - 1], effect.length() - 2);
    return length <= 0 ? NO_NAME : Arrays.copyOfRange(effect.bytes(), at, at + length);
  }

  /**
   * Takes the name of the group that the changes begin in, and returns the one that they end in.
   */
  static byte[] apply(ChangeCursor change, byte[] firstName, Groups target) {
    byte[] name = firstName;
    Rows rows = null;
    while (change.next()) {
      if (change.kind == GROUP) {
        name = change.key();
        rows = null;
        continue;
      }
      rows = rows == null ? target.rows(name) : rows;
      switch (change.kind) {
        case PUT -> rows.put(change.key(), change.value());
        case DELETE -> rows.delete(change.key());
        default -> rows.deleteRange(change.key(), change.value().toBytes());
      }
    }
    return name;
  }

  private Encoder begin(int kind, byte[] name, byte[] key) {
    if (!isIn(name)) {
      group = name;
      out.putByte(GROUP).putBytes(name);
    }
    return out.putByte(kind).putBytes(key);
  }

  /** Quotes what surrounds the middle of that part of a value, and then tries either side. */
  private void putPieces(byte[] value, int from, int to) {
    int middle = (from + to - SHORTEST_QUOTE) / 2;
    int found = to - from < SHORTEST_QUOTE ? -1 : find(value, middle, to, to - from);
    if (found < 0) {
      out.putVar((long) (to - from) << 1).putRaw(value, from, to - from);
      return;
    }
    byte[] command = write.bytes();
    int most = Math.min(to - middle, write.offset() + write.length() - found);
    int differs = Arrays.mismatch(value, middle, middle + most, command, found, found + most);
    int end = middle + (differs < 0 ? most : differs);
    int before =
        sharedBefore(value, middle, found, Math.min(middle - from, found - write.offset()));
    if (middle - before > from) {
      putPieces(value, from, middle - before);
    }
    out.putVar((long) (end - middle + before) << 1 | 1).putVar(found - before - write.offset());
    if (end < to) {
      putPieces(value, end, to);
    }
  }

  private int sharedBefore(byte[] value, int inValue, int inCommand, int most) {
    byte[] command = write.bytes();
    if (Arrays.equals(value, inValue - most, inValue, command, inCommand - most, inCommand)) {
      return most;
    }
    int shared = 0;
    while (value[inValue - shared - 1] == command[inCommand - shared - 1]) {
      shared++;
    }
    return shared;
  }

  /** Where the command's array has the shortest quote from a place in a value, or -1. */
  private int find(byte[] value, int at, int to, int partBytes) {
    int places = partBytes < SHORTEST_SEARCHED ? 0 : write.length() - SHORTEST_QUOTE + 1;
    // Most often a body ends both the command and the value.
    int likely = write.length() - (to - at);
    if (likely >= 0 && matches(value, at, likely)) {
      return write.offset() + likely;
    }
    for (int tried = 0; tried < places && searchBytesLeft-- > 0; tried++) {
      if (matches(value, at, searchFrom)) {
        return write.offset() + searchFrom;
      }
      searchFrom = searchFrom + 1 == places ? 0 : searchFrom + 1;
    }
    return -1;
  }

  private boolean matches(byte[] value, int at, int place) {
    int start = write.offset() + place;
    return Words.get(value, at) == Words.get(write.bytes(), start)
        && Arrays.equals(
            value, at, at + SHORTEST_QUOTE, write.bytes(), start, start + SHORTEST_QUOTE);
  }
}
