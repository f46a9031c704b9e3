package dev.understudy.state.saved;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.rows.Cutter;
import dev.understudy.state.rows.Slot;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a partition's saved heap state: chunks under their checksums, and a head that lists
 * them and holds the last one itself. Equal states have equal rows.
 */
public final class HeapRows {
  private static final int FORMAT = 1;
  private static final byte[] HEAD = {};
  private static final Cutter CUTTER = new Cutter(1 << 10, 16 << 10, 11);

  private final Rows rows;

  /** The chunks that the rows hold, by their keys. */
  private Map<Long, ByteBuffer> stored = new LinkedHashMap<>(0);

  /** A state, and the version of the code that saved it. */
  public record Saved(long version, byte[] state) {}

  /** Unless the group is empty, it must be {@link #read} before it is written. */
  public HeapRows(Rows rows) {
    this.rows = rows;
  }

  /** Empty if nothing has been saved. */
  public static OptionalLong versionIn(Rows rows) {
    byte[] head = rows.get(HEAD);
    return head == null
        ? OptionalLong.empty()
        : OptionalLong.of(new Decoder(head, 1, Long.BYTES).getLong());
  }

  /** Stands for the state that an entry leaves, whatever its version. Null if it changes none. */
  public static @Nullable ByteBuffer digestAfter(Entry entry) {
    byte[] slot = Changes.lastSlot(entry, SystemGroups.heapState(), HEAD);
    byte[] head = slot == null ? null : Slot.value(slot);
    return head == null ? null : ByteBuffer.wrap(head).position(1 + Long.BYTES);
  }

  /** The state in rows that are found by their keys, or null if there is none. */
  public static @Nullable Saved read(Function<byte[], byte @Nullable []> rows) {
    return read(rows, new LinkedHashMap<>());
  }

  public @Nullable Saved read() {
    stored.clear();
    return read(rows::get, stored);
  }

  private static @Nullable Saved read(
      Function<byte[], byte @Nullable []> rows, Map<Long, ByteBuffer> chunks) {
    byte[] row = rows.apply(HEAD);
    if (row == null) {
      return null;
    }
    Decoder head = new Decoder(row);
    Saving.requireFormat(head.getByte(), FORMAT);
    long version = head.getLong();
    Encoder state = new Encoder(row.length);
    for (int left = head.getCount(); left > 0; left--) {
      long key = freeKey(head.getInt(), chunks);
      byte[] chunk = Objects.requireNonNull(rows.apply(Rows.key(key)), "a chunk is missing");
      chunks.put(key, ByteBuffer.wrap(chunk));
      state.putRaw(chunk, 0, chunk.length);
    }
    return new Saved(version, state.putRaw(row, head.position(), head.remaining()).toBytes());
  }

  /** Changes only the rows that differ. The state's array must not change afterwards. */
  public void write(long version, byte[] state) {
    Map<Long, ByteBuffer> chunks = new LinkedHashMap<>();
    int from = 0;
    for (int to = CUTTER.endOfChunk(state, 0);
        to < state.length;
        to = CUTTER.endOfChunk(state, to)) {
      long key = freeKey(Checksums.of(state, from, to - from), chunks);
      ByteBuffer chunk = ByteBuffer.wrap(state, from, to - from);
      chunks.put(key, chunk);
      if (!chunk.equals(stored.remove(key))) {
        rows.put(Rows.key(key), Arrays.copyOfRange(state, from, to));
      }
      from = to;
    }
    stored.keySet().forEach(key -> rows.delete(Rows.key(key)));
    stored = chunks;

    Encoder out = new Encoder(16 + Integer.BYTES * chunks.size() + state.length - from);
    out.putByte(FORMAT).putLong(version).putVar(chunks.size());
    chunks.keySet().forEach(key -> out.putInt((int) (key >>> Integer.SIZE)));
    byte[] head = out.putRaw(state, from, state.length - from).toBytes();
    if (!Arrays.equals(head, rows.get(HEAD))) {
      rows.put(HEAD, head);
    }
  }

  /** The checksum, and then how many earlier chunks have it too. */
  private static long freeKey(int checksum, Map<Long, ByteBuffer> earlier) {
    long key = (long) checksum << Integer.SIZE;
    while (earlier.containsKey(key)) {
      key++;
    }
    return key;
  }
}
