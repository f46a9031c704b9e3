package dev.understudy.state.machine;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.rows.Changes;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A full copy that waits beside a standby's old rows, on every replica. Its pieces are the steps
 * that load it, numbered from 0.
 */
public final class StagedCopy {
  private static final byte[] GROUP = SystemGroups.ofPartition(SystemGroups.Space.MIRRORED);
  private static final byte[] FIRST = {2};
  private static final byte[] BEYOND = {3};

  /** A step can be longer than a row may be. */
  private static final int PART_BYTES = 1 << 20;

  private StagedCopy() {}

  /** One step of the copy. */
  public record Piece(long number, MirrorStep step) {
    /** Takes the result of a {@link ReadStaged}. */
    public static Piece decode(byte[] found) {
      Decoder in = new Decoder(found);
      return new Piece(in.getLong(), (MirrorStep) SystemCodec.decode(in));
    }

    /** The first takes the place of whatever an earlier attempt has left. */
    public Changes storing() {
      Changes changes = number == 0 ? removal() : new Changes();
      byte[] bytes = step.encode();
      for (int from = 0; from < bytes.length; from += PART_BYTES) {
        changes.put(
            GROUP,
            keyOf(number, from),
            Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + PART_BYTES)));
      }
      return changes;
    }

    /** Rows leave the copy as they are loaded. Ids stay, since each attempt loads them all. */
    public MirrorStep loading() {
      if (step.kind() == MirrorStep.Kind.COPY_ENDS) {
        return step.and(removal());
      }
      Changes changes = new Changes();
      if (step.ids().length == 0) {
        changes.deleteRange(GROUP, keyOf(number, 0), keyOf(number, Integer.MAX_VALUE));
      }
      return step.and(changes);
    }
  }

  public static Changes removal() {
    Changes changes = new Changes();
    changes.deleteRange(GROUP, FIRST, BEYOND);
    return changes;
  }

  public static void removeFrom(SystemRows rows) {
    rows.system(GROUP).deleteRange(FIRST, BEYOND);
  }

  static byte[] firstPieceIn(SystemRows rows, long from) {
    Encoder found = new Encoder(256);
    rows.system(GROUP)
        .ascend(
            keyOf(from, 0),
            BEYOND,
            (key, part) -> {
              ByteBuffer fields = ByteBuffer.wrap(key).position(FIRST.length);
              long number = fields.getLong();
              if (found.length() == 0) {
                found.putLong(number);
              } else if (fields.getInt() == 0) {
                return false;
              }
              found.putRaw(part, 0, part.length);
              return true;
            });
    return found.toBytes();
  }

  private static byte[] keyOf(long number, int offset) {
    return ByteBuffer.allocate(FIRST.length + Long.BYTES + Integer.BYTES)
        .put(FIRST)
        .putLong(number)
        .putInt(offset)
        .array();
  }
}
