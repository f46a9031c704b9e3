package dev.understudy.process;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.process.support.Json;
import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void halfASurrogatePairIsEscapedAndAWholeOneIsNot() {
    String whole = Character.toString(0x1F600);
    assertEquals('"' + whole + "\\uD83D" + '"', Json.line(whole + whole.charAt(0)));
  }
}
