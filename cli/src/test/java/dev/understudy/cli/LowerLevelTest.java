package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.understudy.cli.backup.Partitions;
import dev.understudy.cli.backup.Restorer;
import dev.understudy.cli.backup.SavedBackup;
import dev.understudy.cli.backup.StandbyOperations;
import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.protocol.wire.Levels;
import java.lang.reflect.Field;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A cluster below the feature level of another's rows refuses them before anything is changed. */
@Timeout(300)
class LowerLevelTest {
  @TempDir private Path scratch;

  private static Partitions reach(OneNode cluster) {
    return new Partitions(
        CommandLine.populateCommand(new ClusterOptions(), cluster.option()),
        Partitions.USUAL_PATIENCE);
  }

  /** Only a process of an earlier release could really hold the level back. */
  private static Partitions reachAtSecondLevel(OneNode cluster) throws Exception {
    Partitions partitions = reach(cluster);
    Field level = Partitions.class.getField("featureLevel");
    level.setAccessible(true);
    level.setInt(partitions, Levels.SECOND);
    return partitions;
  }

  private static void assertRefused(Executable command) {
    String reason = String.valueOf(assertThrows(RuntimeException.class, command).getMessage());
    assertTrue(reason.contains("only level 2"), reason);
  }

  @Test
  void aRestoreAStandbyAndAPlannedSwitchAreRefused() throws Exception {
    OneNode source = new OneNode(scratch, "source");
    OneNode target = new OneNode(scratch, "target");
    try {
      source.up();
      source.run("call", "append", "ann", "hi").exits(0);
      source.run("erase", "ann", "--yes").exits(0);
      source.run("backup", "--to", scratch.resolve("backup")).exits(0);
      JsonNode manifest =
          new ObjectMapper().readTree(scratch.resolve("backup/backup.json").toFile());
      assertTrue(manifest.get("format").asInt() > 5, "release 0.7 would restore it unchecked");
      try (Partitions lower = reachAtSecondLevel(target.up());
          Partitions higher = reach(source);
          SavedBackup backup = new SavedBackup(scratch.resolve("backup"))) {
        assertRefused(() -> new Restorer(lower, backup, null, false, 1).restore());
        StandbyOperations standby = new StandbyOperations(lower);
        assertRefused(() -> standby.follow(higher, false, scratch, 1));
        target.run("standby", "--of", source.address()).exits(0);
        assertRefused(() -> standby.switchOver(standby.stakes(), scratch));
      }
      source.run("call", "append", "bob", "hi").exits(0);
      assertEquals(1, source.inbox("bob").size());
    } finally {
      source.down();
      target.down();
    }
  }
}
