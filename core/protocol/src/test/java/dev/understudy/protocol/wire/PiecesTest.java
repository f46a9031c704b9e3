package dev.understudy.protocol.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Connection;
import dev.understudy.env.Identity;
import dev.understudy.env.Rights;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long array crosses a link without a second copy on either heap. */
class PiecesTest implements Connection {
  private final byte[] tail = new byte[Encoder.SHARED_BYTES];
  private final List<byte[]> sent = new ArrayList<>();
  private final TailRoom room = new TailRoom();

  PiecesTest() {
    new Random(1).nextBytes(tail);
  }

  private Encoder fill(Encoder out, int earlierBytes) {
    int start = out.putRaw(new byte[earlierBytes], 0, earlierBytes).beginSized();
    out.putTail(tail).endSized(start);
    return out;
  }

  private static Decoder feed(Pieces receiver, List<byte[]> pieces) {
    Decoder frame = null;
    for (byte[] piece : pieces) {
      frame = receiver.add(piece, 0, piece.length);
    }
    return frame;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Channel.PIECE_BYTES - 9, Channel.PIECE_BYTES - 8, Channel.PIECE_BYTES})
  void aTailArrivesInAnArrayOfItsOwn(int earlierBytes) {
    Encoder out = fill(Encoder.sharing(0), earlierBytes);
    Pieces.send(this, out);
    Decoder in = feed(new Pieces(room), sent);

    in.skip(earlierBytes);
    assertArrayEquals(tail, in.getSized().getTail());
    assertEquals(0, in.remaining());
    assertTrue(out.array().length + in.array().length < tail.length / 10);
  }

  @Test
  void aReceiverThatOnlyJoinsThePiecesGetsTheUsualFrame() {
    Pieces.send(this, fill(fill(Encoder.sharing(0), 5), 7));
    Encoder joined = new Encoder(0);
    sent.forEach(piece -> joined.putRaw(piece, 1, piece.length - 1));

    assertArrayEquals(fill(fill(new Encoder(0), 5), 7).toBytes(), joined.toBytes());
  }

  @Test
  void aSenderThatMarksNoTailIsUnderstood() {
    Pieces.send(this, fill(new Encoder(0), 0));

    assertArrayEquals(tail, feed(new Pieces(room), sent).getSized().getTail());
  }

  @Test
  void aTailIsDroppedWhileAnotherTakesTheRoom() {
    room.mostBytes = () -> tail.length / 2;
    Pieces.send(this, fill(Encoder.sharing(0), 0));
    Pieces first = new Pieces(room);
    Pieces second = new Pieces(room);
    feed(first, sent.subList(0, 100));

    assertNull(feed(second, sent).getSized().getTail());
    assertArrayEquals(tail, feed(first, sent.subList(100, sent.size())).getSized().getTail());
    feed(first, sent.subList(0, 100));
    first.clear();
    assertArrayEquals(tail, feed(second, sent).getSized().getTail());
  }

  @Override
  public void send(byte[] frame, int length) {
    sent.add(Arrays.copyOf(frame, length));
  }

  @Override
  public long backlogBytes() {
    return 0;
  }

  @Override
  public void setReading(boolean reading) {}

  @Override
  public Identity identity() {
    return Identity.any(Rights.ALL);
  }

  @Override
  public void close() {}
}
