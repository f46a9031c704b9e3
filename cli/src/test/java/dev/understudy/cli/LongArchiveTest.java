package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.cli.backup.Interruptions;
import dev.understudy.inbox.Inbox;
import dev.understudy.process.support.Waiting;
import dev.understudy.remote.Cluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An archive outlives its command, and the log that it has missed. */
@Timeout(600)
class LongArchiveTest {
  private static final int MISSED = 600;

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

  /** Archives one write, is killed, and returns a time between the two. */
  private Instant archiveAround(OneNode source, String body) throws Exception {
    try (Run archiving =
        source
            .run("backup", "--to", backup, "--resume", "--archive=forever")
            .awaitOutput("The archive goes on")) {
      source.run("call", "append", "ann", body).exits(0);
      Instant written = Instant.now();
      while (!Interruptions.reach(backup).isAfter(written)) {
        assertTrue(archiving.process().isAlive());
        Waiting.millis(50);
      }
      return written;
    }
  }
}
