package dev.understudy.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryTest {
  @ParameterizedTest
  @CsvSource({"-60000, false", "-4295027296, true"})
  void aReleasedOpeningKeepsItsRulesWhenItIsEncodedAnew(long stored, boolean areSecond) {
    Encoder released = new Encoder(32).putLong(2).putVar(7).putLong(99).putVar(stored).putByte(0);
    Entry opening = Entry.view(new Decoder(released.toBytes()));
    Entry next = new Entry(2, 8, 100, 1, null);

    Entry[] again = Entries.parse(Entries.of(List.of(opening, next)).get(0).bytes()).decode();

    assertEquals(new IdRules(60_000, areSecond), again[0].idRules());
    assertEquals(0, again[0].elapsedMillis());
    assertEquals(next, again[1]);
  }
}
