package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.process.support.Hosts;
import dev.understudy.process.support.Waiting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A mistake gets one clear line and exit code 2. */
class MistakesTest {
  @TempDir private Path scratch;
  private final int port = FreePorts.firstOf(4);

  private Run node(int id, int atPort, String option) throws IOException {
    return Run.start(
        scratch,
        "node",
        "--id",
        id,
        "--rack=0",
        "--dir",
        scratch.resolve("data"),
        "--port",
        atPort,
        "--managers=127.0.0.1:" + (port + 3),
        "--store=memory",
        option);
  }

  @Test
  void aTakenPortOrAnOpenAddressLeavesTheDiskUntouched() throws Exception {
    try (ServerSocket taken = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      node(0, taken.getLocalPort(), "--loops=1").refuses(2, "choose another host or port");
    }
    node(0, port, "--bind=0.0.0.0").refuses(2, "--insecure");
    node(0, port, "--set=leese=1s").refuses(2, "lease");
    assertFalse(Files.exists(scratch.resolve("data")));
  }

  @Test
  void aDirectoryServesOneProcessOfOneIdentity() throws Exception {
    try (Run first = node(0, port, "--loops=1")) {
      while (first.process().isAlive() && !Files.exists(scratch.resolve("data/loop-0/lock"))) {
        Waiting.millis(20);
      }
      node(0, port + 1, "--loops=1").refuses(2, "in use by another process");
    }
    node(1, port, "--loops=1").refuses(2, "belongs to \"node:0");
    node(0, port, "--loops=2").refuses(2, "belongs to \"node:0 --loops 1");
  }

  @Test
  void aHostThatOnlyThisMachineCanReachIsRefused() {
    Hosts.requireReachable("localhost", List.of("127.0.0.2"));
    assertThrows(
        IllegalArgumentException.class,
        () -> Hosts.requireReachable("localhost", List.of("0.0.0.0")));
  }

  @Test
  void aRefusalEndsInJsonIfThatIsAskedFor() throws Exception {
    String out = Run.start(scratch, "recover", "--cluster", "127.0.0.1:" + port, "--json").exits(1);
    assertTrue(out.startsWith("{\"ok\":false,\"error\":") && out.contains("no manager"), out);
  }

  @Test
  void soDoesBadUsage() throws Exception {
    for (String words :
        List.of("status --jsno --json", "drain --json", "call --json --new-id append")) {
      String out = Run.start(scratch, (Object[]) words.split(" ", -1)).exits(2);
      assertTrue(out.startsWith("{\"ok\":false,\"error\":"), words + ": " + out);
    }
  }

  @Test
  void aCallsArgumentIsNeverTakenForARequestForHelp() throws Exception {
    for (String text : List.of("-hello there", "-Very good", "-h", "--version")) {
      Run.start(scratch, "call", "--cluster=127.0.0.1:" + port, "append", "ann", text)
          .refuses(2, "call --help");
    }
    assertTrue(Run.start(scratch, "call", "-h").exits(0).contains("METHOD"));
  }

  @Test
  void badUsageIsExplained() throws Exception {
    Run.start(scratch, "stats").refuses(2, "status");
    Run.start(scratch, "cluster", "down", "--dir", scratch).refuses(2, "holds no cluster");
    Run.start(scratch, "status", "--cluster", "nowhere").refuses(2, "HOST:PORT");
    Run.start(
            scratch,
            "cluster",
            "up",
            "--dir",
            scratch,
            "--hosts=localhost;localhost",
            "--index=0",
            "--port",
            port)
        .refuses(2, "with commas between");
    Run.start(scratch, "check", scratch.resolve("absent")).refuses(2, "absent");
  }

  @Test
  void aHistoryWithNoRequestsDoesNotPass() throws Exception {
    Path empty = Files.createFile(scratch.resolve("history.jsonl"));
    Run.start(scratch, "check", empty).refuses(2, "no requests");
  }
}
