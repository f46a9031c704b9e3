package dev.understudy.state.rows;

import dev.understudy.api.Rows;
import dev.understudy.api.Text;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The row changes of one write, as the log holds them. Where a value repeats a part of the write's
 * command, it quotes that part by its place.
 */
public final class Changes {
  private static final int GROUP = 0;
  private static final int PUT = 1;
  private static final int DELETE = 2;
  private static final int DELETE_RANGE = 3;

  private static final int SHORTEST_QUOTE = 24;

  /** Less than this is logged sooner than it is searched for. */
  private static final int SHORTEST_SEARCHED = 64;

  /** How often the command may be searched in vain, which keeps many large puts linear. */
  private static final int SEARCHES = 4;

  /** Has nothing to quote. */
  private static final Write NO_WRITE = new Write(0, 0, 0, 0, new byte[0]);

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
    Decoder in = new Decoder(out.array(), givenBytes, out.length() - givenBytes);
    givenGroup = apply(write, in, givenGroup, target);
    givenBytes = out.length();
  }

  /** Makes the changes of an entry whose write ran. */
  public static void apply(Entry entry, Groups target) {
    Effect effect = Objects.requireNonNull(entry.effect());
    Decoder in = new Decoder(effect.bytes(), effect.offset(), effect.length());
    apply(Objects.requireNonNullElse(entry.write(), NO_WRITE), in, new byte[0], target);
  }

  public int length() {
    return out.length();
  }

  public byte[] toBytes() {
    return out.toBytes();
  }

  /** The {@link Slot} that an entry's write left in one row, or null if it did not change that. */
  public static byte @Nullable [] lastSlot(Entry entry, byte[] name, byte[] key) {
    Effect effect = Objects.requireNonNull(entry.effect());
    Write write = Objects.requireNonNullElse(entry.write(), NO_WRITE);
    Decoder in = new Decoder(effect.bytes(), effect.offset(), effect.length());
    boolean inGroup = name.length == 0;
    byte[] slot = null;
    while (in.remaining() > 0) {
      int kind = in.getByte();
      int order = compareNext(in, kind == GROUP ? name : key);
      switch (kind) {
        case GROUP -> inGroup = order == 0;
        case PUT -> {
          Text value = readValue(write, in);
          slot = inGroup && order == 0 ? Slot.ofText(value) : slot;
        }
        case DELETE -> slot = inGroup && order == 0 ? Slot.of(null) : slot;
        default -> slot = compareNext(in, key) >= 0 && inGroup && order <= 0 ? Slot.of(null) : slot;
      }
    }
    return slot;
  }

  /** Shows the rows that an entry puts, and with a null value those that it deletes one by one. */
  public static void forEachRow(Entry entry, RowWatcher watcher) {
    Effect effect = Objects.requireNonNull(entry.effect());
    Write write = Objects.requireNonNullElse(entry.write(), NO_WRITE);
    Decoder in = new Decoder(effect.bytes(), effect.offset(), effect.length());
    byte[] name = {};
    while (in.remaining() > 0) {
      int kind = in.getByte();
      byte[] key = in.getBytes();
      switch (kind) {
        case GROUP -> name = key;
        case PUT -> watcher.onRow(name, key, readValue(write, in));
        case DELETE -> watcher.onRow(name, key, null);
        default -> in.skip(in.getCount());
      }
    }
  }

  /** See {@link #forEachRow}. */
  @FunctionalInterface
  public interface RowWatcher {
    void onRow(byte[] group, byte[] key, @Nullable Text value);
  }

  private static int compareNext(Decoder in, byte[] other) {
    int from = in.skip(in.getCount());
    return Arrays.compareUnsigned(in.array(), from, in.position(), other, 0, other.length);
  }

  /** The first group that an effect changes, or an empty name. */
  public static byte[] firstGroup(Effect effect) {
    return effect.length() == 0
        ? new byte[0]
        : new Decoder(effect.bytes(), effect.offset() + 1, effect.length() - 1).getBytes();
  }

  /**
   * Takes the name of the group that the changes begin in, and returns the one that they end in.
   */
  private static byte[] apply(Write write, Decoder in, byte[] firstName, Groups target) {
    byte[] name = firstName;
    Rows rows = null;
    while (in.remaining() > 0) {
      int kind = in.getByte();
      byte[] key = in.getBytes();
      if (kind == GROUP) {
        name = key;
        rows = null;
        continue;
      }
      rows = rows == null ? target.rows(name) : rows;
      switch (kind) {
        case PUT -> rows.put(key, readValue(write, in));
        case DELETE -> rows.delete(key);
        case DELETE_RANGE -> rows.deleteRange(key, in.getBytes());
        default -> throw new MalformedException("a row change of the unknown kind " + kind);
      }
    }
    return name;
  }

  private static Text readValue(Write write, Decoder in) {
    int length = in.getVarInt();
    Text piece = readPiece(write, in);
    if (piece.lengthInBytes() == length) {
      return piece;
    }
    byte[] value = new byte[length];
    piece.copyTo(value, 0);
    for (int at = piece.lengthInBytes(); at < length; at += piece.lengthInBytes()) {
      piece = readPiece(write, in);
      piece.copyTo(value, at);
    }
    return Text.view(value, 0, length);
  }

  private static Text readPiece(Write write, Decoder in) {
    int head = in.getVarInt();
    int length = head >>> 1;
    return (head & 1) == 0
        ? Text.view(in.array(), in.skip(length), length)
        : Text.view(write.bytes(), write.offset() + in.getVarInt(), length);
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
