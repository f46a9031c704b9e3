package dev.understudy.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.understudy.cli.backup.Partitions;
import dev.understudy.cli.imports.Import;
import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import dev.understudy.remote.Cluster;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Imports files into real processes. */
class ImportTest {
  private static final String ORDERS =
      """
      import dev.understudy.api.*;
      import java.math.BigDecimal;
      import java.util.List;
      interface Orders {
        record Item(String name, List<BigDecimal> prices) {}
        @Write String add(Item item, @Key long customer);
        @Write @Internal void expire(@Key long customer);
      }
      public class Impl implements Orders, KeyState<String> {
        private String all = "";
        public String add(Item item, long customer) {
          all += item.name() + item.prices();
          if (item.prices().isEmpty()) throw new IllegalStateException("it is free");
          return all;
        }
        public void expire(long customer) { all = ""; }
        public String save() { return all; }
        public void load(String state) { all = state; }
      }
      """;

  private static final String NESTING =
      """
      import dev.understudy.api.*;
      interface Nests { @Write int nest(@Key String user, int depth); }
      public class Impl implements Nests {
        private static final java.util.Map<Integer, Integer> CACHE = new java.util.HashMap<>();
        public Impl(Store unused) {}
        public int nest(String user, int depth) {
          CACHE.put(0, depth);
          return depth == 0 ? 0 : 1 + nest(user, depth - 1);
        }
      }
      """;

  private static final String DIARY =
      """
      import dev.understudy.api.*;
      interface Diary { @Write String note(@Key String user, String text); }
      public class Impl implements Diary, KeyState<String> {
        private final Eraser eraser;
        private String all = "";
        public Impl(Eraser eraser) { this.eraser = eraser; }
        public String note(String user, String text) {
          if (text.equals("erase")) eraser.eraseKey();
          return all += text + ";";
        }
        public String save() { return all; }
        public void load(String state) { all = state; }
      }
      """;

  private static final Import.Wishes NO_WISHES = new Import.Wishes(false, false, false, List.of());

  @TempDir private Path scratch;
  private OneNode cluster;

  @BeforeEach
  void name() {
    cluster = new OneNode(scratch, "cluster");
  }

  @AfterEach
  void stop() throws Exception {
    cluster.down();
  }

  private Partitions operator() {
    ClusterOptions options = CommandLine.populateCommand(new ClusterOptions(), cluster.option());
    return new Partitions(options, Partitions.USUAL_PATIENCE);
  }

  private static String append(String user, String body) {
    return "{\"method\": \"append\", \"args\": [\"%s\", \"%s\"]}".formatted(user, body);
  }

  private Path file(String name, String... lines) throws Exception {
    return Files.write(scratch.resolve(name), List.of(lines));
  }

  private static byte[] gzipped(byte[] bytes) throws Exception {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(bytes);
    }
    return packed.toByteArray();
  }

  @Test
  void theRecipeWorksAndAnotherEditorChangesNothing() throws Exception {
    cluster.up();
    Run.recipe("import.md", scratch, cluster.address());
    assertEquals(List.of("See you at six", "Hi"), cluster.inbox("ann"));

    String saved = Files.readString(scratch.resolve("history.jsonl")).replace(": ", ":");
    Path windows = Files.writeString(scratch.resolve("a"), "\uFEFF" + saved.replace("\n", "\r\n"));
    Path wide = Files.writeString(scratch.resolve("b"), saved.strip(), UTF_16);
    Path packed = Files.write(scratch.resolve("c"), gzipped(saved.getBytes(UTF_8)));
    JsonNode again = cluster.run("import", "--json", windows, wide, packed).json();
    assertEquals("{\"lines\":9,\"applied\":9,\"earlier\":9,\"failed\":0}", again.toString());
    assertEquals(2, cluster.inbox("ann").size());

    cluster.run("import", "--start-over", packed).exits(0);
    assertEquals(4, cluster.inbox("ann").size());
  }

  @Test
  void badLinesAreNamedAndRunOnceMended() throws Exception {
    cluster.up();
    List<String> bad =
        List.of(
            "{\"method\": \"append\", \"args\": [\"ann\", ",
            "{\"method\": \"unread\", \"args\": [\"ann\"]}",
            "{\"method\": \"append\", \"args\": [\"ann\"]}",
            "{\"method\": \"markRead\", \"args\": [\"ann\", 1.5]}",
            "{\"method\": \"append\", \"args\": [\"ann\", \"x\"], \"id\": 7}",
            append("ann", "caf\u00e9"),
            append("ann", "x".repeat(5 << 20)));
    Path path = scratch.resolve("some.jsonl");
    String text = append("ann", "1") + "\n\n" + String.join("\n", bad) + "\n" + append("ann", "2");
    Files.writeString(path, text, ISO_8859_1);
    cluster.run("import", "--check", path).refuses(1, "7 of 9 lines are bad");
    assertEquals(List.of(), cluster.inbox("ann"));

    Run first = cluster.run("import", "--json", path);
    first.refuses(1, "\"applied\":2,\"earlier\":0,\"failed\":7");
    for (int line = 3; line <= 9; line++) {
      first.refuses(1, path + ":" + line + ": ");
    }
    file("some.jsonl", append("ann", "1"), append("ann", "2"));
    cluster.run("import", path).refuses(2, "leave it blank");
    file(
        "some.jsonl",
        append("ann", "1"),
        "\n".repeat(5),
        append("ann", "3"),
        "",
        append("ann", "2"));
    cluster.run("import", path).exits(0);
    assertEquals(List.of("3", "2", "1"), cluster.inbox("ann"));

    byte[] packed = gzipped(append("bob", "lost").getBytes(UTF_8));
    Path cut = Files.write(scratch.resolve("cut.gz"), Arrays.copyOf(packed, packed.length - 4));
    cluster.run("import", file("good", append("bob", "1")), cut).refuses(2, "cut short");
    cluster.run("import", scratch.resolve("absent")).refuses(2, "no such file");
    assertEquals(List.of(), cluster.inbox("bob"));
  }

  @Test
  void aCallThatThrowsChangesNothingAndCanBeMended() throws Exception {
    cluster.up("--service=Impl", "--classpath", Run.compile(scratch, ORDERS));
    String line = "{\"args\": [{\"name\": \"%s\", \"prices\": [%s]}, 7], \"method\": \"add\"}";
    Path path = file("orders", line.formatted("a", "1.50, 2"), line.formatted("b", ""));
    cluster.run("import", path).refuses(1, "it is free");
    cluster.run("import", path).refuses(1, path + ":2: ");
    file("orders", line.formatted("a", "1.50, 2"), line.formatted("b", "3"));
    cluster.run("import", path).exits(0);
    assertEquals(
        "\"a[1.50, 2]b[3]c[4]\"",
        cluster.run("call", "add", "{\"name\": \"c\", \"prices\": [4]}", 7).exits(0));
  }

  @Test
  void aCallThatThrewRunsOnceTheServiceIsMendedButAnInternalOneNever() throws Exception {
    cluster.up("--service=Impl", "--classpath", Run.compile(scratch, ORDERS));
    Path path =
        file(
            "orders",
            "{\"args\": [{\"name\": \"gift\", \"prices\": []}, 7], \"method\": \"add\"}",
            "{\"args\": [7], \"method\": \"expire\"}");
    cluster.run("import", "--check", path).refuses(1, "is @Internal");
    cluster.run("import", path).refuses(1, "it is free");
    cluster.down();
    cluster.up(
        "--service=Impl",
        "--classpath",
        Run.compile(scratch, ORDERS.replace("isEmpty()", "size() > 9")));
    cluster.run("import", "--json", path).refuses(1, "\"applied\":1,\"earlier\":0,\"failed\":1");
  }

  @Test
  void aLineIsOlderThanAnErasureUnlessALineBeforeItHasErased() throws Exception {
    cluster.up("--service=Impl", "--classpath", Run.compile(scratch, DIARY));
    String line = "{\"method\": \"note\", \"args\": [\"%s\", \"%s\"]}";
    Path path =
        file(
            "lines",
            line.formatted("ann", "old"),
            line.formatted("bob", "old"),
            line.formatted("bob", "erase"),
            line.formatted("bob", "new"));
    cluster.run("import", file("erasing", "bad", line.formatted("cat", "erase"))).exits(1);
    Path mended = file("erasing", line.formatted("cat", "old"), line.formatted("cat", "erase"));
    cluster.run("import", mended).refuses(1, "has been erased");
    try (Partitions partitions = operator()) {
      assertTrue(new Import(partitions, List.of(path), NO_WISHES).tryBegin());
    }
    cluster.run("erase", "ann", "--yes").exits(0);
    cluster.run("import", path).refuses(1, "has been erased");
    cluster.run("import", "--retry-failed", path).refuses(1, path + ":1: ");
    assertEquals("\"new;;\"", cluster.run("call", "note", "bob", "").exits(0));

    cluster.run("import", file("later", line.formatted("ann", "new"))).exits(0);
    assertEquals("\"new;;\"", cluster.run("call", "note", "ann", "").exits(0));
  }

  @Test
  void damageBetweenTheGzippedPartsOfAFileIsNoEnd() throws Exception {
    cluster.up();
    byte[] part = gzipped((append("ann", "1") + "\n").getBytes(UTF_8));
    for (byte[] next :
        List.of(Arrays.copyOf(part, 1), Arrays.copyOf(part, 6), "{}".getBytes(UTF_8))) {
      Path path = Files.write(scratch.resolve("joined.gz"), part);
      Files.write(path, next, StandardOpenOption.APPEND);
      cluster.run("import", path).refuses(2, "cut short or damaged");
    }
    assertEquals(List.of(), cluster.inbox("ann"));
  }

  @Test
  void filesAreComparedWithinACommandAndAcrossCommandsThatStartTogether() throws Exception {
    cluster.up();
    Path monday = file("monday", append("ann", "1"));
    Path tuesday = file("tuesday", append("ann", "1"), append("ann", "2"));
    Path other = file("other", append("ann", "2"), append("ann", "3"));
    cluster.run("import", monday, tuesday, other).refuses(2, "--as-new");
    cluster.run("import", monday, tuesday).exits(0);
    cluster.run("import", monday, tuesday).exits(0);
    cluster.run("import", "--as-new", other).exits(0);
    assertEquals(List.of("3", "2", "2", "1"), cluster.inbox("ann"));

    Path shorter = file("shorter", append("bob", "1"));
    Path longer = file("longer", append("bob", "1"), append("bob", "2"));
    try (Partitions partitions = operator()) {
      Import overtaken = new Import(partitions, List.of(longer), NO_WISHES);
      cluster.run("import", shorter).exits(0);
      assertFalse(overtaken.tryBegin());
    }
    cluster.run("import", longer).exits(0);
    assertEquals(List.of("2", "1"), cluster.inbox("bob"));
  }

  @Test
  void aMendedFileWhoseNoteWasLostIsRefused() throws Exception {
    cluster.up();
    String user = OneNode.keyIn(1);
    Path path = file("lines", append(user, "1"), "bad");
    // Its line runs, and partition 0 is as if it had lost the note.
    try (Partitions partitions = operator()) {
      new Import(partitions, List.of(path), NO_WISHES).run();
    }
    Path mended = file("mended", append(user, "1"), append(user, "2"));
    cluster.run("import", mended).refuses(2, "whose note was lost");
    cluster.run("import", "--as-new", mended).refuses(2, "whose note was lost");
    Path other = file("other", append(user, "other"));
    String lost;
    try (Partitions partitions = operator()) {
      lost =
          assertThrows(
                  IllegalArgumentException.class,
                  () -> new Import(partitions, List.of(other), NO_WISHES))
              .getMessage()
              .replaceAll(".*--other-than (\\w+).*", "$1");
    }
    cluster.run("import", "--other-than", "0", other).refuses(2, "whose note was lost");
    cluster.run("import", "--other-than", lost, other).exits(0);
    cluster.run("import", path).exits(1);
    cluster.run("import", mended).exits(0);
    assertEquals(List.of("2", "other", "1"), cluster.inbox(user));
  }

  @Test
  void soundLinesWaitWhileTheirMethodIsRefused() throws Exception {
    cluster.withPartitions(1).up("--service=Impl", "--classpath", Run.compile(scratch, NESTING));
    String line = "{\"method\": \"nest\", \"args\": [\"user %d\", %<d]}";
    Path path =
        Files.write(
            scratch.resolve("lines"),
            IntStream.of(-1, -2, -3, -4, 1, 2, 3).mapToObj(line::formatted).toList());
    cluster.run("import", "--json", path).refuses(1, "\"applied\":3,\"earlier\":0,\"failed\":4");
  }

  @Test
  void itGoesOnAfterItAndTheNodeWereKilled() throws Exception {
    cluster.up();
    int users = 100;
    int lines = 1000 * users;
    Path path = scratch.resolve("many.jsonl");
    Files.write(
        path, IntStream.range(0, lines).mapToObj(at -> append("u" + at % users, "" + at)).toList());
    try (Cluster client = cluster.connect();
        Run first = cluster.run("import", path)) {
      Inbox inbox = client.service(Inbox.class).blocking();
      while (inbox.unread("u0") == 0) {
        assertTrue(first.process().isAlive());
      }
      cluster.kill("node:0");
    }
    cluster.up();
    JsonNode second = cluster.run("import", "--json", path).json();
    assertEquals(lines, second.get("applied").asInt());
    assertTrue(second.get("earlier").asInt() > 0 && second.get("earlier").asInt() < lines);
    try (Cluster client = cluster.connect()) {
      for (int user = 0; user < users; user++) {
        List<Message> inbox = client.service(Inbox.class).blocking().list("u" + user, 1000);
        assertEquals(1000, inbox.size());
        for (Message message : inbox) {
          assertEquals("" + ((message.id() - 1) * users + user), message.body());
        }
      }
    }
  }
}
