package dev.understudy.state.runs.file;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Levels;
import java.util.Arrays;

/**
 * The row that a shared run has for each of its partitions.
 *
 * <pre>
 * row    [mark:8 through:var] request-ids
 * </pre>
 *
 * @param throughIndex the layers above hold every later change, or 0 if the row does not say
 */
public record SharedIds(long throughIndex, byte[] ids) {
  /** Request ids begin with a time, which has passed, and so is never this. */
  private static final long HAS_INDEX = Long.MAX_VALUE;

  byte[] encode(int level) {
    if (level < Levels.FOURTH) {
      return ids;
    }
    Encoder out = new Encoder(2 * Long.BYTES + ids.length).putLong(HAS_INDEX).putVar(throughIndex);
    return out.putRaw(ids, 0, ids.length).toBytes();
  }

  static SharedIds decode(byte[] row) {
    Decoder in = new Decoder(row);
    if (row.length < Long.BYTES || in.getLong() != HAS_INDEX) {
      return new SharedIds(0, row);
    }
    long index = in.getVar();
    return new SharedIds(index, Arrays.copyOfRange(row, in.position(), row.length));
  }
}
