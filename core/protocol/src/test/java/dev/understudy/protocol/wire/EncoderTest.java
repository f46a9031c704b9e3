package dev.understudy.protocol.wire;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class EncoderTest {
  @Test
  void theMostChangesOfAWriteTakeLittleMoreThanTheirSize() {
    Encoder out = new Encoder(96);
    while (out.length() < 16_000_000) {
      out.putBytes(new byte[100_000]);
    }
    assertTrue(out.array().length < 1.1 * out.length(), out.array().length + " bytes");
  }

  @Test
  void aFieldBehindLargeRowsDoesNotDoubleTheirRoom() {
    byte[] row = new byte[4 << 20];
    Encoder out = new Encoder(256).putBytes(row).putBytes(row).putLong(1);

    assertTrue(out.array().length < 1.3 * out.length(), out.array().length + " bytes");
  }
}
