package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.ServiceException;
import dev.understudy.api.Write;
import dev.understudy.process.support.Waiting;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.GroupConsumer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each thing that the framework writes itself meets each kind of state on each store, while callers
 * write to the same partitions and check that every answer is their own.
 */
@Order(0)
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CommandsBesideWritesTest {
  private static final int LINES = 40;

  private static final String SOURCE =
      """
      import dev.understudy.api.*;
      import java.time.Instant;
      import java.util.*;
      interface Till {
        @Write String add(@Key String key, String token);
        @Write void hear(@Key String key, String token);
        @Read String all(@Key String key);
      }
      public class Impl implements Till%s {
        private final Events<String> events;
        private final Timers<Till> timers;
        private final Outbox<Till> outbox;
        %s
          this.events = events;
          this.timers = timers;
          this.outbox = outbox;
        }
        public String add(String key, String token) {
          if (token.equals("bad")) throw new IllegalStateException("not for " + key);
          hear(key, token);
          events.emit(token);
          timers.set(token, Instant.EPOCH, it -> it.hear(key, "timed"));
          outbox.send(it -> it.hear("copy of " + key, token));
          return key + token;
        }
        public void hear(String key, String token) { put(key, all(key) + token + " "); }
      }
      """;

  private static final String PARTS =
      "Events<String> events, Timers<Till> timers, Outbox<Till> outbox";

  private static final Map<String, String> SOURCES =
      Map.of(
          "HeapState",
          SOURCE.formatted(
              ", HeapState<Map<String, String>>",
              """
              private Map<String, String> texts = new TreeMap<>();
              public Map<String, String> save() { return texts; }
              public void load(Map<String, String> saved) { texts = new TreeMap<>(saved); }
              public String all(String key) { return texts.getOrDefault(key, ""); }
              private void put(String key, String text) { texts.put(key, text); }
              public Impl(%s) {"""
                  .formatted(PARTS)),
          "KeyState",
          SOURCE.formatted(
              ", KeyState<String>",
              """
              private String text = "";
              public String save() { return text; }
              public void load(String saved) { text = saved; }
              public String all(String key) { return text; }
              private void put(String key, String longer) { text = longer; }
              public Impl(%s) {"""
                  .formatted(PARTS)),
          "Store",
          SOURCE.formatted(
              "",
              """
              private final Store store;
              public String all(String key) {
                byte[] row = store.own("texts").get(Rows.key(0));
                return row == null ? "" : new String(row);
              }
              private void put(String key, String text) {
                store.own("texts").put(Rows.key(0), text.getBytes());
              }
              public Impl(Store store, %s) {
                this.store = store;"""
                  .formatted(PARTS)));

  interface Till {
    @Write
    String add(@Key String key, String token);

    @Read
    String all(@Key String key);
  }

  @TempDir private Path scratch;

  private final List<OneNode> clusters = new ArrayList<>();
  private final AtomicBoolean isOver = new AtomicBoolean();

  @AfterEach
  void stop() throws Exception {
    isOver.set(true);
    for (OneNode each : clusters) {
      each.down();
    }
  }

  private OneNode start(Object... options) throws Exception {
    OneNode cluster = new OneNode(scratch, "cluster" + clusters.size());
    clusters.add(cluster);
    return cluster.up(options);
  }

  @ParameterizedTest
  @CsvSource({
    "HeapState,disk", "HeapState,memory",
    "KeyState,disk", "KeyState,memory",
    "Store,disk", "Store,memory"
  })
  void eachCallerGetsItsOwnAnswer(String state, String store) throws Exception {
    Object[] options = {
      "--service=Impl", "--classpath", Run.compile(scratch, SOURCES.get(state)), "--store=" + store
    };
    boolean ownsRows = !state.equals("HeapState");
    OneNode source = start(options);
    Run.start(scratch, "consumers", "create", "readers", source.option()).exits(0);
    Set<String> consumed = ConcurrentHashMap.newKeySet();
    try (Cluster cluster = source.connect();
        GroupConsumer unused =
            cluster
                .events(String.class)
                .consume("readers", 2, event -> consumed.add(event.value()))) {
      Till till = cluster.service(Till.class).blocking();
      List<CompletableFuture<Integer>> callers =
          IntStream.range(0, 2)
              .mapToObj(
                  partition ->
                      CompletableFuture.supplyAsync(
                          () -> keepCalling(till, OneNode.keyIn(partition)),
                          task -> new Thread(task).start()))
              .toList();

      source.run("import", linesForAnnAndBob()).refuses(1, "not for ann");
      awaitTokens(till, "ann", LINES);
      awaitTokens(till, "bob", LINES);
      source.run("erase", "bob", "--yes").exits(ownsRows ? 0 : 2);
      source.run("for-each", "hear", "visited").exits(ownsRows ? 0 : 2);
      assertEquals(ownsRows, till.all("bob").isEmpty());
      assertEquals(ownsRows, till.all("ann").endsWith(" visited "));

      source.run("backup", "--to", scratch.resolve("backup")).exits(0);
      OneNode restored = start(options);
      restored.run("restore", "--from", scratch.resolve("backup")).exits(0);
      assertEquals('"' + till.all("ann") + '"', restored.run("call", "all", "ann").exits(0));
      restored.down();

      OneNode standby = start(options);
      standby.run("standby", "--of", source.address()).exits(0);
      standby.run("promote", "--yes").exits(0);
      isOver.set(true);
      for (int partition = 0; partition < callers.size(); partition++) {
        String key = OneNode.keyIn(partition);
        int count = callers.get(partition).get();
        awaitTokens(till, key, count);
        while (!consumed.containsAll(tokens(key, count))) {
          Waiting.millis(50);
        }
      }
    }
  }

  private Path linesForAnnAndBob() throws Exception {
    String line = "{\"method\": \"add\", \"args\": [\"%s\", \"%s\"]}";
    List<String> lines = new ArrayList<>();
    for (String key : List.of("ann", "bob")) {
      tokens(key, LINES).forEach(token -> lines.add(line.formatted(key, token)));
    }
    lines.add(LINES / 2, line.formatted("ann", "bad"));
    return Files.write(scratch.resolve("lines"), lines);
  }

  /** Returns how many tokens it has added. */
  private int keepCalling(Till till, String key) {
    int count = 0;
    for (; !isOver.get(); Waiting.millis(20)) {
      String token = key + count++;
      assertEquals(key + token, till.add(key, token));
      assertEquals(
          "not for " + key,
          assertThrows(ServiceException.class, () -> till.add(key, "bad")).detail());
    }
    return count;
  }

  private static List<String> tokens(String key, int count) {
    return IntStream.range(0, count).mapToObj(at -> key + at).toList();
  }

  /** Each write, with its timer and its message, has taken effect once and in order. */
  private static void awaitTokens(Till till, String key, int count) {
    while (words(till, key, "timed").size() < count
        || words(till, "copy of " + key, key).size() < count) {
      Waiting.millis(50);
    }
    assertEquals(count, words(till, key, "timed").size());
    assertEquals(tokens(key, count), words(till, key, key));
    assertEquals(tokens(key, count), words(till, "copy of " + key, key));
  }

  private static List<String> words(Till till, String key, String beginning) {
    return List.of(till.all(key).split(" ", -1)).stream()
        .filter(word -> word.startsWith(beginning))
        .toList();
  }
}
