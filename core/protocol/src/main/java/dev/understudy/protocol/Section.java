package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;

/**
 * A run of one partition's entries, within an entry of its stream. They have the stream's term, and
 * the partition's own indexes.
 *
 * @param termBefore that of the partition's entry before the run, or 0 if there is none
 */
public record Section(int partition, long termBefore, Entries run) {
  /** Whether it goes on from that entry of its partition, or may be among those before it. */
  public boolean fits(long index, long term) {
    if (run.lastIndex() <= index) {
      return run.term() <= term;
    }
    return run.firstIndex() <= index
        ? run.term() == term
        : run.firstIndex() == index + 1 && termBefore == term;
  }

  void encode(Encoder out) {
    out.putVar(partition).putVar(run.term() - termBefore).putVar(run.length());
    out.putRaw(run.array(), run.offset(), run.length());
  }

  /** Takes the term of the stream's entry. The run stays in the decoder's array. */
  static Section decode(Decoder in, long term) {
    int partition = in.getVarInt();
    long termBefore = term - in.getVar();
    int length = in.getCount();
    int offset = in.position();
    long firstIndex = firstIndexIn(in, term);
    int count = Entries.skipFromFirstIndex(in, offset + length, term, firstIndex, false);
    return new Section(
        partition, termBefore, new Entries(term, firstIndex, count, in.array(), offset, length));
  }

  /** Refuses whatever {@link #decode} would. */
  static void skip(Decoder in, long term) {
    in.getVarInt();
    in.getVar();
    int end = in.getCount() + in.position();
    Entries.skipFromFirstIndex(in, end, term, firstIndexIn(in, term), false);
  }

  private static long firstIndexIn(Decoder in, long term) {
    if (in.getLong() != term) {
      throw new MalformedException("a section is not of its entry's term");
    }
    return in.getVar();
  }
}
