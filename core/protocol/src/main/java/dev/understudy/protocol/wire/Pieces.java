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
 * with a byte that is no message's tag. A short piece before the last is followed by the frame's
 * {@link Encoder#putTail tail}, which then gets an array of its own. A receiver may ignore that.
 */
final class Pieces {
  private static final int BYTES = Channel.PIECE_BYTES;
  private static final byte MORE = -1;
  private static final byte LAST = -2;

  /** A buffer that doubled would leave the heap gaps that are too short for the frame. */
  private final List<byte[]> gathered = new ArrayList<>(0);

  private int gatheredBytes;

  /** How many of those come before the tail, or 0. */
  private int headPieces;

  private final TailRoom room;
  private int tailBytes;

  /** Less than all of the tail once that is being dropped. */
  private int keptTailBytes;

  Pieces(TailRoom room) {
    this.room = room;
  }

  static void send(Connection connection, Encoder frame) {
    List<ByteBuffer> parts = frame.parts(0);
    byte[] piece = new byte[1 + BYTES];
    piece[0] = MORE;
    int filled = 1;
    for (int i = 0; i < parts.size(); i++) {
      ByteBuffer part = parts.get(i);
      boolean startsTail = i == parts.size() - 1 && frame.endsWithTail();
      while (part.hasRemaining()) {
        if (filled == piece.length || startsTail) {
          connection.send(piece, filled);
          startsTail = startsTail && filled == piece.length;
          filled = 1;
        } else {
          int count = Math.min(piece.length - filled, part.remaining());
          part.get(piece, filled, count);
          filled += count;
        }
      }
    }
    piece[0] = LAST;
    connection.send(piece, filled);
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
    if (headPieces == 0 || keepsTail(length - 1)) {
      gathered.add(Arrays.copyOfRange(bytes, offset + 1, offset + length));
    }
    if (bytes[offset] == MORE) {
      headPieces = headPieces == 0 && length - 1 < BYTES ? gathered.size() : headPieces;
      return null;
    }
    byte[] head = take(headPieces == 0 ? gathered : gathered.subList(0, headPieces));
    Decoder frame =
        Decoder.ofPieces(head, keptTailBytes == tailBytes ? take(gathered) : null, tailBytes);
    clear();
    return frame;
  }

  private boolean keepsTail(int moreBytes) {
    boolean keeps = keptTailBytes == tailBytes && room.take(moreBytes, keptTailBytes);
    tailBytes += moreBytes;
    if (keeps) {
      keptTailBytes = tailBytes;
    } else {
      dropAfterHead();
    }
    return keeps;
  }

  private void dropAfterHead() {
    gathered.subList(headPieces, gathered.size()).clear();
    room.giveBack(keptTailBytes);
    keptTailBytes = 0;
  }

  /** Forgets the frame that has begun. */
  void clear() {
    headPieces = 0;
    dropAfterHead();
    gatheredBytes = 0;
    tailBytes = 0;
  }

  private static byte[] take(List<byte[]> pieces) {
    ByteBuffer joined = ByteBuffer.allocate(pieces.stream().mapToInt(each -> each.length).sum());
    pieces.forEach(joined::put);
    pieces.clear();
    return joined.array();
  }
}
