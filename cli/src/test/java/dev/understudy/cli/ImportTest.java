package dev.understudy.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import dev.understudy.remote.Cluster;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
      }
      public class Impl implements Orders, KeyState<String> {
        private String all = "";
        public String add(Item item, long customer) {
          all += item.name() + item.prices();
          if (item.prices().isEmpty()) throw new IllegalStateException("it is free");
          return all;
        }
        public String save() { return all; }
        public void load(String state) { all = state; }
      }
      """;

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
