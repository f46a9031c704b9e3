package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Cursor;
import dev.understudy.protocol.operations.OperatorMessage.CheckService;
import dev.understudy.protocol.operations.OperatorMessage.ServiceChecked;
import dev.understudy.service.BoundService;
import dev.understudy.service.NamedService;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The changes that the manual calls safe or refused, with timers, messages and events in flight.
 * Each is a list of replacements in the source.
 */
class UpgradeTableTest {
  private static final String SOURCE =
      """
      import dev.understudy.api.*;
      import java.time.Clock;
      import java.util.*;
      interface Post {
        @Write void plan(@Key String key, String text);
        @Write void note(@Key String key, String by, String text, Slip slip);
        @Read List<String> notes(@Key String key);
        @Read default int spare(@Key String unused, int number) { return 0; }
      }
      enum Way { TIMER, MESSAGE }
      enum Tag { RED, BLUE }
      record Slip(Way way, String to) {}
      record Row(String author, String words, Way how) {}
      public record Office(Store store, Codec<Row> rows, Codec<Set<Tag>> tags, Timers<Post> timers,
          Outbox<Post> outbox, Events<Row> events, @Setting(name = "wait", orElse = "6") int seconds,
          Clock clock) implements Post {
        public void plan(String key, String text) {
          timers.set(text, clock.instant().plusSeconds(seconds), it -> it.note(key, key, text, new Slip(Way.TIMER, key)));
          outbox.send(it -> it.note("bob", key, text, new Slip(Way.MESSAGE, key)));
        }
        public void note(String key, String by, String text, Slip slip) {
          Row row = new Row(by, text, slip.way());
          store.own("notes").put(Rows.key(notes(key).size()), rows.encode(row));
          events.emit(row);
        }
        public List<String> notes(String key) {
          List<Row> all = new ArrayList<>();
          store.own("notes").ascend(Rows.key(0), Rows.key(99), (at, row) -> all.add(rows.decode(row)));
          return all.stream().map(row -> row.author() + " " + row.words() + " " + row.how()).toList();
        }
      }
      """;

  @TempDir private static Path scratch;
  private static BoundService first;

  @BeforeAll
  static void compileTheFirst() throws IOException, ClassNotFoundException {
    first = compiled(SOURCE);
  }

  private static BoundService compiled(String source) throws IOException, ClassNotFoundException {
    Path classes = Files.createTempDirectory(scratch, "version");
    String file = Files.writeString(classes.resolve("Office.java"), source).toString();
    assertEquals(
        0,
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, "-proc:none", "-parameters", file));
    URL[] entries = {classes.toUri().toURL()};
    return Services.bind(new URLClassLoader(entries).loadClass("Office"));
  }

  private static Service changed(String replacements) throws IOException, ClassNotFoundException {
    String source = SOURCE;
    for (String each : replacements.split(" & ", -1)) {
      String[] sides = each.split(" => ", -1);
      assertTrue(source.contains(sides[0]), sides[0]);
      source = source.replace(sides[0], sides[1]);
    }
    return new NamedService(compiled(source), 2);
  }

  private static @Nullable String objection(HeapRig rig, Service next) {
    return rig.ask(new CheckService(next.schema()), ServiceChecked.class).objection();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return 0 => return 1",
        "interface Post { => interface Post { @Write default void add(@Key String key) {}",
        "String to) {} => String to, Optional<String> more) { Slip(Way way, String to) { this(way, to, Optional.empty()); } }",
        "Slip slip) => Slip slip, Optional<String> more) & , key))); => , key), Optional.empty()));",
        "Way how) => Way how, Optional<String> more) & slip.way()) => slip.way(), Optional.empty())",
        "TIMER, MESSAGE => MESSAGE, HAND, TIMER",
        "String by, => String who, & Row(by, => Row(who,",
        "@Write void note( => @Write(\"note\") void jot( & void note( => void jot( & it.note( => it.jot(",
        "Clock clock) => Clock clock, @Setting(name = \"more\", orElse = \"1\") int more)",
        "Clock clock) => Clock clock, Codec<Slip> slips)"
      })
  void aSafeChangeLosesNothingThatIsInFlight(String change) throws Exception {
    Service next = changed(change);
    try (HeapRig rig = new HeapRig(first, new NamedService(first, 1), 3, 3)) {
      assertNull(objection(rig, next));
      rig.call("plan", "ann", "before");
      rig.restart(0, next);
      rig.call("plan", "ann", "during");
      rig.restartAll(next);
      rig.call("plan", "ann", "after");
      rig.run(8);

      assertNoted(rig, "ann", "TIMER");
      assertNoted(rig, "bob", "MESSAGE");
      assertEquals(List.of(), rig.alarms);
    }
  }

  private static void assertNoted(HeapRig rig, String key, String way) {
    List<String> all = List.of("ann before " + way, "ann during " + way, "ann after " + way);
    assertEquals(all, rig.call("notes", key));
    Follower reader = new Follower(rig.connect(rig.world.add(key).start()), key, Cursor.OLDEST);
    rig.run(1);
    assertEquals(
        all,
        reader.values.stream()
            .map(event -> (Map<?, ?>) event)
            .map(row -> row.get("author") + " " + row.get("words") + " " + row.get("how"))
            .toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@Read default int spare( => // ",
        "int number => long number",
        "@Key String unused, int => String unused, @Key int",
        "orElse = \"6\" => orElse = \"7\"",
        "Way way, String to => Way way, String target",
        "String author, String words => String words, String author",
        "String by, String text => String text, String by",
        "RED, BLUE => BLUE, RED",
        "Post => Mail",
        "Codec<Set<Tag>> tags, => ",
        "Timers<Post> timers, =>  & timers.set => //",
        "Outbox<Post> outbox, =>  & outbox.send => //",
        "Events<Row> events, =>  & events.emit => //"
      })
  void anyOtherIsRefusedBeforeANodeStops(String change) throws Exception {
    try (HeapRig rig = new HeapRig(first, new NamedService(first, 1))) {
      rig.call("plan", "ann", "before");

      assertTrue(String.valueOf(objection(rig, changed(change))).startsWith("the cluster "));
    }
  }
}
