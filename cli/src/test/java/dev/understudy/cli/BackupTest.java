package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.cli.backup.Interruptions;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.Partitioning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup travels from one real cluster to another. */
class BackupTest {
  @TempDir private Path scratch;

  private final List<Path> clusters = new ArrayList<>();
  private String address = "";

  public interface Blobs {
    /** Returns how many blobs the key has. */
    @Write
    long add(@Key String key, int bytes);
  }

  public static final class StoredBlobs implements Blobs {
    private final Store store;

    public StoredBlobs(Store store) {
      this.store = store;
    }

    @Override
    public long add(String key, int bytes) {
      Rows rows = store.rows(key + "\u00e9\ud800");
      byte[] stored = rows.get(new byte[0]);
      long count = stored == null ? 1 : Rows.number(stored) + 1;
      byte[] blob = new byte[bytes];
      new Random(count).nextBytes(blob);
      rows.put(Rows.key(count), blob);
      rows.put(new byte[0], Rows.key(count));
      return count;
    }
  }

  @AfterEach
  void stop() throws Exception {
    for (Path cluster : clusters) {
      Run.start(scratch, "cluster", "down", "--dir", cluster).exits(0);
    }
    clusters.clear();
  }

  private void replaceCluster(String store, int nodes) throws Exception {
    stop();
    clusters.add(scratch.resolve(store + nodes));
    address =
        Run.start(
                scratch,
                "cluster",
                "up",
                "--dir=" + scratch.resolve(store + nodes),
                "--store=" + store,
                "--nodes=" + nodes,
                "--racks=" + nodes,
                "--replicas=2",
                "--managers=1",
                "--partitions=4",
                "--small",
                "--service=" + StoredBlobs.class.getName())
            .exits(0);
  }

  private Run run(String command, Object... arguments) throws IOException {
    List<Object> all = new ArrayList<>(List.of(command, "--cluster=" + address));
    all.addAll(List.of(arguments));
    return Run.start(scratch, all.toArray());
  }

  private List<String> export() throws Exception {
    return run("export").exits(0).lines().sorted().toList();
  }

  @Test
  void anArchiveBringsBackEveryWriteOrThoseUpToAChosenTime() throws Exception {
    Path backup = scratch.resolve("backup");
    replaceCluster("memory", 2);
    run("call", "add", "alice", 1).exits(0);
    String id = run("call", "--new-id").exits(0);
    Instant between;
    List<String> earlier;
    List<String> later;
    try (Run archiving =
        run("backup", "--to", backup, "--archive=600").awaitOutput("The archive goes on")) {
      assertEquals("2", run("call", "--id", id, "add", "alice", 2).exits(0));
      between = Instant.now();
      earlier = export();
      assertEquals("3", run("call", "add", "alice", 3).exits(0));
      Instant last = Instant.now();
      later = export();
      while (!Interruptions.reach(backup).isAfter(last)) {
        assertTrue(archiving.process().isAlive());
        Waiting.millis(50);
      }
    }

    replaceCluster("disk", 2);
    int partition = Partitioning.partitionOf("alice", 4);
    Run replay =
        Run.start(
            scratch,
            "replay",
            "--backup",
            backup,
            "--partition",
            partition,
            "--service=" + StoredBlobs.class.getName());
    assertEquals(3, replay.json().get("result").asInt());
    Path archive;
    try (Stream<Path> files = Files.list(backup)) {
      archive = files.filter(file -> file.toString().endsWith(".archive")).findAny().orElseThrow();
    }
    byte[] whole = Files.readAllBytes(archive);
    Files.write(archive, Arrays.copyOf(whole, whole.length - 1));
    run("restore", "--from", backup).refuses(2, archive + " is damaged");
    Files.write(archive, whole);
    run("restore", "--from", backup, "--at", between.plusSeconds(3600))
        .refuses(2, "where the archive ends");
    run("restore", "--from", backup, "--at", between).exits(0);
    assertEquals(earlier, export());
    assertEquals("2", run("call", "--id", id, "add", "alice", 2).exits(0));

    replaceCluster("memory", 3);
    run("restore", "--from", backup).exits(0);
    assertEquals(later, export());
  }

  @Test
  void anInterruptedRestoreEndsWithEveryRowAndRequestId() throws Exception {
    Path backup = scratch.resolve("backup");
    replaceCluster("memory", 2);
    run("call", "add", "alice", 6 << 20).exits(0);
    run("backup", "--to", backup).exits(0);
    String id = run("call", "--new-id").exits(0);
    assertEquals("2", run("call", "--id", id, "add", "alice", 0).exits(0));
    assertEquals(3, run("backup", "--to", backup, "--json").json().get("kept").asInt());
    List<String> rows = export();
    assertEquals(3, rows.size());
    assertTrue(rows.get(0).contains("\"group\":\"alice\u00e9\\uD800\",\"key\":\"\""));

    replaceCluster("disk", 3);
    run("backup", "--to", backup).refuses(2, "holds a backup of cluster");
    Path largest;
    try (Stream<Path> files = Files.list(backup)) {
      largest = files.max(Comparator.comparing(file -> file.toFile().length())).orElseThrow();
    }
    byte[] bytes = Files.readAllBytes(largest);
    bytes[bytes.length / 2] ^= 1;
    Files.write(largest, bytes);
    run("restore", "--from", backup).refuses(2, largest + " is damaged");
    assertEquals(List.of(), export());
    bytes[bytes.length / 2] ^= 1;
    Files.write(largest, bytes);

    Interruptions.restoreHalfway(backup, "--cluster=" + address);
    run("call", "--timeout=0.5", "add", "alice", 1).exits(1);
    run("restore", "--from", backup).exits(0);
    assertTrue(rows.equals(export()));
    assertEquals("2", run("call", "--id", id, "add", "alice", 0).exits(0));
    assertEquals("3", run("call", "add", "alice", 0).exits(0));
    run("restore", "--from", backup).refuses(1, "not empty");
  }
}
