package dev.understudy.simulation;

import static dev.understudy.simulation.NoteVersions.afterUpgrade;
import static dev.understudy.simulation.NoteVersions.lastOf;
import static dev.understudy.simulation.NoteVersions.withOneNote;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.api.HeapState;
import dev.understudy.api.KeyState;
import dev.understudy.simulation.NoteVersions.Keeping;
import dev.understudy.simulation.NoteVersions.KeepingHeap;
import dev.understudy.simulation.NoteVersions.Note;
import dev.understudy.simulation.NoteVersions.Page;
import dev.understudy.simulation.StateGuardsTest.KeepingKeys;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A save that changes its own instance loses nothing. */
class ChangingSaveTest {
  static class Draining extends Keeping {
    @Override
    public Page save() {
      Page all = new Page(List.copyOf(notes), clockMillis(), title);
      notes.clear();
      return all;
    }
  }

  static final class DrainingKeys extends Draining implements KeyState<Page> {}

  static final class DrainingHeap extends Draining implements HeapState<Page> {}

  /** Each save gives every value, and then takes a star from each note. */
  static class Fading extends Keeping {
    @Override
    public Page save() {
      Page all = new Page(List.copyOf(notes), clockMillis(), title);
      notes.replaceAll(note -> new Note(note.text(), note.stars() - 1));
      return all;
    }
  }

  static final class FadingKeys extends Fading implements KeyState<Page> {}

  static final class FadingHeap extends Fading implements HeapState<Page> {}

  static final class FadedHeap extends Fading implements HeapState<Page> {
    @Override
    public Page save() {
      var unused = super.save();
      return super.save();
    }
  }

  static final class DrainingAndSkippingHeap extends Draining implements HeapState<Page> {
    @Override
    public void load(Page saved) {
      saved.notes().stream().skip(1).forEach(notes::add);
    }
  }

  static final class DrainingAndSortingHeap extends Draining implements HeapState<Page> {
    @Override
    public void load(Page saved) {
      super.load(saved);
      notes.sort(Comparator.comparing(Note::text));
    }
  }

  @Test
  void whatASaveDoesToItsInstanceIsNeitherServedNorStored() {
    assertEquals("null [abc3, z1]", afterUpgrade(KeepingHeap.class, FadingHeap.class, "abc"));
    assertEquals("null [abc3, z1]", afterUpgrade(KeepingKeys.class, FadingKeys.class, "abc"));
  }

  @ParameterizedTest
  @ValueSource(
      classes = {FadingHeap.class, FadingKeys.class, DrainingHeap.class, DrainingKeys.class})
  void norIsItInAFirstVersion(Class<?> kind) {
    try (HeapRig rig = withOneNote(kind)) {
      rig.call("add", "ann", "z");

      assertEquals(List.of("abc3", "z1"), rig.call("all", "ann"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {FadedHeap.class, DrainingAndSkippingHeap.class, DrainingAndSortingHeap.class})
  void aSaveThatChangesItsInstanceHidesNoLoss(Class<?> next) {
    assertEquals("null [b1, abc3, z1]", afterUpgrade(KeepingHeap.class, next, "b", "abc"));
  }

  @Test
  void aNewVersionWhoseSaveEmptiesTheStateErasesNothing() {
    assertEquals("null [abc3, z1]", afterUpgrade(KeepingHeap.class, DrainingHeap.class, "abc"));

    try (HeapRig rig = withOneNote(KeepingKeys.class)) {
      rig.restartAll(lastOf(KeepingKeys.class, DrainingKeys.class));
      assertNull(rig.call("add", "ann", "d"));
      assertEquals(List.of("abc3", "d1"), rig.call("all", "ann"));
      rig.restartAll(lastOf(KeepingKeys.class));
      assertEquals(List.of("abc3", "d1"), rig.call("all", "ann"));
    }
  }
}
