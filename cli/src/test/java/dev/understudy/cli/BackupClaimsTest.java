package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A backup vouches only for files that are there, and for writes that its cluster took. */
@Timeout(600)
class BackupClaimsTest {
  @TempDir private Path scratch;
  private Path backup;
  private OneNode source;
  private OneNode other;

  @BeforeEach
  void start() throws Exception {
    backup = scratch.resolve("backup");
    other = new OneNode(scratch, "other");
    source = new OneNode(scratch, "source");
    source.up();
  }

  @AfterEach
  void stop() throws Exception {
    source.down();
    other.down();
  }

  @Test
  void aResumedOneSavesAgainWhatIsMissingOrDamaged() throws Exception {
    source.run("call", "append", OneNode.keyIn(0), "first").exits(0);
    source.run("call", "append", OneNode.keyIn(1), "second").exits(0);
    source.run("backup", "--to", backup, "--archive=0").exits(0);
    Files.delete(file("partition-0-*"));
    Files.writeString(file("partition-1-*"), "damaged");
    JsonNode report =
        source.run("backup", "--to", backup, "--archive=0", "--resume", "--json").json();
    assertEquals(0, report.get("kept").asInt());
    other.up().run("restore", "--from", backup).exits(0);
    assertEquals(List.of("first"), other.inbox(OneNode.keyIn(0)));
    assertEquals(List.of("second"), other.inbox(OneNode.keyIn(1)));
  }

  @Test
  void oneThatIsStoppedWhileItSavesAgainSucceedsOnlyIfItCanBeRestored() throws Exception {
    source.run("call", "append", OneNode.keyIn(0), "first").exits(0);
    source.run("backup", "--to", backup, "--archive=0").exits(0);
    Files.delete(file("partition-0-*"));
    source.run("call", "append", OneNode.keyIn(0), "second").exits(0);
    try (Run resumed = source.run("backup", "--to", backup, "--archive=forever", "--resume")) {
      resumed.awaitOutput("goes on").process().destroy();
      Matcher claim = Pattern.compile("every write from before (\\S+Z)").matcher(resumed.ends());
      if (claim.find()) {
        other.up().run("restore", "--from", backup, "--at", claim.group(1)).exits(0);
      } else {
        resumed.refuses(143, "not yet whole");
      }
    }
  }

  @Test
  void anArchiveEndsWhenAFileThatItNeedsIsGone() throws Exception {
    for (String name : List.of("*.archive", "partition-0-*", "backup.json")) {
      backup = Files.createTempDirectory(scratch, "backup");
      try (Run archiving = archive(source)) {
        Files.delete(file(name));
        archiving.refuses(1, "no longer whole");
      }
    }
  }

  @Test
  void aResumedOneStartsOverIfItsArchiveOrItsDirectoryIsGone() throws Exception {
    source.run("backup", "--to", backup, "--archive=0").exits(0);
    Files.move(backup, scratch.resolve("moved"));
    source.run("backup", "--to", backup, "--archive=0", "--resume").exits(0);
    source.run("call", "append", "ann", "first").exits(0);
    Files.delete(file("*.archive"));
    source.run("backup", "--to", backup, "--archive=0", "--resume").exits(0);
    other.up().run("restore", "--from", backup).exits(0);
    assertEquals(List.of("first"), other.inbox("ann"));
  }

  @Test
  void earlierReleasesCanTellThatThisOneHasWrittenToADirectory() throws Exception {
    source.run("backup", "--to", backup, "--archive=0").exits(0);
    Path manifest = backup.resolve("backup.json");
    String written = Files.readString(manifest);
    String released = written.replaceFirst("(\"format\" ?: ?)[0-9]+", "$13");
    assertNotEquals(released, written);

    Files.writeString(manifest, released);
    source.run("backup", "--to", backup, "--archive=0", "--resume").exits(0);
    assertEquals(written, Files.readString(manifest));
  }

  @Test
  void neitherAStandbyNorAClusterThatHasHandedOverIsSaved() throws Exception {
    try (Run archiving = archive(other.up())) {
      other.run("standby", "--of", source.address()).exits(0);
      archiving.refuses(1, "has become a standby");
    }
    source.run("restore", "--from", backup).refuses(2, "was a standby's");
    other.run("promote", "--yes").exits(0);
    source.run("backup", "--to", scratch.resolve("late")).refuses(1, other.address());
  }

  @Test
  void onlyItsOwnerCanReadIt() throws Exception {
    Run.inShell(
            "umask 0; exec \"$@\"",
            scratch,
            "backup",
            source.option(),
            "--to",
            backup,
            "--archive=0")
        .exits(0);
    try (Stream<Path> files = Files.list(backup)) {
      for (Path file : files.toList()) {
        String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
        assertEquals("------", mode.substring(3), file.toString());
      }
    }
  }

  private Run archive(OneNode cluster) throws IOException {
    return cluster.run("backup", "--to", backup, "--archive=forever").awaitOutput("goes on");
  }

  private Path file(String pattern) throws IOException {
    try (var found = Files.newDirectoryStream(backup, pattern)) {
      return found.iterator().next();
    }
  }
}
