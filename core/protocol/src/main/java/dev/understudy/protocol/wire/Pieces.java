package dev.understudy.protocol.wire;

import dev.understudy.env.Connection;
import dev.understudy.env.Network;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A long frame that travels as several short ones, so that its receiver sees it coming. Each starts
 * with a byte that is no message's tag.
 */
final class Pieces {
  private static final int BYTES = Channel.PIECE_BYTES;
  private static final byte MORE = -1;
  private static final byte LAST = -2;

  /** A buffer that doubled would leave the heap gaps that are too short for the frame. */
  private final List<byte[]> gathered = new ArrayList<>(0);

  private int gatheredBytes;

  static void send(Connection connection, byte[] frame, int length) {
    byte[] piece = new byte[1 + BYTES];
    for (int at = 0; at < length; at += BYTES) {
      int count = Math.min(BYTES, length - at);
      piece[0] = at + count < length ? MORE : LAST;
      System.arraycopy(frame, at, piece, 1, count);
      connection.send(piece, 1 + count);
    }
  }

  static boolean isPiece(byte[] bytes, int offset, int length) {
    return length > 0 && (bytes[offset] == MORE || bytes[offset] == LAST);
  }

  /** Gives the whole frame, if this piece is its last. */
  @Nullable Decoder add(byte[] bytes, int offset, int length) {
    gatheredBytes += length - 1;
    if (gatheredBytes > Network.MAX_FRAME_BYTES
        || gathered.size() > Network.MAX_FRAME_BYTES / BYTES) {
      throw new MalformedException("the pieces of a frame are too long");
    }
    gathered.add(Arrays.copyOfRange(bytes, offset + 1, offset + length));
    if (bytes[offset] == MORE) {
      return null;
    }
    ByteBuffer frame = ByteBuffer.allocate(gatheredBytes);
    gathered.forEach(frame::put);
    gathered.clear();
    gatheredBytes = 0;
    return new Decoder(frame.array());
  }
}
