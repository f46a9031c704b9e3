package dev.understudy.process;

import dev.understudy.process.support.Waiting;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM's optimizing compiler give way to the node's own threads from the first failure on.
 * It would take a third of a core for code that is no longer needed by the time it is compiled. A
 * process cannot raise a priority again, so this waits until there is a failure, and until the
 * usual paths have had time to be compiled. See journal/compiler-priority.md.
 */
final class CompilerPriority {
  /** Set by bin/failover.options. With 0 nothing changes. */
  private static final int NICENESS = Integer.getInteger("understudy.compilerNiceness", 0);

  private static final long WARM_NANOS = 15_000_000_000L;

  private static boolean isPending;
  private static long allowedNanos;

  private CompilerPriority() {}

  /** Only for a node with cores of its own. Beside busy processes the compiler would starve. */
  static synchronized void allowLowering() {
    isPending = NICENESS > 0;
    allowedNanos = System.nanoTime();
  }

  /** Returns at once. */
  static synchronized void onFailure() {
    if (isPending && System.nanoTime() - allowedNanos >= WARM_NANOS) {
      isPending = false;
      var unused = Waiting.inBackground("renice", () -> lower(Path.of("/proc/self"), NICENESS));
    }
  }

  /** Java 17 has no call for this. Returns whether it has worked. */
  static boolean lower(Path process, int niceness) throws InterruptedException {
    List<String> command = new ArrayList<>(List.of("renice", Integer.toString(niceness), "-p"));
    try (Stream<Path> threads = Files.list(process.resolve("task"))) {
      for (Path thread : threads.toList()) {
        if (isCompiler(thread)) {
          command.add(thread.getFileName().toString());
        }
      }
      ProcessBuilder renice = new ProcessBuilder(command).redirectErrorStream(true);
      if (renice.redirectOutput(Redirect.DISCARD).start().waitFor() != 0) {
        throw new IOException(String.join(" ", command) + " has failed");
      }
      return true;
    } catch (IOException failure) {
      LoggerFactory.getLogger("compiler").info("keeps its priority: {}", failure.getMessage());
      return false;
    }
  }

  private static boolean isCompiler(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
    } catch (IOException ended) {
      return false;
    }
  }
}
