package dev.understudy.state.runs.shipping;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;

/**
 * The first byte of each block of a copy of runs. After the head come shards, of each the tiers
 * from the lowest up, and of each the pieces in order.
 */
enum Shipped {
  /** The format's version, and what the copy is of. */
  HEAD,
  /** A run begins: its name, and about how long it is. */
  RUN,
  /** Its next bytes. */
  BYTES,
  /** It ends, with its row of the sender's list. */
  PIECE,
  /** The name of a piece that the receiver has from an earlier attempt. */
  KNOWN_PIECE,
  /** The pieces since the last are a tier. */
  TIER,
  /** The tiers since the last are a shard: whether it is shared, and its partitions' positions. */
  SHARD,
  END;

  static final int VERSION = 1;

  /** No block of a copy of rows begins with as much. */
  private static final int FIRST_TAG = 0x40;

  private static final Shipped[] ALL = values();

  static boolean isHead(byte[] block) {
    return block.length > 0 && block[0] == HEAD.tag();
  }

  static Shipped read(Decoder in) {
    int tag = in.getByte();
    if (tag < FIRST_TAG) {
      throw new MalformedException("a copy of runs has a block of another kind");
    }
    return Records.choose(ALL, tag - FIRST_TAG);
  }

  byte tag() {
    return (byte) (FIRST_TAG + ordinal());
  }

  Encoder begin() {
    return new Encoder(64).putByte(tag());
  }
}
