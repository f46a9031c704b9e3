package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.cli.backup.Interruptions;
import dev.understudy.inbox.Inbox;
import dev.understudy.process.support.Waiting;
import dev.understudy.remote.Cluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An archive outlives its command, and the log that it has missed. */
@Timeout(600)
@Order(0)
class LongArchiveTest {
  private static final int MISSED = 600;

  /** Its message goes round for ever, and fills the log. */
  private static final String ECHO =
      """
      import dev.understudy.api.*;
      interface Echo {
        @Write void pass(@Key int key, String padding);
        @Write long note(@Key int key);
        @Read long noted(@Key int key);
      }
      public class Impl implements Echo {
        private final Store store;
        private final Outbox<Echo> outbox;
        public Impl(Store store, Outbox<Echo> outbox) { this.store = store; this.outbox = outbox; }
        private long get(String name) {
          byte[] row = store.own(name).get(Rows.key(0));
          return row == null ? 0 : Rows.number(row);
        }
        public void pass(int key, String padding) {
          store.own("passes").put(Rows.key(0), Rows.key(get("passes") + 1));
          outbox.send(it -> it.pass(key, padding));
        }
        public long note(int key) {
          store.own("noted").put(Rows.key(0), Rows.key(get("passes")));
          return noted(key);
        }
        public long noted(int key) { return get("noted"); }
      }
      """;

  @TempDir private Path scratch;
  private Path backup;
  private final List<OneNode> clusters = new ArrayList<>();

  @AfterEach
  void stop() throws Exception {
    for (OneNode cluster : clusters) {
      cluster.down();
    }
  }

  @BeforeEach
  void name() {
    backup = scratch.resolve("backup");
  }

  private OneNode start(Object... options) throws Exception {
    stop();
    clusters.add(new OneNode(scratch, "cluster" + clusters.size()));
    return clusters.get(clusters.size() - 1).up(options);
  }

  @Test
  void itIsResumedAndSavesAgainWhatTheLogNoLongerHas() throws Exception {
    OneNode source = start("--set=segment_bytes=16KB", "--set=log_bytes=128KB", "--store=memory");
    Instant beforeGap = archiveAround(source, "first");
    source.run("call", "append", "ann", "between commands").exits(0);
    archiveAround(source, "second");
    Instant withinGap = Instant.now();
    try (Cluster cluster = source.connect()) {
      Inbox inbox = cluster.service(Inbox.class).blocking();
      IntStream.range(0, MISSED).forEach(unused -> inbox.append("ann", "x".repeat(2000)));
    }
    String said = source.run("backup", "--to", backup, "--resume", "--archive=0").ends();
    assertTrue(said.contains("saved again") && said.contains("Saved 2 partitions"), said);
    Instant afterGap = archiveAround(source, "third");
    archiveAround(source, "last");

    OneNode target = start();
    target.run("restore", "--from", backup, "--at", withinGap).refuses(2, "had fallen behind");
    target.run("restore", "--from", backup, "--at", beforeGap).exits(0);
    assertEquals(List.of("first"), target.inbox("ann"));
    target = start();
    target.run("restore", "--from", backup, "--at", afterGap).exits(0);
    assertEquals(String.valueOf(MISSED + 4), target.run("call", "unread", "ann").exits(0));
    target = start();
    target.run("restore", "--from", backup).exits(0);
    assertEquals(String.valueOf(MISSED + 5), target.run("call", "unread", "ann").exits(0));
  }

  /** The backup of a service with an outbox is complete only once its archive has caught up. */
  @Test
  void whatIsSavedAgainBeforeTheBackupIsCompleteIsKept() throws Exception {
    String classpath = "--classpath=" + Run.compile(scratch, ECHO);
    OneNode source =
        start("--service=Impl", classpath, "--set=segment_bytes=16KB", "--set=log_bytes=256KB");
    source.run("call", "pass", 1, "x".repeat(500)).exits(0);
    long noted;
    try (Run archiving = source.run("backup", "--to", backup, "--archive=forever")) {
      while (Files.notExists(backup.resolve("unfinished.json"))
          && Files.notExists(backup.resolve("backup.json"))) {
        assertTrue(archiving.process().isAlive());
        Waiting.millis(1);
      }
      archiving.signal("STOP");
      long enough = note(source) + MISSED;
      do {
        noted = note(source);
      } while (noted < enough);
      archiving.signal("CONT");
      awaitReach(archiving.awaitOutput("saved again").awaitOutput("goes on"), Instant.now());
    }

    OneNode target = start("--service=Impl", classpath);
    target.run("restore", "--from", backup).exits(0);
    assertEquals(String.valueOf(noted), target.run("call", "noted", 1).exits(0));
  }

  private static long note(OneNode echo) throws Exception {
    return Long.parseLong(echo.run("call", "note", 1).exits(0));
  }

  private void awaitReach(Run archiving, Instant time) throws Exception {
    while (!Interruptions.reach(backup).isAfter(time)) {
      assertTrue(archiving.process().isAlive());
      Waiting.millis(50);
    }
  }

  /** Archives one write, is killed, and returns a time between the two. */
  private Instant archiveAround(OneNode source, String body) throws Exception {
    try (Run archiving =
        source
            .run("backup", "--to", backup, "--resume", "--archive=forever")
            .awaitOutput("The archive goes on")) {
      source.run("call", "append", "ann", body).exits(0);
      Instant written = Instant.now();
      awaitReach(archiving, written);
      return written;
    }
  }
}
