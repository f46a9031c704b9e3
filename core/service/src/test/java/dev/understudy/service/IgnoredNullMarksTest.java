package dev.understudy.service;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Codec;
import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Read;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

@SuppressWarnings({"NullAway", "MisplacedNullable", "NullablePrimitiveArray", "NullableOptional"})
class IgnoredNullMarksTest {
  static final class Jakarta {
    private Jakarta() {}

    @Retention(RetentionPolicy.RUNTIME)
    @interface Nullable {}
  }

  record Note(@Jakarta.Nullable String title, @Nullable String text) {}

  interface Sound {
    @Write
    default byte @Nullable [] put(
        @Key String key,
        @Jakarta.Nullable @Nullable String both,
        @Jakarta.Nullable Optional<String> optional) {
      return null;
    }
  }

  interface Unsound {
    @Read
    default @Nullable byte[] get(@Key String key, @Jakarta.Nullable String other) {
      return new byte[0];
    }
  }

  record Plain(Store store) implements Sound {}

  record Calling(Store store) implements Unsound {}

  record Storing(Store store, Codec<List<Note>> notes) implements Sound {}

  record Saving() implements Sound, KeyState<Optional<Note>> {
    @Override
    public Optional<Note> save() {
      return Optional.empty();
    }

    @Override
    public void load(Optional<Note> saved) {}
  }

  private static void assertNames(String places, Class<?> implementation) {
    String complaint =
        String.valueOf(IgnoredNullMarks.complaintAbout(Services.bind(implementation)));
    assertTrue(complaint.contains("no effect on " + places + ", so"), complaint);
  }

  @Test
  void aMarkThatAllowsNoNullIsNamed() {
    assertNames("a parameter of get, the result of get", Calling.class);
    assertNames("Note.title", Storing.class);
    assertNames("Note.title", Saving.class);
  }

  @Test
  void oneWhoseTypeAllowsANullIsNot() {
    assertNull(IgnoredNullMarks.complaintAbout(Services.bind(Plain.class)));
  }
}
