package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.env.Address;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.routes.RouteMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the machine around a process may do to it. */
@Timeout(180)
class HostTroubleTest {
  @TempDir private Path scratch;
  private final int port = FreePorts.firstOf(3);

  private Run manager(String script) throws IOException {
    return Run.inShell(
        script,
        scratch,
        "manager",
        "--id=0",
        "--dir",
        scratch.resolve("data"),
        "--port",
        port,
        "--managers=127.0.0.1:" + port,
        "--init",
        "--nodes=1",
        "--replicas=1",
        "--partitions=1");
  }

  @Test
  void aCrowdOfConnectionsLeavesDescriptorsForFiles() throws Exception {
    List<Socket> crowd = new ArrayList<>();
    try (Run manager = manager("ulimit -n 400; exec \"$@\"").awaitOutput("is ready")) {
      while (crowd.size() < 500) {
        crowd.add(new Socket(InetAddress.getLoopbackAddress(), port));
      }
      manager.awaitOutput("closed the connection");
      assertTrue(new File("/proc/" + manager.process().pid() + "/fd").list().length < 350);
    } finally {
      for (Socket socket : crowd) {
        socket.close();
      }
    }
  }

  @Test
  void aFullLogPipeHoldsUpNeitherAManagerNorItsStop() throws Exception {
    String pipe = "'" + scratch.resolve("pipe") + "'";
    String fill = "mkfifo " + pipe + "; exec 2<>" + pipe + "; head -c 65536 /dev/zero >&2";
    try (Run manager = manager(fill + "; exec \"$@\"").awaitOutput("is ready")) {
      manager.process().destroy();
      manager.exits(0);
    }
  }

  @Test
  void aCrowdOfClientsLeavesDescriptorsForOperators() throws Exception {
    RuntimeOptions options =
        RuntimeOptions.client("crowd", Security.LOOPBACK, Throwable::printStackTrace);
    try (Run manager = manager("ulimit -n 400; exec \"$@\"").awaitOutput("is ready");
        RealEnvironment env = RealEnvironment.start(options)) {
      while (isGreeted(env, Hello.Purpose.ROUTES)) {
        assertTrue(manager.process().isAlive());
      }
      for (int i = 0; i < 10; i++) {
        assertTrue(isGreeted(env, Hello.Purpose.OPERATIONS));
      }
    }
  }

  @Test
  void aCrowdAtTheMetricsPortLeavesDescriptorsForFiles() throws Exception {
    String script = "ulimit -n 280; exec \"$@\" --http-port=" + (port + 1);
    List<Socket> crowd = new ArrayList<>();
    try (Run manager = manager(script).awaitOutput("is ready")) {
      while (crowd.size() < 250) {
        crowd.add(new Socket(InetAddress.getLoopbackAddress(), port + 1));
      }
      assertEquals(-1, crowd.get(249).getInputStream().read());
      int open = new File("/proc/" + manager.process().pid() + "/fd").list().length;
      assertTrue(open > 150 && open < 260, open + " descriptors");
    } finally {
      for (Socket socket : crowd) {
        socket.close();
      }
    }
  }

  @Test
  void aCrowdAtTheGatewayLeavesDescriptorsForDialling() throws Exception {
    List<Socket> crowd = new ArrayList<>();
    try (Run manager = manager("exec \"$@\"").awaitOutput("is ready");
        Run node =
            Run.start(
                scratch,
                "node",
                "--id=0",
                "--rack=0",
                "--store=memory",
                "--dir=" + scratch.resolve("node"),
                "--port=" + (port + 1),
                "--managers=127.0.0.1:" + port)) {
      manager.awaitOutput("laid out");
      try (Run gateway =
          Run.inShell(
                  "ulimit -n 400; exec \"$@\"",
                  scratch,
                  "gateway",
                  "--loops=1",
                  "--cluster=127.0.0.1:" + port,
                  "--port=" + (port + 2))
              .awaitOutput("Serving")) {
        for (int reply = '+'; reply == '+'; ) {
          assertTrue(new File("/proc/" + gateway.process().pid() + "/fd").list().length < 350);
          Socket client = new Socket(InetAddress.getLoopbackAddress(), port + 2);
          crowd.add(client);
          client.getOutputStream().write("PING\r\n".getBytes(StandardCharsets.UTF_8));
          reply = client.getInputStream().read();
        }
        assertTrue(crowd.size() > 50 && node.process().isAlive());
      }
    } finally {
      for (Socket socket : crowd) {
        socket.close();
      }
    }
  }

  /** Leaves the connection open. */
  private boolean isGreeted(RealEnvironment env, Hello.Purpose purpose) {
    CompletableFuture<Boolean> greeted = new CompletableFuture<>();
    Channel.Handler<RouteMessage> handler =
        new Channel.Handler<>() {
          @Override
          public void onOpen(Channel<RouteMessage> channel, Hello hello) {
            greeted.complete(true);
          }

          @Override
          public void onMessage(Channel<RouteMessage> channel, RouteMessage message) {}

          @Override
          public void onClosed(Channel<RouteMessage> channel, Channel.Ending ending, String why) {
            greeted.complete(false);
          }
        };
    env.execute(
        () ->
            new Switchboard(env, 0, Member.NOBODY)
                .connect(new Address("127.0.0.1", port), purpose, RouteMessage.CODEC, handler));
    return greeted.join();
  }

  @Test
  void filesThatTakeMostDescriptorsLeaveRoomForClients() throws Exception {
    String files = "ulimit -n 2000; for i in {1..1550}; do exec {fd}</dev/null; done";
    try (Run manager = manager(files + "; exec \"$@\"").awaitOutput("is ready")) {
      String status = Run.start(scratch, "status", "--cluster=127.0.0.1:" + port).ends();
      assertTrue(status.contains("led by manager:0"), status);
      assertTrue(new File("/proc/" + manager.process().pid() + "/fd").list().length > 1500);
    }
  }

  @Test
  void aFullStandardOutputHoldsUpNoCall() throws Exception {
    String source =
        """
        import dev.understudy.api.*;
        public class Impl implements Loud {
          public Impl(Store store) {}
          public int say(String key) { System.out.println(key); return 7; }
        }
        interface Loud { @Write int say(@Key String key); }
        """;
    String pipe = "'" + scratch.resolve("pipe") + "'";
    String fill = "mkfifo " + pipe + "; exec 1<>" + pipe + "; head -c 65536 /dev/zero";
    try (Run manager = manager("exec \"$@\"").awaitOutput("is ready");
        Run node =
            Run.inShell(
                fill + "; exec \"$@\"",
                scratch,
                "node",
                "--id=0",
                "--rack=0",
                "--store=memory",
                "--service=Impl",
                "--classpath=" + Run.compile(scratch, source),
                "--dir=" + scratch.resolve("node"),
                "--port=" + (port + 1),
                "--managers=127.0.0.1:" + port)) {
      manager.awaitOutput("laid out");
      assertEquals(
          "7", Run.start(scratch, "call", "--cluster=127.0.0.1:" + port, "say", "k").exits(0));
      assertTrue(node.process().isAlive());
    }
  }

  @Test
  void anArgumentThatCannotBeDecodedIsRefused() throws Exception {
    Run.inShell(
            "LC_ALL=C.UTF-8 exec \"$@\" $'caf\\xe9'",
            scratch,
            "call",
            "--cluster=127.0.0.1:" + port,
            "unread")
        .refuses(2, "argument 4 is not valid UTF-8");
  }

  @Test
  void theLauncherDecodesArgumentsThoughTheLocaleIsNotInstalled() throws Exception {
    Path home = Files.createDirectories(scratch.resolve("home/bin")).getParent();
    for (String file : List.of("understudy", "common.options")) {
      Files.copy(
          Path.of("../bin", file), home.resolve("bin/" + file), StandardCopyOption.COPY_ATTRIBUTES);
    }
    Files.createDirectories(home.resolve("lib"));
    try (var jar =
        new JarOutputStream(Files.newOutputStream(home.resolve("lib/all.jar")), thisClassPath())) {
      jar.flush();
    }
    for (String variable : List.of("LANG", "LC_TIME")) {
      String script =
          "unset LC_ALL LC_CTYPE; LANG=C.UTF-8; export LANG %s=xx_XX.UTF-8; exec \"$0\" keys x $'--\\xd0\\x98'"
              .formatted(variable);
      Process launcher =
          new ProcessBuilder("bash", "-c", script, home.resolve("bin/understudy").toString())
              .redirectErrorStream(true)
              .start();
      String said = new String(launcher.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertEquals(2, launcher.waitFor());
      assertTrue(said.contains("--И"), said);
    }
  }

  private static Manifest thisClassPath() {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    return manifest;
  }

  @Test
  void aDirectoryThatWasNamedInOtherDigitsStillOpens() throws Exception {
    Path data = Files.createDirectories(scratch.resolve("data"));
    Files.writeString(data.resolve("process.txt"), "node:0 --loops ١ --store memory\n");
    try (Run node =
        Run.start(
            scratch,
            "node",
            "--id=0",
            "--rack=0",
            "--dir",
            data,
            "--port",
            port,
            "--loops=1",
            "--managers=127.0.0.1:" + FreePorts.firstOf(1),
            "--store=memory")) {
      while (node.process().isAlive() && !Files.exists(data.resolve("loop-0/lock"))) {
        Waiting.millis(20);
      }
      assertTrue(node.process().isAlive());
    }
  }
}
