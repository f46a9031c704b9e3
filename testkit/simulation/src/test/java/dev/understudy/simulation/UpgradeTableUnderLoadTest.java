package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Named.named;

import dev.understudy.api.Cursor;
import dev.understudy.service.BoundService;
import dev.understudy.service.NamedService;
import dev.understudy.service.Services;
import dev.understudy.service.schema.UpgradeRules;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each change that docs/upgrades.md lists, made under a steady load of timers, messages and events.
 * A refused one is tried on a node too.
 */
class UpgradeTableUnderLoadTest {
  private static final String SOURCE =
      """
      import dev.understudy.api.*;
      import java.time.Clock;
      import java.util.*;
      enum Tone { SOFT, LOUD }
      record Note(String text, String by, Tone tone) {}
      interface Board {
        @Write void post(@Key String key, String text);
        @Write void ring(@Key String key, Note note);
        @Write void take(@Key String key, Note note, String from, String via);
        @Read List<String> all(@Key String key);
        @Read int count(@Key String key, String word);
      }
      record Pins(Store store, Codec<Note> notes, Timers<Board> timers, Outbox<Board> outbox,
          Events<Note> events, Clock clock) implements Board {
        public void post(String key, String text) {
          Note note = new Note(text, "ann", Tone.LOUD);
          events.emit(note);
          timers.set(text, clock.instant().plusSeconds(6), board -> board.ring(key, note));
        }
        public void ring(String key, Note note) {
          outbox.send(board -> board.take("wall", note, key, "timer"));
        }
        public void take(String key, Note note, String from, String via) {
          Note taken = new Note(note.text(), note.by() + " " + from + " " + via, note.tone());
          store.own("notes").put(Rows.key(all(key).size()), notes.encode(taken));
        }
        public List<String> all(String key) {
          List<String> all = new ArrayList<>();
          store.own("notes").ascend(Rows.key(0), Rows.key(9999), (name, row) -> {
            Note note = notes.decode(row);
            return all.add(note.text() + " " + note.by() + " " + note.tone());
          });
          return all;
        }
        public int count(String key, String word) { return 1; }
      }
      """;

  private static final String COUNT = "@Read int count(@Key String key, String word);";

  @TempDir private Path classes;
  private final List<CompletableFuture<Object>> posts = new ArrayList<>();
  private HeapRig rig;
  private NamedService first;
  private NamedService next;
  private boolean isPosting = true;

  /** Each text is followed by what takes its place. */
  private static Named<List<String>> change(String name, String... edits) {
    return named(name, List.of(edits));
  }

  static Stream<Named<List<String>>> safeChanges() {
    return Stream.of(
        change("another body", "return 1", "return 2"),
        change("a new method", COUNT, COUNT + "@Write default void add(@Key String key) {}"),
        change("reordered methods", COUNT, "", "interface Board {", "interface Board {" + COUNT),
        change(
            "an optional field",
            "Tone tone)",
            "Tone tone, Optional<String> tag)",
            "Tone.LOUD)",
            "Tone.LOUD, Optional.empty())",
            "via, note.tone())",
            "via, note.tone(), Optional.empty())"),
        change(
            "an optional parameter",
            "String via)",
            "String via, Optional<String> tag)",
            "\"timer\")",
            "\"timer\", Optional.of(\"new\"))"),
        change("new and reordered constants", "SOFT, LOUD", "LOUD, SHRILL, SOFT"),
        change("a renamed parameter", "via", "through"),
        change(
            "a renamed method", "@Write void take", "@Write(\"take\") void take", "take(", "pin("),
        change(
            "a setting",
            "Clock clock)",
            "Clock clock, @Setting(name = \"keep\", orElse = \"9\") int keep)"),
        change("a codec", "Clock clock)", "Clock clock, Codec<Long> longs)"));
  }

  static Stream<Named<List<String>>> refusedChanges() {
    return Stream.of(
        change("a removed method", COUNT, ""),
        change("another type", "int count", "long count"),
        change("another key", "@Key String key, String word", "String key, @Key String word"),
        change("a renamed field", "String by", "String author", "by()", "author()"),
        change("reordered fields", "String text, String by", "String by, String text"),
        change("a moved parameter", "String from, String via", "String via, String from"),
        change("a renamed interface", "Board", "Wall"),
        change("no events", "Events<Note> events,", "", "events.emit(note);", ""),
        change("no timers", "Timers<Board> timers,", "", "timers.set", "//"),
        change("no outbox", "Outbox<Board> outbox,", "", "outbox.send", "//"));
  }

  private BoundService compile(String name, List<String> edits) throws Exception {
    String source = SOURCE;
    for (int i = 0; i < edits.size(); i += 2) {
      assertTrue(source.contains(edits.get(i)), edits.get(i));
      source = source.replace(edits.get(i), edits.get(i + 1));
    }
    Path folder = Files.createDirectory(classes.resolve(name));
    String file = Files.writeString(folder.resolve("Pins.java"), source).toString();
    assertEquals(
        0,
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, "-parameters", "-proc:none", file));
    return Services.bind(new URLClassLoader(new URL[] {folder.toUri().toURL()}).loadClass("Pins"));
  }

  private void begin(List<String> edits) throws Exception {
    BoundService code = compile("first", List.of());
    first = new NamedService(code, 1);
    next = new NamedService(compile("next", edits), 2);
    rig = new HeapRig(code, first, 6, 3);
    post();
    rig.run(4);
  }

  private void post() {
    if (isPosting) {
      posts.add(rig.send("post", "hall", String.valueOf(1000 + posts.size())));
      rig.world.after(Duration.ofMillis(200), this::post);
    }
  }

  private void assertEachPostArrivesOnce() {
    isPosting = false;
    posts.forEach(answer -> assertNull(rig.await(answer)));
    Follower reader =
        new Follower(rig.connect(rig.world.add("reader").start()), "hall", Cursor.OLDEST);
    rig.run(15);

    List<String> texts =
        IntStream.range(1000, 1000 + posts.size()).mapToObj(String::valueOf).toList();
    assertEquals(
        texts.stream().map(text -> text + " ann hall timer LOUD").toList(),
        rig.call("all", "wall"));
    assertEquals(
        texts.stream().map(text -> List.of(text, "ann", "LOUD")).toList(),
        reader.values.stream()
            .map(event -> Stream.of("text", "by", "tone").map(((Map<?, ?>) event)::get).toList())
            .toList());
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @ParameterizedTest
  @MethodSource("safeChanges")
  void aSafeChangeRollsThrough(List<String> edits) throws Exception {
    begin(edits);
    assertNull(UpgradeRules.objectionToUpgrade(next.schema(), first.schema()));

    IntStream.range(0, 3).forEach(node -> rig.restart(node, next));

    assertTrue(IntStream.range(0, 3).allMatch(rig::isRegistered));
    assertEachPostArrivesOnce();
  }

  @ParameterizedTest
  @MethodSource("refusedChanges")
  void anyOtherIsRefusedAndChangesNothing(List<String> edits) throws Exception {
    begin(edits);
    assertNotNull(UpgradeRules.objectionToUpgrade(next.schema(), first.schema()));

    rig.nodes.get(0).kill();
    rig.start(0, next);
    rig.run(4);

    assertFalse(rig.isRegistered(0));
    rig.restart(0, first);
    assertEachPostArrivesOnce();
  }
}
