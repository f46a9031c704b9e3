package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.understudy.cli.cluster.ClusterFile;
import dev.understudy.cli.cluster.Linux;
import dev.understudy.process.support.Waiting;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster up} does what it is told, or says that it has not. */
@Timeout(300)
class ClusterOptionsTest {
  @TempDir private Path scratch;
  private OneNode cluster;

  @BeforeEach
  void name() {
    cluster = new OneNode(scratch, "cluster");
  }

  @AfterEach
  void stop() throws Exception {
    cluster.down();
  }

  @Test
  void aSettingThatCannotChangeIsRefusedAndTheClusterStillStarts() throws Exception {
    cluster.up();
    cluster.starting("--set=min_copies=2").refuses(2, "was created with min_copies=1");
    assertEquals(List.of(), ClusterFile.read(cluster.directory).launch().tuning());

    cluster.down();
    Path config = Files.writeString(scratch.resolve("a.toml"), "[settings]\ncopysets = 3\n");
    cluster.starting("--config", config).refuses(2, "was created with copysets=8");
    while (!Files.readString(cluster.directory.resolve("logs/manager-0.log"))
        .contains("NOT in force")) {
      Waiting.millis(50);
    }

    cluster.down();
    cluster.up();
    Files.delete(config);
    cluster.up("--set=min_copies=1");
  }

  @Test
  void optionsThatAreDroppedAreNamed() throws Exception {
    cluster.up("--set=lease=400ms", "--set=copy_delay=2m", "--jvm=-Da=b");

    cluster
        .starting("--set=copy_delay=2m", "--jvm=-Dc=d")
        .refuses(0, "should stay: --jvm=-Da=b --set=lease=400ms\n");
  }

  @Test
  void anEmptyJvmOptionIsNoArgumentOfTheProcesses() throws Exception {
    cluster.up("--jvm=");

    assertEquals(List.of(), ClusterFile.read(cluster.directory).launch().jvm());
  }

  @Test
  void optionsAreRememberedAlsoWhenNothingIsStartedOrWaitedFor() throws Exception {
    cluster.up();
    cluster.starting("--set=lease=400ms", "--timeout=0").exits(0);
    assertEquals(
        List.of("--set=lease=400ms"), ClusterFile.read(cluster.directory).launch().tuning());
  }

  @Test
  void noProcessOutlivesACommandThatDidNotRecordIt() throws Exception {
    cluster.up().down();
    Path obstacle = cluster.directory.resolve("cluster.json.new");
    Files.createDirectories(obstacle.resolve("inside"));
    cluster.starting().exits(2);
    Linux.deleteTree(obstacle);

    cluster.down();

    String option = "--dir=" + cluster.directory.toRealPath().resolve("manager-0");
    assertFalse(
        ProcessHandle.allProcesses()
            .anyMatch(process -> Linux.commandOf(process.pid()).contains(option)));
  }
}
