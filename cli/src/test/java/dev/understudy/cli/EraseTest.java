package dev.understudy.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.understudy.emulator.Remains;
import dev.understudy.process.support.Waiting;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the recipe of docs/erasure.md on real processes, and searches their files afterwards. */
class EraseTest {
  private static final String SECRET = "what ann has told nobody";

  private static final String SOURCE =
      """
      import dev.understudy.api.*;
      import java.time.*;
      interface Diary {
        @Write void note(@Key String user, String text);
        @Write void fail(@Key String user, String text);
      }
      public class Impl implements Diary {
        private final Store store;
        private final Events<String> events;
        private final Timers<Diary> timers;
        private final Outbox<Diary> outbox;
        public Impl(Store store, Events<String> events, Timers<Diary> timers, Outbox<Diary> outbox) {
          this.store = store;
          this.events = events;
          this.timers = timers;
          this.outbox = outbox;
        }
        public void note(String user, String text) {
          store.own("notes").put(Text.of(text).toBytes(), Text.of(text));
          events.emit(text);
          timers.set(text, Instant.parse("2100-01-01T00:00:00Z"), it -> it.note(user, text));
          outbox.send(it -> it.fail(user, text));
        }
        public void fail(String user, String text) { throw new IllegalStateException("as wanted"); }
      }
      """;

  @TempDir private Path scratch;

  private final List<Path> clusters = new ArrayList<>();

  @AfterEach
  void stopAll() throws Exception {
    for (Path directory : clusters) {
      run("cluster", "down", "--dir", directory);
    }
  }

  private String run(Object... arguments) throws IOException, InterruptedException {
    return Run.start(scratch, arguments).exits(0);
  }

  private String start(Object... options) throws Exception {
    Path directory = scratch.resolve("cluster" + clusters.size());
    clusters.add(directory);
    List<Object> all = new ArrayList<>(List.of("cluster", "up", "--dir", directory, "--small"));
    all.addAll(List.of("--managers=1", "--partitions=4", "--set=log_age=3s"));
    all.addAll(List.of(options));
    return run(all.toArray());
  }

  /** Files come and go meanwhile. */
  private static List<String> holders(File place) throws IOException {
    List<String> found = new ArrayList<>();
    for (File file : Objects.requireNonNullElse(place.listFiles(), new File[0])) {
      try {
        if (file.isDirectory()) {
          found.addAll(holders(file));
        } else if (Remains.of(SECRET.getBytes(ISO_8859_1), Files.readAllBytes(file.toPath()))
            != Remains.NONE) {
          found.add(file.toString());
        }
      } catch (NoSuchFileException deleted) {
        found.add(file + ", perhaps");
      }
    }
    return found;
  }

  private static void awaitHolders(Path place, Predicate<List<String>> areRight)
      throws IOException {
    long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    List<String> found = holders(place.toFile());
    for (; !areRight.test(found); found = holders(place.toFile())) {
      assertTrue(System.nanoTime() < deadline, found.toString());
      Waiting.millis(300);
    }
  }

  private static boolean areStores(List<String> files) {
    return files.stream().anyMatch(file -> file.matches(".*/(store-runs|checkpoints-v2)-[0-9]+"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"disk", "memory"})
  void theBytesLeaveEveryFileButTheBackup(String store) throws Exception {
    String address =
        start("--store", store, "--service=Impl", "--classpath", Run.compile(scratch, SOURCE));
    Path backup = scratch.resolve("backup");
    run("call", "--cluster", address, "note", "ann", SECRET);
    run("call", "--cluster", address, "note", "bob", "harmless");
    awaitHolders(clusters.get(0), EraseTest::areStores);
    run("backup", "--cluster", address, "--to", backup);
    List<String> all = run("export", "--cluster", address).lines().sorted().toList();

    String said = Run.recipe("erasure.md", scratch, address);

    String owned = "\"ann\": 1 rows, 0 saved states, 1 timers, 1 waiting messages and 1 events";
    assertTrue(said.contains("Would erase " + owned) && said.contains("Erased " + owned), said);
    assertEquals(
        all.stream().filter(line -> line.contains("\"ann\"")).toList(),
        Files.readAllLines(scratch.resolve("ann.jsonl")).stream().sorted().toList());
    awaitHolders(clusters.get(0), List::isEmpty);
    assertFalse(holders(backup.toFile()).isEmpty());
    run("backup", "--cluster", address, "--to", backup);
    assertEquals(List.of(), holders(backup.toFile()));
    run("cluster", "down", "--dir", clusters.get(0));
    address = run("cluster", "up", "--dir", clusters.get(0));
    assertEquals(
        all.stream().filter(line -> line.contains("\"bob\"")).toList(),
        run("export", "--cluster", address).lines().sorted().toList());
  }

  @Test
  void anInboxLeavesItsStandbyToo() throws Exception {
    String source = start("--nodes=1", "--replicas=1");
    String standby = start("--nodes=1", "--replicas=1");
    run("call", "--cluster", source, "append", "ann", SECRET);
    String delayed = run("call", "--cluster", source, "--new-id");
    run("standby", "--cluster", standby, "--of", source);
    awaitHolders(clusters.get(1), EraseTest::areStores);
    Run.start(scratch, "erase", "--cluster", standby, "ann", "--yes").refuses(1, "standby");

    JsonNode report =
        Run.start(scratch, "erase", "--cluster", source, "ann", "nobody", "--yes", "--json").json();

    assertEquals(2, report.at("/keys/0/rows").asInt(), report.toString());
    assertEquals(0, report.at("/keys/1/bytes").asInt(-1), report.toString());
    for (Path cluster : clusters) {
      awaitHolders(cluster, List::isEmpty);
    }
    run("promote", "--cluster", standby, "--yes");
    Run.start(scratch, "call", "--cluster", standby, "--id", delayed, "append", "ann", "late")
        .refuses(1, "its key has been erased");
    assertEquals("1", run("call", "--cluster", standby, "append", "ann", "anew"));
  }
}
