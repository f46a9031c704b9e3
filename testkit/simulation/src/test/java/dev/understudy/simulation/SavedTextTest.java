package dev.understudy.simulation;

import static dev.understudy.simulation.NoteVersions.afterUpgrade;
import static dev.understudy.simulation.NoteVersions.lastOf;
import static dev.understudy.simulation.NoteVersions.withOneNote;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.KeyState;
import dev.understudy.api.Migrates;
import dev.understudy.simulation.NoteVersions.Notes;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A saved text must come back the same, since a node cannot know what its order means. */
class SavedTextTest {
  static class Joining implements Notes, KeyState<String> {
    Collection<String> notes = new HashSet<>();

    @Override
    public void add(String key, String note) {
      notes.add(note);
    }

    @Override
    public List<String> all(String key) {
      return List.copyOf(notes);
    }

    @Override
    public String save() {
      return String.join(",", notes);
    }

    @Override
    public void load(String saved) {
      notes.addAll(List.of(saved.split(",", -1)));
    }
  }

  /** Its items land in other buckets, as enum constants do in another process. */
  static class Rehashed extends Joining {
    Rehashed() {
      notes = new HashSet<>(4096);
    }
  }

  @Migrates(wholeState = true)
  static final class Marked extends Rehashed {}

  static final class Queueing extends Joining {
    Queueing() {
      notes = new ArrayDeque<>();
    }
  }

  /** Both store "p,a", and the same code loads it. Only for the queue is "a,p" a loss. */
  @ParameterizedTest
  @ValueSource(classes = {Joining.class, Queueing.class})
  void aTableInAnotherOrderLooksJustLikeAQueueThatHasLostIts(Class<?> first) {
    String answers = afterUpgrade(first, Rehashed.class, "p", "a");

    assertTrue(answers.contains("mark the class @Migrates"), answers);
    assertTrue(answers.endsWith("[a, p]"), answers);
  }

  @Test
  void theMarkLetsItGoOnEvenIfItComesLate() {
    try (HeapRig rig = withOneNote(Joining.class)) {
      List.of("p", "a").forEach(note -> rig.call("add", "ann", note));
      rig.restartAll(lastOf(Joining.class, Rehashed.class));
      assertTrue(String.valueOf(rig.call("add", "ann", "y")).contains("@Migrates"));
      rig.restartAll(lastOf(Joining.class, Rehashed.class, Marked.class));

      assertNull(rig.call("add", "ann", "z"));
      assertEquals(List.of("a", "p", "z", "abc"), rig.call("all", "ann"));
    }
  }
}
