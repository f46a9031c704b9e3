package dev.understudy.service.call;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.Store;
import dev.understudy.api.Text;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TextOverloadTest {
  interface Notes {
    @Write
    String add(@Key String user, String title, int size, @Nullable String body);
  }

  static class Undecoded implements Notes {
    Undecoded(Store unused) {}

    @Override
    public String add(String user, String title, int size, @Nullable String body) {
      return "decoded";
    }

    public String add(String user, Text title, int size, @Nullable Text body) {
      return user + " " + title + " " + title.lengthInBytes() + " " + size + " " + body;
    }
  }

  static final class Overriding extends Undecoded {
    Overriding(Store store) {
      super(store);
    }

    @Override
    public String add(String user, String title, int size, @Nullable String body) {
      return "overridden";
    }
  }

  record Ambiguous(Store store) implements Notes {
    @Override
    public String add(String user, String title, int size, @Nullable String body) {
      return "";
    }

    public String add(Text user, String title, int size, String body) {
      return "";
    }

    public String add(String user, Text title, int size, String body) {
      return "";
    }
  }

  @Test
  void theOverloadGetsItsStringsUndecodedAlsoFromTheMiddleOfAnArray() {
    assertEquals("ann été 5 7 hi", call(Undecoded.class, "ann", "été", 7, "hi"));
    assertEquals("ann  0 7 null", call(Undecoded.class, "ann", "", 7, null));
  }

  @Test
  void anInheritedOverloadDoesNotPassByAnOverridingMethodOrChangeTheSchema() {
    assertEquals("overridden", call(Overriding.class, "ann", "a", 7, "hi"));
    assertArrayEquals(
        Services.bind(Overriding.class).schema(), Services.bind(Undecoded.class).schema());
  }

  @Test
  void twoOverloadsAreRefused() {
    String refusal =
        assertThrows(IllegalArgumentException.class, () -> Services.bind(Ambiguous.class))
            .getMessage();
    assertTrue(refusal.contains("2 overloads of add"), refusal);
  }

  record Note(long id, String body, @Nullable String tag) {}

  interface Pages {
    @Write
    List<Note> add(@Key String user);
  }

  record SentAsStored(Store store) implements Pages {
    record Stored(long id, Text body, @Nullable Text tag) {}

    @Override
    public List<Note> add(String user) {
      return List.of();
    }

    public List<Stored> add(Text user) {
      return List.of(new Stored(1, user, null), new Stored(2, Text.of("été".repeat(99)), user));
    }
  }

  record OtherFields(Store store) implements Pages {
    record Renamed(long id, Text text) {}

    @Override
    public List<Note> add(String user) {
      return List.of();
    }

    public List<Renamed> add(Text user) {
      return List.of();
    }
  }

  @Test
  void aResultWithTextsArrivesAsTheDeclaredOne() {
    assertEquals(
        List.of(new Note(1, "ann", null), new Note(2, "été".repeat(99), "ann")),
        call(SentAsStored.class, "ann"));
  }

  @Test
  void aResultWithOtherFieldsIsRefused() {
    String refusal =
        assertThrows(IllegalArgumentException.class, () -> Services.bind(OtherFields.class))
            .getMessage();
    assertTrue(refusal.contains("but must return"), refusal);
  }

  private static Object call(Class<?> type, @Nullable Object... arguments) {
    BoundService service = Services.bind(type);
    TypedMethod add = service.contract().method("add");
    byte[] command = add.encode(arguments);
    byte[] padded = new byte[command.length + 9];
    System.arraycopy(command, 0, padded, 4, command.length);
    return add.decode(service.open(group -> null).write(padded, 4, command.length, 0, 0));
  }
}
