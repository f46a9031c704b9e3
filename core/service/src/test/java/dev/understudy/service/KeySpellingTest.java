package dev.understudy.service;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.api.Key;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.service.schema.Schema;
import org.junit.jupiter.api.Test;

class KeySpellingTest {
  interface Numbered {
    @Write
    default void pay(@Key long account) {}
  }

  interface Named {
    @Write
    default void pay(@Key String account) {}
  }

  record ByNumber(Store store) implements Numbered {}

  record ByName(Store store) implements Named {}

  @Test
  void aNumberHasOneSpelling() {
    Schema schema = Services.bind(ByNumber.class).description();

    assertEquals("42", schema.keySpelled("00042"));
    assertThrows(IllegalArgumentException.class, () -> schema.requireUsualSpelling("+42"));
    assertThrows(IllegalArgumentException.class, () -> schema.keySpelled("ann"));
  }

  @Test
  void textStaysText() {
    assertEquals("00042", Services.bind(ByName.class).description().keySpelled("00042"));
  }
}
