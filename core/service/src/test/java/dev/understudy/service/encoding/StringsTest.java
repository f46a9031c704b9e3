package dev.understudy.service.encoding;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class StringsTest {
  @Test
  void halfAPairComesBackFromAnyPlaceInAText() {
    for (String filler : List.of("a", "é", "?", "\uD83D\uDE00")) {
      for (String odd : List.of("\uD83D", "\uDE00", "?", "")) {
        for (int before = 0; before < 20; before++) {
          for (int after = 0; after < 20; after++) {
            String text = filler.repeat(before) + odd + filler.repeat(after);
            Encoder out = new Encoder(0);
            Strings.write(text, out);
            assertEquals(text, Strings.read(new Decoder(out.toBytes())));
          }
        }
      }
    }
  }
}
