package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.cli.cluster.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No command ignores an option or an address in silence. */
@Timeout(300)
class IdleOptionsTest {
  @TempDir private Path scratch;
  private Path scenario;
  private final int port = FreePorts.firstOf(1);

  @BeforeEach
  void writeScenario() throws Exception {
    scenario =
        Files.writeString(
            scratch.resolve("small.toml"),
            """
            [fleet]
            nodes = 3
            managers = 1
            partitions = 3
            [workload]
            rate = 200
            warmup = "100ms"
            duration = "300ms"
            [settings]
            cpu_write = "10us"
            """);
  }

  private String traceWith(Object... options) throws Exception {
    Object[] arguments =
        Stream.concat(Stream.of("sim", scenario, "--json"), Stream.of(options)).toArray();
    return Run.start(scratch, arguments).json().get("trace_hash").asText();
  }

  @Test
  void aConfigFileOutranksTheScenarioAndSetOutranksBoth() throws Exception {
    Path prices = Files.writeString(scratch.resolve("p.toml"), "[settings]\ncpu_write = \"1ms\"\n");
    String plain = traceWith();
    String byFile = traceWith("--config", prices);

    assertNotEquals(plain, byFile);
    assertEquals(byFile, traceWith("--set=cpu_write=1ms"));
    assertEquals(plain, traceWith("--config", prices, "--set=cpu_write=10us"));
  }

  @Test
  void aDrillTakesTheSettingsOfItsConfigFile() throws Exception {
    Path config = Files.writeString(scratch.resolve("c.toml"), "[settings]\ngrace = \"1ms\"\n");
    Run.start(scratch, "drill", scenario, "--config", config).refuses(2, "grace");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "sim SCENARIO --config DIR/absent.toml | no such file",
        "drill SCENARIO --config DIR/absent.toml | no such file",
        "load SCENARIO --cluster NOBODY --config DIR/absent.toml | no such file",
        "backup --cluster NOBODY --to gs://chat/backup | is an address",
        "backup --cluster NOBODY --to vault:/backups/chat | is an address",
        "backup --cluster NOBODY --to me@vault:backups/chat | is an address",
        "backup --cluster NOBODY --to s3:chat/backup | is an address",
        "backup --cluster NOBODY --to=~/backup | $HOME",
        "restore --cluster NOBODY --from file:///backup | is an address",
        "cluster up --dir s3://chat/data | is an address",
        "cluster down --dir s3://chat/data | is an address",
        "sim SCENARIO --history s3://chat/history | is an address",
        "keys s3://chat/keys | is an address",
        "cluster up --dir DIR/new --set fleet.nodes=5 | fleet.nodes has no effect",
        "cluster up --dir DIR/new --set cpu_write=1ms | cpu_write has no effect",
        "cluster up --dir DIR/new --classpath DIR | without --service",
        "drill SCENARIO --set fleet.disk_sync=9ms | disk_sync has no effect",
        "load SCENARIO --cluster NOBODY --set lease=1s | lease has no effect",
        "load SCENARIO --cluster NOBODY --set leese=1s | lease",
        "sim SCENARIO --classpath DIR | without --service",
        "sim SCENARIO --shrink 0 | without --explore",
        "sim --explore --key u1 | --key has no effect with --explore",
        "call --cluster NOBODY --setting keep=1 unread a | without --service",
        "restore --cluster NOBODY --give-up --forget-ids | with --give-up",
        "replay --backup DIR --partition 0 --loop 1 | without --dir",
      })
  void itIsRefusedBeforeAnythingIsDone(String command, String advice) throws Exception {
    String[] words =
        command
            .replace("NOBODY", "127.0.0.1:" + port)
            .replace("SCENARIO", scenario.toString())
            .replace("DIR", scratch.toString())
            .split(" ", -1);
    try (Run run = Run.start(scratch, (Object[]) words)) {
      run.refuses(2, advice);
    }
    assertFalse(Files.exists(scratch.resolve("new")));
  }

  @Test
  void aServerNamesThemAndStarts() throws Exception {
    Path config = Files.writeString(scratch.resolve("c.toml"), "[settings]\nrecover = true\n");
    try (Run manager =
        Run.start(
            scratch,
            "manager",
            "--id=0",
            "--dir=" + scratch.resolve("manager"),
            "--port=" + port,
            "--managers=127.0.0.1:" + port,
            "--replicas=2",
            "--config=" + config)) {
      manager.awaitOutput("settings.recover in the --config file has no effect");
      manager.awaitOutput("--replicas has no effect without --init");
      while (!Files.exists(scratch.resolve("manager/raft"))) {
        assertTrue(manager.process().isAlive());
        Thread.sleep(20);
      }
    }
  }
}
