package dev.understudy.state.mail;

import dev.understudy.protocol.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The last message taken from each of a source's latest terms before that of its mark. A recovery
 * may go on from entries that a later term had cut off. Their messages are before the mark, and yet
 * new.
 *
 * @param ends in order. Nothing is known of what came before the first.
 * @param open a stamp of the term after them
 */
record TermEnds(List<Stamp> ends, Stamp open) {
  static final byte FORMAT = 2;

  private static final int MOST_KEPT = 32;

  static TermEnds since(Stamp mark) {
    return new TermEnds(List.of(), mark);
  }

  /** They say nothing if the mark has been moved without them. */
  TermEnds before(Stamp mark) {
    return open.hasTermOf(mark) ? this : since(mark);
  }

  /** Whether a message of an earlier term than the open one counts as taken. */
  boolean cover(Stamp stamp) {
    return ends.isEmpty()
        || !stamp.isAfter(ends.get(0))
        || ends.stream().anyMatch(end -> end.hasTermOf(stamp) && !stamp.isAfter(end));
  }

  TermEnds with(Stamp end, Stamp nextOpen) {
    List<Stamp> all = new ArrayList<>(ends);
    all.removeIf(end::hasTermOf);
    all.add(end);
    all.sort(null);
    return new TermEnds(all.subList(Math.max(0, all.size() - MOST_KEPT), all.size()), nextOpen);
  }

  TermEnds restored() {
    return new TermEnds(ends.stream().map(Stamp::restored).toList(), open.restored());
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(1 + (1 + ends.size()) * Stamp.BYTES);
    open.put(out.put(FORMAT));
    ends.forEach(end -> end.put(out));
    return out.array();
  }

  static TermEnds decode(byte[] value) {
    if (value.length <= 1 || (value.length - 1) % Stamp.BYTES != 0 || value[0] != FORMAT) {
      throw new MalformedException("the ends of a source's terms have a format that is not known");
    }
    ByteBuffer in = ByteBuffer.wrap(value).position(1);
    Stamp open = Stamp.get(in);
    List<Stamp> ends = new ArrayList<>();
    while (in.hasRemaining()) {
      ends.add(Stamp.get(in));
    }
    return new TermEnds(ends, open);
  }
}
