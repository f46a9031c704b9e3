package dev.understudy.process;

import dev.understudy.process.support.Waiting;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM's optimizing compiler give way to the node's own threads, from the first time that a
 * partition here lacks a member. A loss and a return each bring new code into use, and compiling it
 * would take the time in which a backlog is worked off. A process cannot raise a priority again, so
 * a new cluster warms up before that. See journal/compiler-priority.md.
 */
final class CompilerPriority {
  /** A third of another thread's share. With less, a node that returns would stay cold. */
  private static final int STEPS_DOWN = 5;

  private static final String COMPILER = "C2 Compiler";

  /** Where the niceness is in a thread's `stat`, counted from the field after its name. */
  private static final int NICENESS_FIELD = 16;

  private static final CountDownLatch DUE = new CountDownLatch(1);

  private CompilerPriority() {}

  /** Comes at the start, since later there may be no thread to be had. */
  static void lowerWhenDue() {
    var unused =
        Waiting.inBackground(
            "compiler-priority",
            () -> {
              DUE.await();
              return lower(Path.of("/proc/self"));
            });
  }

  static void onMemberMissing() {
    DUE.countDown();
  }

  /** Returns whether it has worked. */
  static boolean lower(Path process) throws InterruptedException {
    try (Stream<Path> threads = Files.list(process.resolve("task"))) {
      for (Path thread : threads.filter(CompilerPriority::isCompiler).toList()) {
        renice(thread, nicenessOf(thread) + STEPS_DOWN);
      }
      return true;
    } catch (IOException failure) {
      LoggerFactory.getLogger("compiler").info("keeps its priority: {}", failure.getMessage());
      return false;
    }
  }

  static int nicenessOf(Path thread) throws IOException {
    String stat = Files.readString(thread.resolve("stat"));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return Integer.parseInt(fields[NICENESS_FIELD]);
  }

  /** Java 17 has no call for this. */
  private static void renice(Path thread, int niceness) throws IOException, InterruptedException {
    List<String> command =
        List.of("renice", Integer.toString(niceness), "-p", thread.getFileName().toString());
    ProcessBuilder renice = new ProcessBuilder(command).redirectErrorStream(true);
    if (renice.redirectOutput(Redirect.DISCARD).start().waitFor() != 0) {
      throw new IOException(String.join(" ", command) + " has failed");
    }
  }

  private static boolean isCompiler(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith(COMPILER);
    } catch (IOException ended) {
      return false;
    }
  }
}
