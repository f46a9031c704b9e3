package dev.understudy.protocol.wire;

import dev.understudy.env.Connection;
import dev.understudy.env.Network;
import org.jspecify.annotations.Nullable;

/**
 * A long frame that travels as several short ones, so that its receiver sees it coming. Each starts
 * with a byte that is no message's tag.
 */
final class Pieces {
  private static final int BYTES = Channel.PIECE_BYTES;
  private static final byte MORE = -1;
  private static final byte LAST = -2;

  private @Nullable Encoder gathered;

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
    Encoder frame = gathered == null ? new Encoder(Channel.FULL_BYTES + BYTES) : gathered;
    if (frame.length() + length - 1 > Network.MAX_FRAME_BYTES) {
      throw new MalformedException("the pieces of a frame are too long");
    }
    frame.putRaw(bytes, offset + 1, length - 1);
    gathered = bytes[offset] == MORE ? frame : null;
    return gathered == null ? new Decoder(frame.array(), 0, frame.length()) : null;
  }
}
