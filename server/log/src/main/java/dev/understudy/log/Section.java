package dev.understudy.log;

import dev.understudy.protocol.Entries;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;

/**
 * Consecutive entries of one partition and term, as a batch stores them. A section has its own
 * checksum so that it can be read without its batch.
 *
 * @param offset where it starts in the bytes that it was parsed from
 */
record Section(
    int partition, long firstIndex, long term, int count, int offset, int length, int entriesAt) {
  /** Leaves room for arithmetic on indexes that came from a disk. */
  static final long MAX_INDEX = 1L << 62;

  /** A section ends with the run that takes it past this size. */
  private static final int FULL_BYTES = 64 << 10;

  private static final int CHECKSUM_BYTES = 4;

  /**
   * Writes one section that starts at an index and takes as much of the range as it can.
   *
   * @param runs gives the run that holds an index; one of them ends with the range
   * @return the index that follows it
   */
  static long write(
      Encoder out, CRC32C crc, int partition, long first, long last, LongFunction<Entries> runs) {
    int start = out.length();
    int before = out.wholeLength();
    Entries run = runs.apply(first);
    long term = run.term();
    out.putInt(0).putInt(0).putInt(0).putVar(partition).putVar(first).putVar(term);
    long next = first;
    while (run != null && run.term() == term) {
      byte[] bytes = run.from(next).bytes();
      out.putShared(bytes, 0, bytes.length);
      next = run.lastIndex() + 1;
      run = next <= last && out.wholeLength() - before < FULL_BYTES ? runs.apply(next) : null;
    }
    int length = out.wholeLength() - before;
    out.setInt(start + 4, length);
    out.setInt(start + 8, (int) (next - first));
    crc.reset();
    out.feed(crc, start + CHECKSUM_BYTES);
    out.setInt(start, (int) crc.getValue());
    return next;
  }

  /** Reads the head of a section, and passes over its entries. */
  static Section parse(Decoder in) {
    Section section = parseHead(in);
    in.skip(section.length - (in.position() - section.offset));
    return section;
  }

  static Section parseHead(Decoder in) {
    int offset = in.skip(CHECKSUM_BYTES);
    int length = in.getInt();
    int count = in.getInt();
    Section section =
        new Section(in.getVarInt(), in.getVar(), in.getVar(), count, offset, length, in.position());
    if (count < 1 || count > length || section.firstIndex < 1 || section.firstIndex > MAX_INDEX) {
      throw new MalformedException("a section has impossible indexes");
    }
    return section;
  }

  long lastIndex() {
    return firstIndex + count - 1;
  }

  /** Checks the checksum and the entries. */
  Entries run(byte[] bytes) {
    // The copy keeps an entry from pinning all that was read with its section.
    return run(bytes, Arrays.copyOfRange(bytes, entriesAt, offset + length));
  }

  /** The same, where the entries have been read apart from the head. */
  Entries run(byte[] head, byte[] entries) {
    CRC32C crc = new CRC32C();
    crc.update(head, offset + CHECKSUM_BYTES, entriesAt - offset - CHECKSUM_BYTES);
    crc.update(entries);
    if (new Decoder(head, offset, CHECKSUM_BYTES).getInt() != (int) crc.getValue()) {
      throw new MalformedException("a section fails its checksum");
    }
    Entries run = Entries.parse(entries);
    if (run.firstIndex() != firstIndex || run.term() != term || run.count() != count) {
      throw new MalformedException("an entry is not where its section says");
    }
    return run;
  }
}
