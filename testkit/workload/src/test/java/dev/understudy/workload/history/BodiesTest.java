package dev.understudy.workload.history;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BodiesTest {
  private static int packedSize(byte[] bytes) {
    Encoder out = new Encoder(16);
    Bodies.pack(bytes, out);
    assertArrayEquals(bytes, Bodies.unpack(out.array(), new Decoder(out.array())));
    return out.length();
  }

  @Test
  void aBodyOfAnySizePacksIntoAFewBytes() {
    for (int length : new int[] {0, 7, 8, 9, 200, 1_000_000}) {
      String body = Bodies.draw(new Random(length), length);
      assertEquals(length, body.length());
      assertTrue(packedSize(body.getBytes(StandardCharsets.UTF_8)) <= 15);
    }
  }

  @Test
  void aBodyDrawnInPlaceIsTheSameAndPacksWithoutBeingRead() {
    for (int length : new int[] {9, 200, 300_000}) {
      byte[] bytes = new byte[5 + length];
      int filler = Bodies.drawInto(new Random(length), bytes, 5);
      assertEquals(
          Bodies.draw(new Random(length), length),
          new String(bytes, 5, length, StandardCharsets.UTF_8));
      Encoder out = new Encoder(16);
      Bodies.packEndingInFiller(bytes, filler, out);
      assertArrayEquals(bytes, Bodies.unpack(out.array(), new Decoder(out.array())));
    }
  }

  @Test
  void damagedBodiesComeBackAsTheyWere() {
    Random random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      byte[] bytes =
          ("##" + Bodies.draw(random, round % 50) + Bodies.draw(random, round % 31))
              .getBytes(StandardCharsets.UTF_8);
      bytes[random.nextInt(bytes.length)] = (byte) (round % 2 == 0 ? '#' : random.nextInt());
      assertTrue(packedSize(bytes) <= bytes.length + 8);
    }
  }
}
