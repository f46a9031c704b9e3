package dev.understudy.service;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Setting;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.service.call.Contract;
import dev.understudy.service.schema.Schemas;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeclarationTest {
  record Tree(List<Tree> children) {}

  interface Mistaken {
    @Write
    void keyless(String user);

    @Write
    void odd(@Key String user, Thread thread);

    @Read
    int twice(@Key String user);

    @Read
    int twice(@Key String user, int more);

    int unmarked(@Key String user);

    @Read
    Tree endless(@Key String user);

    @Read
    int roughKey(@Key double user);
  }

  @Test
  void everyMistakeIsNamedWithItsCure() {
    String text = refusal(() -> Contract.of(Mistaken.class));
    for (String wanted :
        List.of(
            "Mistaken.keyless: it has 0 keys. Mark exactly one parameter with @Key",
            "Mistaken.odd: java.lang.Thread is not supported. Use a primitive",
            "as in @Read(\"twice2\")",
            "Mistaken.unmarked: it needs exactly one of @Write",
            "contains itself",
            "Mistaken.roughKey: its @Key must be a String")) {
      assertTrue(text.contains(wanted), text);
    }
  }

  interface Tiny {
    @Read
    default int size(@Key String user) {
      return 0;
    }
  }

  static final class Stateless implements Tiny {}

  record Needy(Store store, Thread thread) implements Tiny {}

  record Limited(Store store, @Setting(name = "limit", orElse = "3") int limit) implements Tiny {
    Limited {
      if (limit < 0) {
        throw new IllegalArgumentException("negative limit");
      }
    }
  }

  @Test
  void aClassMustSayWhereItsStateIsAndAskOnlyForWhatCanBeGiven() {
    assertTrue(refusal(() -> Services.bind(Stateless.class)).contains("implement HeapState"));
    assertTrue(refusal(() -> Services.bind(Needy.class)).contains("may take a Store"));
    assertTrue(refusal(() -> Services.bind(Tiny.class)).contains("Name the class"));
  }

  @Test
  void settingsAreCheckedAtTheStart() {
    assertTrue(refusal(() -> limited("limt", "1")).contains("it has [limit]"));
    assertTrue(refusal(() -> limited("limit", "x")).contains("'x' is not a valid int"));
    assertEquals("negative limit", refusal(() -> limited("limit", "-1")));
  }

  @Test
  void aNodeWithAnotherSettingIsRefused() {
    assertNull(Schemas.objection(limited("limit", "03"), Services.bind(Limited.class).schema()));
    String text = String.valueOf(Schemas.objection(limited("limit", "4"), limited("limit", "5")));
    assertTrue(text.contains("--setting limit=5"), text);
  }

  private static byte[] limited(String name, String value) {
    return Services.bind(Limited.class, Map.of(name, value)).schema();
  }

  private static String refusal(Runnable declaration) {
    return String.valueOf(
        assertThrows(IllegalArgumentException.class, declaration::run).getMessage());
  }
}
