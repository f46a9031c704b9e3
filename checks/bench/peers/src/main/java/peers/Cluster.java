package peers;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A peer's three servers, each a JVM on cores of its own. */
abstract class Cluster {
  private static final String JVM_FLAGS =
      "-XX:-UsePerfData -XX:MetaspaceSize=256m "
          + "-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=-15 "
          + "--add-opens=java.base/java.nio=ALL-UNNAMED --add-opens=java.base/sun.nio.ch=ALL-UNNAMED "
          + "-Dio.netty.tryReflectionSetAccessible=true -Dio.netty.leakDetection.level=disabled";

  final List<ServerProcess> servers = new CopyOnWriteArrayList<>();
  final Flags flags;
  final Path dir;

  Cluster(Flags flags, Path dir) {
    this.flags = flags;
    this.dir = dir;
  }

  /** Returns once every server serves. */
  abstract Client start() throws Exception;

  /** Spreads the work evenly before a measurement. */
  void balance() throws InterruptedException {}

  /** What the servers say of themselves. */
  Map<String, Object> status() throws InterruptedException {
    return Map.of();
  }

  final long startDeadline() {
    return System.nanoTime() + TimeUnit.SECONDS.toNanos(flags.number("start-timeout"));
  }

  final void requireAliveAndBefore(long deadlineNanos) {
    servers.forEach(ServerProcess::requireAlive);
    if (System.nanoTime() > deadlineNanos)
      throw new IllegalStateException("timed out waiting for the servers");
  }

  final Path dirOf(int server) {
    return dir.resolve("s" + server);
  }

  /** Starts the next server. The user's JVM flags come after the peer's, and so override them. */
  final void launch(List<String> peerFlags, List<String> mainAndArguments, Consumer<String> onLine)
      throws IOException {
    int server = servers.size();
    List<String> command =
        new ArrayList<>(
            List.of(
                "taskset",
                "-c",
                System.getProperty("peers.cpus").split("/")[server],
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Duser.home=" + dir,
                "-Djava.io.tmpdir=" + dir));
    command.addAll(peerFlags);
    String shared =
        String.join(" ", JVM_FLAGS, flags.get("memory"), flags.get("gc"), flags.get("jvm"));
    command.addAll(List.of(shared.split(" +")));
    command.addAll(mainAndArguments);
    servers.add(new ServerProcess(command, dir.resolve("s" + server + ".log"), onLine));
  }

  final long cpuMicros() {
    return servers.stream().mapToLong(ServerProcess::cpuMicros).sum();
  }
}
