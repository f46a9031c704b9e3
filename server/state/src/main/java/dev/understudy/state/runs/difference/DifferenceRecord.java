package dev.understudy.state.runs.difference;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;

/** The first byte of each record of a difference. A block has whole records. */
enum DifferenceRecord {
  /**
   * The format's version, what the copy is of, the hour of the oldest change, every partition's
   * position, and those of the floors. A partition without a floor comes whole, and one that is
   * still at it does not come.
   */
  HEAD,
  /** A partition begins, with its number. */
  PARTITION,
  /** The next bytes of its request ids. */
  IDS,
  /** A group begins, with its key. */
  GROUP,
  /** A key and its value. */
  ROW,
  /** A key. */
  DELETED,
  /** Two keys, and for each whether the range has its bound after it. */
  GAP,
  END;

  static final int VERSION = 1;

  private static final DifferenceRecord[] ALL = values();

  static DifferenceRecord read(Decoder in) {
    return Records.choose(ALL, in.getByte());
  }

  Encoder begin(Encoder out) {
    return out.putByte(ordinal());
  }
}
