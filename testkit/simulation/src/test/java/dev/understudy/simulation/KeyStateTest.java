package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Codec;
import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Read;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.schema.Schemas;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A service with an instance for each key. */
public class KeyStateTest {
  public interface Notes {
    @Write
    int append(@Key long key, String text);

    @Write
    void clear(@Key long key);

    @Read
    String text(@Key long key);

    /** Counts the reads of this instance, which shows for how long it is kept. */
    @Read
    int reads(@Key long key);
  }

  abstract static class Text implements Notes {
    String text = "";
    private int reads;

    @Override
    public int append(long key, String more) {
      text += more;
      if (more.equals("throw")) {
        throw new IllegalStateException("thrown");
      } else if (more.equals("crash")) {
        throw new AssertionError("crashed");
      }
      return text.length();
    }

    @Override
    public void clear(long key) {
      text = "";
    }

    @Override
    public String text(long key) {
      return text;
    }

    @Override
    public int reads(long key) {
      return ++reads;
    }
  }

  public record Saved(String text) {}

  public static class Note extends Text implements KeyState<Optional<Saved>> {
    @Override
    public Optional<Saved> save() {
      return text.isEmpty() ? Optional.empty() : Optional.of(new Saved(text));
    }

    @Override
    public void load(Optional<Saved> state) {
      text = state.map(Saved::text).orElse("");
    }
  }

  public static class Greeting extends Note {
    public Greeting() {
      text = "hello";
    }
  }

  public record Signed(String text, Optional<String> author) {}

  public static class SignedNote extends Text implements KeyState<Optional<Signed>> {
    @Override
    public Optional<Signed> save() {
      return Optional.of(new Signed(text, Optional.of("me")));
    }

    @Override
    public void load(Optional<Signed> state) {
      text = state.orElseThrow().text();
    }
  }

  public static class InAStore extends Text {
    public InAStore(Store unusedStore, Codec<Optional<Saved>> unusedCodec) {}
  }

  private static final BoundService NOTE = Services.bind(Note.class);
  private final HeapRig rig = new HeapRig(NOTE, NOTE);

  @AfterEach
  void close() {
    rig.close();
  }

  private static void assertSays(String expected, Object text) {
    assertTrue(String.valueOf(text).contains(expected), String.valueOf(text));
  }

  @Test
  void keysOfOnePartitionHaveTheirOwnStatesThroughAFailoverAndARestart() {
    assertEquals(1, rig.call("append", 1L, "a"));
    assertEquals(2, rig.call("append", 2L, "bc"));
    rig.nodes.get(rig.primary()).kill();
    assertEquals(2, rig.call("append", 1L, "d"));
    rig.restartAll(NOTE);

    assertEquals(
        List.of("ad", "bc", ""),
        List.of(rig.call("text", 1L), rig.call("text", 2L), rig.call("text", 3L)));
  }

  @Test
  void anExceptionKeepsItsChangesAndAnErrorDoesNot() {
    assertEquals("thrown", rig.call("append", 1L, "throw"));
    assertSays("it changed nothing", rig.call("append", 1L, "crash"));

    assertEquals("throw", rig.call("text", 1L));
  }

  @Test
  void tooLargeAKeyIsToldToUseAStore() {
    rig.call("append", 1L, "a".repeat(1_000_000));

    assertSays("over 1 MiB", rig.call("append", 1L, "b".repeat(50_000)));
    assertSays("in a Store; it changed nothing", rig.call("append", 1L, "b".repeat(50_000)));
    assertEquals(1_000_001, rig.call("append", 1L, "c"));
  }

  @Test
  void aSmallStateIsLoadedForEachCall() {
    rig.call("append", 0L, "a");
    assertEquals(List.of(1, 1), List.of(rig.call("reads", 0L), rig.call("reads", 0L)));
  }

  @Test
  void anInstanceIsCachedUntilOthersNeedItsRoom() {
    String large = "a".repeat(3000);
    rig.call("append", 0L, large);
    assertEquals(List.of(1, 2), List.of(rig.call("reads", 0L), rig.call("reads", 0L)));
    for (long key = 1; key <= 20; key++) {
      rig.call("append", key, "a".repeat(10_000));
    }

    assertEquals(1, rig.call("reads", 0L));
    assertEquals(large, rig.call("text", 0L));
  }

  @Test
  void aKeyThatSavesNothingStartsAnewOnlyIfANewOneSavedNothingToo() {
    rig.call("append", 1L, "a");
    rig.call("clear", 1L);
    rig.restartAll(Services.bind(Greeting.class));
    assertEquals("hello", rig.call("text", 1L));

    rig.call("clear", 1L);
    assertEquals("", rig.call("text", 1L));
  }

  @Test
  void anOldNodeReadsAStateWithALaterFieldButDoesNotRewriteIt() {
    BoundService signed = Services.bind(SignedNote.class);
    int old = rig.primary();
    rig.restart((old + 1) % 3, signed);
    rig.restart((old + 2) % 3, signed);
    rig.nodes.get(old).kill();
    rig.call("append", 1L, "a");
    rig.restartAll(NOTE);

    assertEquals("a", rig.call("text", 1L));
    assertSays("a later version gave it; it changed nothing", rig.call("append", 1L, "b"));
    assertEquals(1, rig.call("append", 2L, "b"));
  }

  @Test
  void aNodeThatKeepsTheSameTypeInAnotherWayIsRefused() {
    byte[] stored = Services.bind(InAStore.class).schema();

    assertSays(
        "for each key, but this node keeps its state in a Store",
        Schemas.objection(stored, NOTE.schema()));
    assertSays("for each key", Schemas.objection(NOTE.schema(), stored));
    assertNull(Schemas.objection(Services.bind(SignedNote.class).schema(), NOTE.schema()));
  }
}
