package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.understudy.cli.backup.Interruptions;
import dev.understudy.cli.backup.SavedBackup;
import dev.understudy.cli.cluster.Linux;
import dev.understudy.cli.cluster.LocalCluster;
import dev.understudy.cli.cluster.LocalProcess;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.Partitioning;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A backup is one history, with the service that wrote it, and no worse one replaces it. */
@Timeout(600)
@Order(0)
class BackupHistoryTest {
  private static final String SERVICE =
      """
      import dev.understudy.api.*;
      interface Marks { @Write void mark(@Key String key); METHOD }
      public class Impl implements Marks {
        private final Store store;
        public Impl(Store store) { this.store = store; }
        public void mark(String key) { store.rows(key).put(new byte[0], new byte[1]); }
        public void gild(String key) { store.rows(key).put(new byte[0], new byte[2]); }
      }
      """;

  @TempDir private Path scratch;
  private Path backup;
  private OneNode source;
  private OneNode target;

  @BeforeEach
  void name() {
    backup = scratch.resolve("backup");
    source = new OneNode(scratch, "source");
    target = new OneNode(scratch, "target");
  }

  @AfterEach
  void stop() throws Exception {
    source.down();
    target.down();
  }

  @Test
  void aRecoveredClusterNeitherReplacesNorFinishesABackupOfWhatItLost() throws Exception {
    source.up().run("call", "append", "ann", "kept").exits(0);
    source.run("backup", "--to", backup).exits(0);
    Path interrupted = interruptedTwin();

    loseAllAndRecover();
    source.run("call", "append", "ann", "new").exits(0);
    source.run("call", "append", "ann", "newer").exits(0);

    source.run("backup", "--to", interrupted, "--resume").refuses(1, "has lost entries since");
    source.run("backup", "--to", backup).refuses(1, "may be their only copy");
    source.run("backup", "--to", scratch.resolve("other")).exits(0);
    source.run("backup", "--to", scratch.resolve("other")).exits(0);
    target.up().run("restore", "--from", backup).exits(0);
    assertEquals(List.of("kept"), target.inbox("ann"));
  }

  @Test
  void aDamagedArchiveIsNotReplaced() throws Exception {
    source.up().run("backup", "--to", backup, "--archive", 1).exits(0);
    source.run("call", "append", "ann", "only archived").exits(0);
    source.run("backup", "--to", backup, "--archive", 1, "--resume").exits(0);
    Path archive;
    try (Stream<Path> files = Files.list(backup)) {
      archive = files.filter(file -> file.toString().endsWith(".archive")).findAny().orElseThrow();
    }
    byte[] damaged = Files.readAllBytes(archive);
    damaged[damaged.length / 2] ^= 1;
    Files.write(archive, damaged);

    source.run("backup", "--to", backup).refuses(1, "may be their only copy");
    assertArrayEquals(damaged, Files.readAllBytes(archive));
  }

  @Test
  void anExportDoesNotGoOnInTheHistoryOfARecovery() throws Exception {
    source.up().run("call", "append", OneNode.keyIn(0), "exported").exits(0);
    source.run("call", "append", OneNode.keyIn(1), "lost").exits(0);

    String failure =
        Interruptions.exportOvertaken(
            scratch.resolve("transit"),
            () -> {
              loseAllAndRecover();
              source.run("call", "append", OneNode.keyIn(1), "new").exits(0);
              return source.run("call", "append", OneNode.keyIn(1), "newer").exits(0);
            },
            source.option());

    assertTrue(failure.contains("partition 1 has lost entries since this export began"), failure);
  }

  private void loseAllAndRecover() throws Exception {
    source.down();
    Linux.deleteTree(source.directory.resolve("node-0"));
    source.up("--timeout=0");
    while (!source.run("status").exits(0).contains("1 of 1 nodes up, 2 of 2 partitions serving")) {
      JsonNode offer = source.run("recover", "--json").json();
      if (offer.get("empty").asInt() == 2) {
        source.run("recover", "--accept-loss", offer.get("version")).exits(0);
      }
    }
  }

  @Test
  void twoDirectoriesInTurnCoverAllTimeAndKeepOneArchiveEach() throws Exception {
    Path other = scratch.resolve("other");
    source.up().run("backup", "--to", backup, "--archive=0").exits(0);
    source.run("call", "append", "ann", "first").exits(0);
    Instant betweenWrites;
    try (Run earlier =
        source.run("backup", "--to", other, "--archive=600").awaitOutput("The archive goes on")) {
      source.run("call", "append", "ann", "second").exits(0);
      betweenWrites = Instant.now();
      try (Run later = archive()) {
        source.run("call", "append", "ann", "third").exits(0);
        awaitArchived(later);
      }
      awaitArchived(earlier, other);
    }

    try (Stream<Path> files = Files.list(backup)) {
      assertEquals(
          2,
          files
              .filter(file -> file.toString().contains(".archive"))
              .filter(file -> !file.toString().endsWith(".new"))
              .count());
    }
    target.up().run("restore", "--from", other, "--at", betweenWrites).exits(0);
    assertEquals(List.of("second", "first"), target.inbox("ann"));
    target.down();
    target = new OneNode(scratch, "later");
    target.up().run("restore", "--from", backup).exits(0);
    assertEquals(List.of("third", "second", "first"), target.inbox("ann"));
  }

  @Test
  void aWriteThatIsArchivedOnlyAfterAnUpgradeIsStillTheEarlierVersions() throws Exception {
    assertRestoresAWriteThatWasArchivedLate(false);
  }

  @Test
  void soIsOneOfATermThatTheArchiveMissedWhole() throws Exception {
    assertRestoresAWriteThatWasArchivedLate(true);
  }

  private void assertRestoresAWriteThatWasArchivedLate(boolean inANewTerm) throws Exception {
    Path first = Run.compile(scratch, SERVICE.replace("METHOD", ""));
    Path second =
        Run.compile(scratch, SERVICE.replace("METHOD", "@Write void gild(@Key String key);"));
    source.up("--service=Impl", "--classpath", first);
    Instant beforeUpgrade;
    try (Run archiving = archive()) {
      awaitArchived(archiving);
      archiving.signal("STOP");
      if (inANewTerm) {
        source.down();
        source.up("--service=Impl", "--classpath", first);
      }
      source.run("call", "mark", "ann").exits(0);
      beforeUpgrade = Instant.now();
      source.down();
      source.up("--service=Impl", "--classpath", second).run("call", "gild", "ann").exits(0);
      archiving.signal("CONT");
      awaitArchived(archiving);
    }

    target.up("--service=Impl", "--classpath", first);
    target.run("restore", "--from", backup).refuses(2, "gild");
    target.run("restore", "--from", backup, "--at", beforeUpgrade).exits(0);
    assertTrue(target.run("export").exits(0).contains("\"value\":\"AA==\""));
  }

  @Test
  void aTimeBeforeTheArchiveStartsIsRefused() throws Exception {
    source.up();
    try (LocalCluster cluster = LocalCluster.in(source.directory)) {
      List<LocalProcess> nodes = cluster.processes().stream().filter(LocalProcess::isNode).toList();
      LocalProcess.stop("KILL", nodes);
    }
    Instant beforeTheWrite;
    try (Run saving = source.run("backup", "--to", backup, "--archive=1", "--timeout=600")) {
      saving.awaitOutput("asking the primaries").signal("STOP");
      beforeTheWrite = Instant.now();
      source.up().run("call", "append", "ann", "later").exits(0);
      saving.signal("CONT");
      saving.exits(0);
    }

    target.up().run("restore", "--from", backup, "--at", beforeTheWrite).refuses(2, "must be from");
  }

  /** A link to itself cannot be looked at, as with a failing disk. */
  @Test
  void anArchiveThatCannotBeLookedAtIsNotReplacedAsAMissingOne() throws Exception {
    source.up().run("backup", "--to", backup, "--archive=0").exits(0);
    Path end;
    try (var ends = Files.newDirectoryStream(backup, "*.archive-end")) {
      end = ends.iterator().next();
    }
    Files.delete(end);
    Files.createSymbolicLink(end, end.getFileName());

    source.run("backup", "--to", backup).refuses(2, "cannot look at");
    assertTrue(Files.isSymbolicLink(end));
  }

  @Test
  void aDiskThatTakesNoMoreIsAFailureAndLeavesTheLastBackup() throws Exception {
    source.up().run("call", "append", "ann", "kept").exits(0);
    source.run("backup", "--to", backup).exits(0);
    source.run("call", "append", "ann", "later").exits(0);
    for (int partition = 0; partition < 2; partition++) {
      Files.createSymbolicLink(backup.resolve("incoming/draft-" + partition), Path.of("/dev/full"));
    }

    source.run("backup", "--to", backup).refuses(1, "No space left");
    target.up().run("restore", "--from", backup).exits(0);
    assertEquals(List.of("kept"), target.inbox("ann"));
  }

  @Test
  void anArchiveNeedsTheServiceThatWroteWhatIsRestored() throws Exception {
    Path first = Run.compile(scratch, SERVICE.replace("METHOD", ""));
    Path second =
        Run.compile(scratch, SERVICE.replace("METHOD", "@Write void gild(@Key String key);"));
    source.up("--service=Impl", "--classpath", first);
    Instant beforeUpgrade;
    try (Run archiving = archive()) {
      source.run("call", "mark", "ann").exits(0);
      beforeUpgrade = Instant.now();
      source.down();
      source.up("--service=Impl", "--classpath", second).run("call", "gild", "ann").exits(0);
      awaitArchived(archiving);
    }

    Path resumed = interruptedTwin();
    source.run("backup", "--to", resumed, "--resume").exits(0);

    target.up("--service=Impl", "--classpath", first);
    target.run("restore", "--from", resumed).refuses(2, "gild");
    target.run("restore", "--from", backup).refuses(2, "gild");
    target.run("restore", "--from", backup, "--at", beforeUpgrade).exits(0);
    assertTrue(target.run("export").exits(0).contains("\"value\":\"AA==\""));
  }

  @Test
  void aBackupThatIsBeingReadIsNotReplaced() throws Exception {
    source.up().run("backup", "--to", backup).exits(0);
    source.run("call", "append", "ann", "later").exits(0);
    Path generation = scratch.resolve("generation");
    Linux.run("cp", "-al", backup.toString(), generation.toString());

    try (SavedBackup unused = new SavedBackup(backup)) {
      source.run("backup", "--to", backup).refuses(1, "is reading the backup");
    }
    try (SavedBackup unused = new SavedBackup(generation)) {
      source.run("backup", "--to", backup).exits(0);
    }
  }

  @Test
  void anArchiveThatIsTerminatedPrintsItsEnd() throws Exception {
    source.up();
    try (Run archiving = archive()) {
      awaitArchived(archiving);
      archiving.process().destroy();
      String line = archiving.exits(143);
      assertEquals(
          Interruptions.reach(backup).toString(),
          new ObjectMapper().readTree(line).path("through").asText());
    }
  }

  @Test
  void aRestoredNodeCanBeReplayed() throws Exception {
    source.up().run("call", "append", "ann", "saved").exits(0);
    source.run("backup", "--to", backup).exits(0);
    target.up("--store=memory").run("restore", "--from", backup).exits(0);
    target.run("call", "append", "ann", "later").exits(0);
    target.run("call", "append", "ann", "last").exits(0);
    target.down();

    int partition = Partitioning.partitionOf("ann", 2);
    Path node = target.directory.resolve("node-0");
    String lines = Run.start(scratch, "replay", "--dir", node, "--partition", partition).exits(0);
    assertTrue(lines.contains("later"), lines);
  }

  @Test
  void aHalfRestoredClusterIsNoBackupAndItsRestoreCanBeGivenUp() throws Exception {
    source.up().run("call", "append", "ann", "saved").exits(0);
    Path whole = scratch.resolve("whole");
    source.run("backup", "--to", whole).exits(0);
    target.up();
    try (Run archiving = archive(target)) {
      Interruptions.loadWithoutOpening(whole, target.option());
      awaitArchived(archiving);
    }

    target.run("backup", "--to", interruptedTwin(), "--resume").refuses(1, "is being restored");
    target.down();
    target.up();
    assertEquals(0, awaitClosed(target, 2).get("serving").asInt());

    assertEquals(2, target.run("restore", "--give-up", "--json").json().get("emptied").asInt());
    assertEquals(2, awaitClosed(target, 0).get("serving").asInt());
    assertEquals("", target.run("export").exits(0));
    target.run("restore", "--from", backup).refuses(2, "was itself being restored");
    target.run("restore", "--from", whole).exits(0);
    assertEquals(0, target.run("restore", "--give-up", "--json").json().get("emptied").asInt());
    assertEquals(List.of("saved"), target.inbox("ann"));
  }

  @Test
  void aWriteThatComesBeforeTheRestoreHasClosedItsPartitionLeavesNoneClosed() throws Exception {
    source.up().run("backup", "--to", backup).exits(0);
    target.up();

    String failure =
        Interruptions.restoreOvertaken(
            backup, () -> target.run("call", "append", "ann", "early").exits(0), target.option());

    assertTrue(failure.contains("has taken writes"), failure);
    assertFalse(Interruptions.isAnyClosed(target.option()));
    assertEquals(List.of("early"), target.inbox("ann"));
  }

  private static JsonNode awaitClosed(OneNode cluster, int partitions) throws Exception {
    JsonNode status = cluster.run("status", "--json").json();
    while (status.get("restoring").asInt() != partitions) {
      status = cluster.run("status", "--json").json();
    }
    return status;
  }

  /** A directory as the backup would have left it, had it been killed before its first copy. */
  private Path interruptedTwin() throws Exception {
    Path twin = Files.createDirectory(scratch.resolve("interrupted"));
    Files.copy(backup.resolve("backup.json"), twin.resolve("unfinished.json"));
    return twin;
  }

  private Run archive() throws Exception {
    return archive(source);
  }

  private Run archive(OneNode cluster) throws Exception {
    return cluster
        .run("backup", "--to", backup, "--archive=600", "--timeout=600", "--json")
        .awaitOutput("The archive goes on");
  }

  private void awaitArchived(Run archiving) throws Exception {
    awaitArchived(archiving, backup);
  }

  private static void awaitArchived(Run archiving, Path directory) throws Exception {
    Instant now = Instant.now();
    while (!Interruptions.reach(directory).isAfter(now)) {
      assertTrue(archiving.process().isAlive());
      Waiting.millis(50);
    }
  }
}
