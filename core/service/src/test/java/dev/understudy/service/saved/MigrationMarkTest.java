package dev.understudy.service.saved;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.api.Migrates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What each form of {@link Migrates} lets a version do to a stored state. */
class MigrationMarkTest {
  record Note(String text, int stars, Optional<String> title) {}

  record Page(
      List<Note> notes, Set<String> tags, Map<String, Note> pinned, Optional<String> owner) {}

  record Holder(Page page) {}

  @Migrates
  private static final class Bare {}

  @Migrates("notes.stars")
  private static final class OfStars {}

  @Migrates({"notes", "owner"})
  private static final class OfTwo {}

  @Migrates(wholeState = true)
  private static final class OfAll {}

  @Migrates("notes.star")
  private static final class Misspelt {}

  private static final StateCodec CODEC =
      StateCodec.of(Holder.class.getRecordComponents()[0].getAnnotatedType());
  private static final Note A = new Note("a", 1, Optional.empty());
  private static final Note B = new Note("b", 2, Optional.of("bee"));
  private static final Page STORED = page(A, B, A);

  private static Page page(Note... notes) {
    return new Page(List.of(notes), Set.of("x"), Map.of("top", B), Optional.of("ann"));
  }

  private static Note titled(Note note) {
    return new Note(note.text, note.stars, Optional.of("new"));
  }

  private static StateCheck checkOf(Class<?> marked) {
    return new StateCheck(CODEC, marked.getAnnotation(Migrates.class));
  }

  /** The mark that the objection asks for, or null. */
  private static @Nullable String demand(Class<?> marked, Page stored, Page result) {
    String objection =
        checkOf(marked).objectionToChange(CODEC.encode(stored), CODEC.encode(result));
    return objection == null ? null : objection.substring(objection.indexOf('@'));
  }

  @Test
  void theBareMarkAllowsNewValuesAndANewOrder() {
    Page grown =
        new Page(
            List.of(B, new Note("c", 0, Optional.empty()), titled(A), A),
            Set.of("w", "x"),
            Map.of("top", B, "next", A),
            STORED.owner);

    assertNull(demand(Bare.class, STORED, grown));
    assertEquals("@Migrates", demand(Object.class, STORED, grown));
  }

  @Test
  void butNoStoredValueMayGoOrChangeBesideThem() {
    List<Note> filled = List.of(titled(A), B, titled(A));
    Map<String, Page> slips =
        Map.of(
            "owner", new Page(filled, STORED.tags, STORED.pinned, Optional.empty()),
            "tags", new Page(filled, Set.of("y"), STORED.pinned, STORED.owner),
            "pinned", new Page(filled, STORED.tags, Map.of("other", B), STORED.owner),
            "pinned.title", new Page(filled, STORED.tags, Map.of("top", titled(B)), STORED.owner),
            "notes", page(titled(A), B),
            "notes.title", page(titled(A), titled(B), titled(A)),
            "notes.stars", page(A, new Note("b", 0, B.title), A));

    slips.forEach(
        (field, slip) ->
            assertEquals("@Migrates(\"" + field + "\")", demand(Bare.class, STORED, slip)));
  }

  @Test
  void aNameWaivesThatFieldAlone() {
    Note unstarred = new Note("b", 0, B.title);
    Page emptied = new Page(List.of(), STORED.tags, STORED.pinned, Optional.empty());

    assertNull(demand(OfStars.class, STORED, page(unstarred, A, A)));
    assertEquals("@Migrates(\"notes\")", demand(OfStars.class, STORED, page(unstarred, A)));
    assertEquals(
        "@Migrates(\"pinned.stars\")",
        demand(
            OfStars.class,
            STORED,
            new Page(STORED.notes, STORED.tags, Map.of("top", unstarred), STORED.owner)));
    assertNull(demand(OfTwo.class, STORED, emptied));
    assertNull(
        demand(OfAll.class, STORED, new Page(List.of(), Set.of(), Map.of(), Optional.empty())));
  }

  @Test
  void aLongListMayBeFilledAndShuffledAtOnce() {
    Note[] notes =
        IntStream.range(0, 100_000)
            .mapToObj(at -> new Note("" + at, 0, Optional.empty()))
            .toArray(Note[]::new);
    List<Note> migrated = new ArrayList<>(List.of(notes));
    migrated.replaceAll(MigrationMarkTest::titled);
    Collections.shuffle(migrated, new Random(1));

    assertNull(demand(Bare.class, page(notes), page(migrated.toArray(Note[]::new))));
  }

  @Test
  void aNameThatTheStateLacksIsRefused() {
    assertThrows(IllegalArgumentException.class, () -> checkOf(Misspelt.class));
  }
}
