package dev.understudy.cli;

import dev.understudy.cli.cluster.ClusterFile;
import dev.understudy.process.support.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The priority of real nodes' optimizing compilers, through a loss and a return. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CompilerGivesWayTest {
  private static final int LOWEST = 19;

  @TempDir private Path scratch;

  @AfterEach
  void stop() throws Exception {
    cluster("down");
  }

  @Test
  void onASurvivorAndOnTheNodeThatReturns() throws Exception {
    cluster("up --managers=1 --partitions=3 --store=memory");

    ProcessHandle.of(pidOfNode(0)).orElseThrow().destroyForcibly();
    awaitALowerCompiler(pidOfNode(1));

    cluster("up");
    awaitALowerCompiler(pidOfNode(0));
  }

  private void cluster(String words) throws Exception {
    String line = "cluster " + words + " --dir=" + scratch.resolve("cluster");
    Run.start(scratch, (Object[]) line.split(" ", -1)).exits(0);
  }

  private long pidOfNode(int node) throws IOException {
    return ClusterFile.read(scratch.resolve("cluster")).processes().get(1 + node).pid();
  }

  private static void awaitALowerCompiler(long pid) throws IOException {
    Path process = Path.of("/proc/" + pid);
    Path compiler;
    try (Stream<Path> threads = Files.list(process.resolve("task"))) {
      compiler = threads.filter(CompilerGivesWayTest::isCompiler).findAny().orElseThrow();
    }
    while (nicenessOf(compiler) != Math.min(LOWEST, nicenessOf(process) + 5)) {
      Waiting.millis(50);
    }
  }

  private static boolean isCompiler(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("C2 ");
    } catch (IOException ended) {
      return false;
    }
  }

  private static int nicenessOf(Path task) throws IOException {
    String stat = Files.readString(task.resolve("stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
  }
}
