package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.cli.cluster.FreePorts;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A server that is stopped while it starts exits with 0. */
@SuppressWarnings("try") // A resource that is held open keeps the server waiting.
class EarlySigtermTest {
  @TempDir private Path scratch;
  private final int port = FreePorts.firstOf(2);

  @ParameterizedTest
  @CsvSource({"node, --rack=0", "manager, --replicas=3"})
  void whileItReadsItsSettings(String command, String option) throws Exception {
    Path pipe = scratch.resolve("settings.toml");
    assertEquals(0, new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor());
    try (Run server =
            Run.start(
                scratch,
                command,
                option,
                "--id=0",
                "--dir=" + scratch.resolve("data"),
                "--port=" + port,
                "--managers=127.0.0.1:" + port,
                "--config=" + pipe);
        OutputStream beingRead = Files.newOutputStream(pipe)) {
      server.process().destroy();
      server.exits(0);
    }
  }

  @Test
  void whileAGatewayWaitsForItsCluster() throws Exception {
    try (ServerSocket manager = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        Run gateway =
            Run.start(scratch, "gateway", "--cluster=127.0.0.1:" + port, "--port=" + (port + 1));
        Socket dialled = manager.accept()) {
      gateway.process().destroy();
      gateway.exits(0);
    }
  }
}
