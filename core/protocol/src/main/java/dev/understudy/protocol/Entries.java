package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Recoded;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Consecutive entries of one partition and term, encoded back to back. A primary encodes a turn's
 * writes once, and the bytes pass through links and logs as they are until they are applied.
 *
 * @param array holds them from the offset on for that length. It is never changed, so that commands
 *     can be read in place.
 */
public record Entries(long term, long firstIndex, int count, byte[] array, int offset, int length)
    implements Recoded<Entries.Whole> {
  /** A run ends with the entry that takes it past this size. */
  public static final int FULL_BYTES = 32 << 10;

  private static final int UNCOPIED_BYTES = 512 << 10;

  /** Stands in a message for a run that its receiver had no room for. */
  public static final Entries DROPPED = new Entries(0, 0, 0, new byte[0]);

  public Entries(long term, long firstIndex, int count, byte[] bytes) {
    this(term, firstIndex, count, bytes, 0, bytes.length);
  }

  /** A run as archives and messages have it. */
  public record Whole(long term, long firstIndex, int count, byte[] bytes) {}

  public Entries(Whole run) {
    this(run.term, run.firstIndex, run.count, run.bytes);
  }

  @Override
  public Whole recoded() {
    return new Whole(term, firstIndex, count, bytes());
  }

  /** The entries in an array of their own. That takes a copy only for a {@link Section}'s. */
  public byte[] bytes() {
    return length == array.length ? array : Arrays.copyOfRange(array, offset, offset + length);
  }

  public boolean isDropped() {
    return count == 0;
  }

  public static Entries of(Entry entry) {
    return of(List.of(entry)).get(0);
  }

  /** Encodes consecutive entries in as few runs as their terms and sizes allow. */
  public static List<Entries> of(List<Entry> entries) {
    List<Entries> runs = new ArrayList<>();
    Encoder out = Encoder.sharing(256);
    for (int next = 0; next < entries.size(); ) {
      Entry first = entries.get(next);
      int start = next;
      out.clear();
      while (next < entries.size()
          && entries.get(next).term() == first.term()
          && out.wholeLength() < FULL_BYTES) {
        entries.get(next++).encode(out);
      }
      runs.add(new Entries(first.term(), first.index(), next - start, out.toBytes()));
    }
    return runs;
  }

  /** Joins consecutive runs as far as their terms and sizes allow. */
  public static List<Entries> joined(List<Entries> parts) {
    List<Entries> runs = new ArrayList<>(1);
    for (int next = 0; next < parts.size(); ) {
      Entries first = parts.get(next);
      int start = next;
      int length = 0;
      while (next < parts.size()
          && parts.get(next).term == first.term
          && length < FULL_BYTES
          && (length == 0 || parts.get(next).length < UNCOPIED_BYTES)) {
        length += parts.get(next++).length;
      }
      if (next - start == 1) {
        runs.add(first);
        continue;
      }
      ByteBuffer all = ByteBuffer.allocate(length);
      parts.subList(start, next).forEach(part -> all.put(part.array, part.offset, part.length));
      int count = (int) (parts.get(next - 1).lastIndex() - first.firstIndex + 1);
      runs.add(new Entries(first.term, first.firstIndex, count, all.array()));
    }
    return runs;
  }

  /** Takes the bytes of a run from another node, refusing whatever could not be applied. */
  public static Entries parse(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    long term = in.getLong();
    long firstIndex = in.getVar();
    return new Entries(
        term, firstIndex, skipFromFirstIndex(in, bytes.length, term, firstIndex, true), bytes);
  }

  /** Checks the rest of a run that ends at that position, and returns the number of its entries. */
  static int skipFromFirstIndex(
      Decoder in, int end, long term, long firstIndex, boolean mayHaveSections) {
    Entry.skipAfterIndex(in, term, mayHaveSections);
    int count = 1;
    for (; in.position() < end; count++) {
      if (in.getLong() != term || in.getVar() != firstIndex + count) {
        throw new MalformedException("the entries of a run do not follow one another");
      }
      Entry.skipAfterIndex(in, term, mayHaveSections);
    }
    if (in.position() != end) {
      throw new MalformedException("an entry reaches beyond its run");
    }
    return count;
  }

  public long lastIndex() {
    return firstIndex + count - 1;
  }

  /** About what the run takes in memory, for limits. */
  public int weightBytes() {
    return 48 + length;
  }

  /** A decoder that stands before the entry with that index, for {@link Entry#view}. */
  public Decoder at(long index) {
    Decoder in = new Decoder(array, offset, length);
    for (long skipped = firstIndex; skipped < index; skipped++) {
      Entry.skip(in);
    }
    return in;
  }

  /** The part that starts with an index in this run. */
  public Entries from(long index) {
    if (index == firstIndex) {
      return this;
    }
    byte[] rest = Arrays.copyOfRange(array, at(index).position(), offset + length);
    return new Entries(term, index, (int) (lastIndex() - index + 1), rest);
  }

  /** The part that ends with an index in this run. */
  public Entries through(long index) {
    if (index == lastIndex()) {
      return this;
    }
    byte[] start = Arrays.copyOfRange(array, offset, at(index + 1).position());
    return new Entries(term, firstIndex, (int) (index - firstIndex + 1), start);
  }

  /** The entries, whose commands and changes stay in the run's bytes. */
  public Entry[] decode() {
    Decoder in = new Decoder(array, offset, length);
    Entry[] entries = new Entry[count];
    for (int i = 0; i < count; i++) {
      entries[i] = Entry.view(in);
    }
    return entries;
  }

  @Override
  public String toString() {
    return Arrays.toString(decode());
  }
}
