package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.cli.cluster.Linux;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A user's own heap service, from classes that only its class path has. */
@Order(0)
class HeapServiceTest {
  private static final String SOURCE =
      """
      import dev.understudy.api.*;
      import java.util.*;
      interface Purse {
        @Write long deposit(@Key String key, long cents);
        @Read long balance(@Key String key);
      }
      public class Impl implements Purse, HeapState<Map<String, Long>> {
        private Map<String, Long> balances = new HashMap<>();
        public long deposit(String key, long cents) {
          long sum = balances.merge(key, cents - FEE, Long::sum);
          for (List<byte[]> hoard = new ArrayList<>(); cents == 666; ) hoard.add(new byte[50_000]);
          while (cents == 777) {}
          if (cents == 999) System.exit(3);
          if (cents == 888) return new long[1 << 30].length;
          return sum;
        }
        public long balance(String key) { return balances.getOrDefault(key, 0L); }
        public Map<String, Long> save() {
          try {
            Thread.sleep(balances.containsKey("slow") ? 1500 : 0);
          } catch (InterruptedException dropped) {
            throw new Error(dropped);
          }
          return balances;
        }
        public void load(Map<String, Long> state) { balances = state; }
      }
      """;

  @TempDir private Path scratch;

  private Run run(Object... arguments) throws IOException {
    return Run.start(scratch, arguments);
  }

  private Path build(int fee) throws IOException {
    Path classes = Files.createDirectory(scratch.resolve("fee-" + fee));
    Path source = Files.writeString(scratch.resolve("Impl.java"), SOURCE.replace("FEE", "" + fee));
    assertEquals(
        0,
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, "-parameters", "-d", classes.toString(), source.toString()));
    return classes;
  }

  private String start(Path directory, Path classes) throws Exception {
    return run(
            "cluster",
            "up",
            "--dir",
            directory,
            "--managers=1",
            "--partitions=3",
            "--small",
            "--set=call_time=1s",
            "--service=Impl",
            "--classpath",
            classes)
        .exits(0);
  }

  @Test
  void theSaveAfterAWriteDoesNotCountAgainstItsTime() throws Exception {
    Path directory = scratch.resolve("cluster");
    try {
      String address = start(directory, build(0));

      assertEquals("100", run("call", "--cluster", address, "deposit", "slow", 100).exits(0));
    } finally {
      run("cluster", "down", "--dir", directory).exits(0);
    }
  }

  @Test
  void badCallsFailAloneAndAnUpgradeChangesNoBalance() throws Exception {
    Path old = build(0);
    Path directory = scratch.resolve("cluster");
    try {
      String address = start(directory, old);
      assertEquals("100", run("call", "--cluster", address, "deposit", "ann", 100).exits(0));
      run("call", "--cluster", address, "deposit", "ann", 777).refuses(1, "ran for over 1000 ms");
      run("call", "--cluster", address, "deposit", "ann", 666).refuses(1, "it changed nothing");
      run("call", "--cluster", address, "deposit", "ann", 888).refuses(1, "an array of 8192 MiB");
      run("call", "--cluster", address, "deposit", "ann", 999).refuses(1, "System.exit(3)");
      assertEquals("200", run("call", "--cluster", address, "deposit", "ann", 100).exits(0));

      Linux.deleteTree(old);
      run("cluster", "up", "--dir", directory, "--classpath", build(1)).exits(0);
      run("cluster", "restart", "--dir", directory).exits(0);

      assertEquals("299", run("call", "--cluster", address, "deposit", "ann", 100).exits(0));
      try (Stream<Path> files = Files.walk(directory)) {
        for (Path log : files.filter(file -> file.toString().endsWith(".log")).toList()) {
          assertFalse(Files.readString(log).contains("ALARM"), Files.readString(log));
        }
      }
    } finally {
      run("cluster", "down", "--dir", directory).exits(0);
    }
  }

  @Test
  void theEmulatorUpgradesFromOneBuildToAnother() throws Exception {
    Path scenario =
        Files.writeString(
            scratch.resolve("upgrade.toml"),
            "[fleet]\nnodes = 3\n[workload]\nusers = 9\nrate = 50\nduration = \"12s\"\n");

    var report =
        run(
                "sim",
                scenario,
                "--json",
                "--service=Impl",
                "--upgrade-from",
                build(0),
                "--classpath",
                build(1))
            .json();

    assertTrue(report.get("upgraded_writes").asLong() > 0, report.toString());
  }

  private static final String BY_KEY =
      """
      import dev.understudy.api.*;

      interface Purse {
        @Write long deposit(@Key String key, long cents);
        @Read long balance(@Key String key);
      }

      public class Impl implements Purse, KeyState<Long> {
        private long cents;
        public long deposit(String key, long more) { return cents += more - FEE; }
        public long balance(String key) { return cents; }
        public Long save() { return cents; }
        public void load(Long state) { cents = state; }
      }
      """;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupIsRestoredUnderANewVersionAndExportedReadably(boolean byKey) throws Exception {
    String source = byKey ? BY_KEY : SOURCE;
    Path backup = scratch.resolve("backup");
    Path directory = scratch.resolve("first");
    try {
      String address = start(directory, Run.compile(scratch, source.replace("FEE", "0")));
      String id = run("call", "--cluster", address, "--new-id").exits(0);
      run("call", "--cluster", address, "--id", id, "deposit", "ann", 100).exits(0);
      run("backup", "--cluster", address, "--to", backup).exits(0);
      run("cluster", "down", "--dir", directory).exits(0);

      directory = scratch.resolve("second");
      address = start(directory, Run.compile(scratch, source.replace("FEE", "1")));
      run("restore", "--cluster", address, "--from", backup).exits(0);
      assertEquals(
          "100", run("call", "--cluster", address, "--id", id, "deposit", "ann", 100).exits(0));
      assertEquals("109", run("call", "--cluster", address, "deposit", "ann", 10).exits(0));
      assertEquals(
          byKey ? "\"key\":\"ann\",\"state\":109}" : "\"state\":{\"ann\":109}}",
          run("export", "--cluster", address).exits(0).split(",", 2)[1]);
    } finally {
      run("cluster", "down", "--dir", directory).exits(0);
    }
  }
}
