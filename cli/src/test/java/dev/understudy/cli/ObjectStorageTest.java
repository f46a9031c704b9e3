package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.understudy.cli.ObjectStore.Fate;
import dev.understudy.inbox.Inbox;
import dev.understudy.remote.Cluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A backup that exits with 0 can be restored, whatever the object store and other commands do. */
@Timeout(600)
@Order(0)
class ObjectStorageTest {
  private static @Nullable ObjectStore shared;

  @TempDir private Path scratch;
  private final ObjectStore store = Objects.requireNonNull(shared);
  private final List<OneNode> clusters = new ArrayList<>();

  @BeforeAll
  static void startStore(@TempDir Path directory) throws Exception {
    shared = new ObjectStore(directory);
  }

  @AfterAll
  static void stopStore() {
    Stream.ofNullable(shared).forEach(ObjectStore::close);
  }

  @AfterEach
  void stop() throws Exception {
    for (OneNode cluster : clusters) {
      cluster.down();
    }
  }

  private OneNode start(int partitions) throws Exception {
    clusters.add(new OneNode(scratch, "cluster" + clusters.size()).withPartitions(partitions));
    return clusters.get(clusters.size() - 1).up();
  }

  private Run run(int port, OneNode on, String command, Object... arguments) throws IOException {
    return Run.inShell(
        ObjectStore.variables(port) + "exec \"$@\"",
        scratch,
        Stream.concat(Stream.of(command, on.option()), Stream.of(arguments)).toArray());
  }

  private Run run(OneNode on, String command, Object... arguments) throws IOException {
    return run(store.port, on, command, arguments);
  }

  private static void append(OneNode to, int users, String body) {
    try (Cluster cluster = to.connect()) {
      Inbox inbox = cluster.service(Inbox.class).blocking();
      IntStream.range(0, users).forEach(user -> inbox.append("u" + user, body));
    }
  }

  private static List<String> export(OneNode of) throws Exception {
    return of.run("export").exits(0).lines().sorted().toList();
  }

  @Test
  void theRecipeWorks() throws Exception {
    OneNode source = start(2);
    append(source, 1, "saved");
    OneNode target = new OneNode(scratch, "new");
    clusters.add(target);
    String address = source.address() + ";" + ObjectStore.variables(store.port) + ":";
    assertTrue(Run.recipe("object-storage.md", scratch, address).contains("saved"));
  }

  @Test
  void failuresThrottlingLostAnswersAndShortPagesCostOnlyTime() throws Exception {
    String place = "s3://chat/rough";
    OneNode source = start(16);
    append(source, 40, "first");
    Random noise = new Random(1);
    try (Cluster cluster = source.connect()) {
      // More than one object's worth, which cannot be compressed away.
      for (int message = 0; message < 40; message++) {
        StringBuilder body = new StringBuilder();
        noise.ints(700_000, '!', '~').forEach(body::appendCodePoint);
        cluster.service(Inbox.class).blocking().append("large", body.toString());
      }
    }
    List<Fate> turns =
        List.of(
            Fate.FAILED,
            Fate.PASSED,
            Fate.THROTTLED,
            Fate.ANSWER_LOST,
            Fate.PASSED,
            Fate.PASSED,
            Fate.PASSED);
    AtomicInteger requests = new AtomicInteger();
    try (ObjectStore.Relay rough =
        store.new Relay((method, path) -> turns.get(requests.getAndIncrement() % turns.size()))) {
      run(rough.port(), source, "backup", "--to", place).exits(0);
      append(source, 1, "second");
      JsonNode report = run(rough.port(), source, "backup", "--to", place, "--json").json();
      assertEquals(15, report.get("kept").asInt());
      assertEquals(
          16,
          store.keysUnder("rough/files/partition-").stream()
              .filter(key -> key.endsWith(".end"))
              .count());
      assertTrue(store.keysUnder("rough/files/partition-").size() > 16);

      OneNode target = start(16);
      run(rough.port(), target, "restore", "--from", place).exits(0);
      assertEquals(export(source), export(target));
    }
  }

  @Test
  void anArchiveOutlastsASecondWriterAndIsRestoredToAChosenTime() throws Exception {
    String place = "s3://chat/archived";
    OneNode source = start(4);
    append(source, 8, "saved");
    Instant between;
    try (Run first =
        run(source, "backup", "--to", place, "--archive=600").awaitOutput("The archive goes on")) {
      append(source, 8, "archived");
      run(source, "backup", "--to", place).refuses(1, "another backup is running");
      between = Instant.now();
      first.signal("STOP");
      append(source, 8, "later");
      run(source, "backup", "--to", place, "--archive=0", "--resume").exits(0);
      first.signal("CONT");
      first.refuses(1, "another backup has taken over");
    }
    OneNode target = start(4);
    run(target, "restore", "--from", place, "--at", between).exits(0);
    assertEquals(List.of("archived", "saved"), target.inbox("u7"));
    target.down();
    target = start(4);
    run(target, "restore", "--from", place).exits(0);
    assertEquals(export(source), export(target));

    run(source, "backup", "--to", place).exits(0);
    assertEquals(List.of(), store.keysUnder("archived/logs/"));
  }

  @Test
  void aStoreThatLosesObjectsOrIgnoresConditionsGetsNoExitOfZero() throws Exception {
    String place = "s3://chat/false";
    OneNode source = start(4);
    append(source, 8, "first");
    run(source, "backup", "--to", place).exits(0);
    append(source, 8, "second");
    try (ObjectStore.Relay careless = store.new Relay((method, path) -> Fate.CONDITION_IGNORED)) {
      run(careless.port(), source, "backup", "--to", place).refuses(1, "ignores If-Match");
    }
    try (ObjectStore.Relay lossy =
        store
        .new Relay(
            (method, path) ->
                method.equals("PUT") && path.contains("partition-2-")
                    ? Fate.SWALLOWED
                    : Fate.PASSED)) {
      run(lossy.port(), source, "backup", "--to", place).refuses(1, "is missing");
    }
    OneNode target = start(4);
    run(target, "restore", "--from", place).exits(0);
    assertEquals(List.of("first"), target.inbox("u7"));

    assertEquals(
        3, run(source, "backup", "--to", place, "--resume", "--json").json().get("kept").asInt());
    store.send("DELETE", "/chat/" + store.keysUnder("false/files/partition-").get(0), new byte[0]);
    target.down();
    target = start(4);
    run(target, "restore", "--from", place).refuses(2, "is missing");
    run(source, "backup", "--to", place).exits(0);
    run(target, "restore", "--from", place).exits(0);
    assertEquals(export(source), export(target));
  }

  @Test
  void machinesShareTheWorkAndTheFirstDoesWhatNobodyHas() throws Exception {
    String place = "s3://chat/shared";
    OneNode source = start(1200);
    append(source, 300, "saved");
    try (Run second = run(source, "backup", "--to", place, "--part=2/3", "--json");
        Run first = run(source, "backup", "--to", place, "--part=1/3", "--archive=0")) {
      first.awaitOutput("Part 3 has not come");
      assertFalse(first.ends().contains("Part 2 has not come"));
      first.exits(0);
      assertEquals(400, second.json().get("partitions").asInt());
    }
    OneNode target = start(1200);
    run(target, "restore", "--from", place).exits(0);
    assertEquals(export(source), export(target));
  }
}
