package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.understudy.protocol.Partitioning;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write for every key, on real processes. */
class ForEachTest {
  private static final String COUNTERS =
      """
      import dev.understudy.api.*;
      interface Counters {
        @Write long add(long amount, @Key String key);
      }
      MARK public class Impl implements Counters {
        private final Store store;
        public Impl(Store store) { this.store = store; }
        public long add(long amount, String key) {
          Rows rows = store.ROWS;
          byte[] old = rows.get(new byte[0]);
          long sum = Math.addExact(amount, old == null ? 0 : Rows.number(old));
          rows.put(new byte[0], Rows.key(sum));
          return sum;
        }
      }
      """;
  private static final String SAVING =
      """
      import dev.understudy.api.*;
      interface Counters {
        @Write long add(long amount, @Key long key);
      }
      public class Impl implements Counters, KIND<Long> {
        private long sum;
        public long add(long amount, long key) { return sum = Math.addExact(sum, amount); }
        public Long save() { return sum; }
        public void load(Long state) { sum = state; }
      }
      """;

  private static final String BRIEF =
      """
      import dev.understudy.api.*;
      interface Bells { @Write void ring(@Key String key); }
      public class Impl implements Bells {
        private final Events<String> events;
        public Impl(Store unused,
            @KeepFor(value = 1, unit = java.util.concurrent.TimeUnit.SECONDS) Events<String> events) {
          this.events = events;
        }
        public void ring(String key) { events.emit("rung"); }
      }
      """;

  @TempDir private Path scratch;
  private OneNode cluster;

  /** A service whose kind of state, or whose way to its rows, is as given. */
  static String counters(String mark, String rows) {
    return rows.endsWith("State")
        ? SAVING.replace("KIND", rows)
        : COUNTERS.replace("MARK", mark).replace("ROWS", rows);
  }

  @BeforeEach
  void name() {
    cluster = new OneNode(scratch, "cluster");
  }

  @AfterEach
  void stop() throws Exception {
    cluster.down();
  }

  private void host(String mark, String rows) throws Exception {
    cluster.up("--service=Impl", "--classpath", Run.compile(scratch, counters(mark, rows)));
  }

  @Test
  void anInterruptedCommandIsFinishedByTheNext() throws Exception {
    cluster.up();
    List<String> users = List.of("ann", "bob", "cy", "dee", "eve");
    for (String user : users) {
      cluster.run("call", "append", user, "own").exits(0);
    }
    cluster.run("for-each", "unread").refuses(2, "is no write");
    cluster.run("for-each", "markRead", "soon").refuses(2, "soon");
    cluster.run("for-each", "--rate=1", "append", "news").awaitOutput("[#").close();
    JsonNode report = cluster.run("for-each", "--json", "append", "news").json();
    assertEquals(5, report.get("keys").asInt());
    assertTrue(report.get("earlier").asInt() > 0);
    cluster.run("for-each", "append", "news").refuses(1, "has already run");
    for (String user : users) {
      assertEquals(List.of("news", "own"), cluster.inbox(user));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"own(\"sums\")", "KeyState"})
  void aCallThatThrowsIsNamedAndTheOthersRun(String rows) throws Exception {
    host("", rows);
    cluster.run("call", "add", Long.MAX_VALUE, 1).exits(0);
    cluster.run("call", "add", 20, 2).exits(0);
    cluster.run("for-each", "add", 3).refuses(1, "\"1\" failed");
    assertEquals("23", cluster.run("call", "add", 0, 2).exits(0));
    assertEquals("0", cluster.run("call", "add", 0, 3).exits(0));
  }

  @ParameterizedTest
  @CsvSource({
    "'', rows(key), @GroupsAreKeys",
    "@GroupsAreKeys, rows(\"all\"), none of its keys",
    "'', HeapState, one HeapState"
  })
  void keysThatCannotBeKnownAreRefused(String mark, String rows, String reason) throws Exception {
    host(mark, rows);
    List<Integer> keys = List.of(numberIn(0), numberIn(1));
    for (int key : keys) {
      cluster.run("call", "add", 1, key).exits(0);
    }
    cluster.run("for-each", "add", 3).refuses(2, reason);
    for (int key : keys) {
      assertEquals("1", cluster.run("call", "add", 0, key).exits(0));
    }
  }

  @Test
  void aFailureWhoseAnswerWentElsewhereIsStillNamed() throws Exception {
    host("", "KeyState");
    for (int key = 0; key < 8; key++) {
      cluster.run("call", "add", Long.MAX_VALUE, key).exits(0);
    }
    cluster.run("for-each", "--rate=1", "add", 3).awaitOutput("failed: ").close();
    String said = cluster.run("for-each", "add", 3).ends();
    assertEquals(8, said.lines().filter(line -> line.contains("failed: ")).count(), said);
  }

  @Test
  void aKeyWhoseEventsHaveAllExpiredIsLeftOut() throws Exception {
    cluster.up("--service=Impl", "--classpath", Run.compile(scratch, BRIEF));
    cluster.run("call", "ring", "ann").exits(0);
    while (!cluster.run("export").exits(0).isEmpty()) {
      Thread.sleep(200);
    }
    assertEquals(0, cluster.run("for-each", "--json", "ring").json().get("keys").asInt());
  }

  private static int numberIn(int partition) {
    return IntStream.range(0, 100)
        .filter(key -> Partitioning.partitionOf("" + key, 2) == partition)
        .findFirst()
        .orElseThrow();
  }
}
