package dev.understudy.service.encoding;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;
import java.util.Set;
import java.util.SortedSet;
import java.util.Spliterator;

/**
 * How a set or map keeps its keys. A saved state notes it by padding the count with as many bytes
 * as the constant's position. That leaves the number as it is, so whatever reads other values reads
 * a state too.
 */
public enum KeyArrangement {
  /** A hash table, a tree with a comparator of its own, or anything outside a saved state. */
  UNKNOWN,

  /** In the order in which they were added. */
  LINKED,

  /** In their natural order. */
  SORTED;

  private static final KeyArrangement[] ALL = values();
  private static final int GOES_ON = 0x80;

  /** A view, such as an unmodifiable one, shows its kind only through its spliterator. */
  static KeyArrangement of(Set<?> keys) {
    if (keys instanceof SortedSet<?> tree) {
      return tree.comparator() == null ? SORTED : UNKNOWN;
    }
    Spliterator<?> traits = keys.spliterator();
    if (traits.hasCharacteristics(Spliterator.SORTED)) {
      return traits.getComparator() == null ? SORTED : UNKNOWN;
    }
    return traits.hasCharacteristics(Spliterator.ORDERED) ? LINKED : UNKNOWN;
  }

  void writeCount(int count, Encoder out) {
    out.putVar(count);
    for (int left = ordinal(); left > 0; left--) {
      out.array()[out.length() - 1] |= (byte) GOES_ON;
      out.putByte(0);
    }
  }

  /** That of the count which has just been read from a position. */
  public static KeyArrangement ofCount(Decoder in, int start) {
    int padding = 0;
    for (int at = in.position() - 1; at > start && (in.array()[at] & (GOES_ON - 1)) == 0; at--) {
      padding++;
    }
    return Records.choose(ALL, padding);
  }
}
