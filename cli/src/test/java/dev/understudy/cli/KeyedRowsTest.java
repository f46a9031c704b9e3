package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What belongs to a key, on real processes. */
@Order(0)
class KeyedRowsTest {
  private static final String SOURCE =
      """
      import dev.understudy.api.*;

      interface Drafts {
        @Write void save(@Key String user, String text);
        @Read String draft(@Key String user);
      }

      public class Impl implements Drafts {
        private final Store store;
        public Impl(Store store) { this.store = store; }
        public void save(String user, String text) {
          store.own("drafts").put(Rows.key(1), text.getBytes());
        }
        public String draft(String user) {
          byte[] text = store.own("drafts").get(Rows.key(1));
          return text == null ? "" : new String(text);
        }
      }
      """;

  private static final String TIMED =
      """
      import dev.understudy.api.*;
      import java.time.*;

      interface Counter {
        @Write void addIn(@Key String key, long amount, long seconds);
        @Write void add(@Key String key, long amount);
        @Read long sum(@Key String key);
      }

      public class Impl implements Counter, KeyState<Long> {
        private final Timers<Counter> timers;
        private final Clock clock;
        private long sum;
        public Impl(Timers<Counter> timers, Clock clock) { this.timers = timers; this.clock = clock; }
        public void addIn(String key, long amount, long seconds) {
          timers.set("add " + amount, clock.instant().plusSeconds(seconds), it -> it.add(key, amount));
        }
        public void add(String key, long amount) { sum += amount; }
        public long sum(String key) { return sum; }
        public Long save() { return sum; }
        public void load(Long state) { sum = state; }
      }
      """;

  @TempDir private Path scratch;

  private String run(Object... arguments) throws IOException, InterruptedException {
    return Run.start(scratch, arguments).exits(0);
  }

  private String start(Path directory, Path classes, String store) throws Exception {
    return run(
        "cluster",
        "up",
        "--dir",
        directory,
        "--managers=1",
        "--partitions=1",
        "--small",
        "--store",
        store,
        "--service=Impl",
        "--classpath",
        classes);
  }

  private void awaitSum(String address, String before, String after) throws Exception {
    String sum = before;
    for (int tries = 0; tries < 100 && sum.equals(before); tries++) {
      sum = run("call", "--cluster", address, "sum", "ann");
    }
    assertEquals(after, sum);
  }

  private void killPrimary(Path directory, String address) throws Exception {
    String primary =
        Run.start(scratch, "status", "--cluster", address, "--key=ann", "--json")
            .json()
            .get("primary")
            .asText();
    for (JsonNode process :
        new ObjectMapper().readTree(directory.resolve("cluster.json").toFile()).get("processes")) {
      if (process.get("name").asText().equals(primary)) {
        ProcessHandle.of(process.get("pid").asLong()).orElseThrow().destroyForcibly();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"KeyState, disk", "HeapState, memory"})
  void timersOutliveTheirPrimaryAndAreReplayedAndRestored(String kind, String store)
      throws Exception {
    Path classes = Run.compile(scratch, TIMED.replace("KeyState", kind));
    Path backup = scratch.resolve("backup");
    Path directory = scratch.resolve("first");
    try {
      String address = start(directory, classes, store);
      run("call", "--cluster", address, "addIn", "ann", 100, 100_000);
      run("call", "--cluster", address, "addIn", "ann", 1, 3);
      killPrimary(directory, address);
      run("backup", "--cluster", address, "--to", backup);
      awaitSum(address, "0", "1");
      run("cluster", "down", "--dir", directory);
      StringBuilder replayed = new StringBuilder();
      for (String node : List.of("node-0", "node-1")) {
        replayed.append(
            run(
                "replay",
                "--dir",
                directory.resolve(node),
                "--partition=0",
                "--service=Impl",
                "--classpath",
                classes));
      }
      assertTrue(replayed.toString().contains("\"id\":null,\"op\":\"add\""), replayed.toString());

      directory = scratch.resolve("second");
      address = start(directory, classes, store);
      run("restore", "--cluster", address, "--from", backup);

      awaitSum(address, "0", "1");
      String rows = run("export", "--cluster", address).replace('"', '\'');
      assertTrue(rows.contains("'key':'ann','timer':'add 100','at':"), rows);
      assertTrue(rows.contains("'op':'add','args':['ann',100]}"), rows);
      assertEquals(2, rows.lines().count(), rows);
    } finally {
      run("cluster", "down", "--dir", directory);
    }
  }

  @ParameterizedTest
  @CsvSource({"memory, disk", "disk, memory"})
  void tablesAreReplayedBackedUpRestoredAndExported(String from, String to) throws Exception {
    Path classes = Run.compile(scratch, SOURCE);
    Path backup = scratch.resolve("backup");
    Path directory = scratch.resolve("first");
    try {
      String address = start(directory, classes, from);
      run("call", "--cluster", address, "save", "ann", "hi");
      run("call", "--cluster", address, "save", "roberta", "hello");
      run("backup", "--cluster", address, "--to", backup);
      run("cluster", "down", "--dir", directory);
      String replayed =
          Run.start(
                  scratch,
                  "replay",
                  "--dir",
                  directory.resolve("node-0"),
                  "--partition=0",
                  "--service=Impl",
                  "--classpath",
                  classes)
              .ends();
      assertTrue(replayed.contains("2 writes agree"), replayed);

      directory = scratch.resolve("second");
      address = start(directory, classes, to);
      run("restore", "--cluster", address, "--from", backup);

      assertEquals("\"hello\"", run("call", "--cluster", address, "draft", "roberta"));
      String rows = run("export", "--cluster", address);
      String ofAnn = "'key':'ann','table':'drafts','row':'AAAAAAAAAAE=','value':'aGk='";
      assertTrue(rows.contains(ofAnn.replace('\'', '"')), rows);
    } finally {
      run("cluster", "down", "--dir", directory);
    }
  }
}
