package dev.understudy.process;

import dev.understudy.process.support.Waiting;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Has the optimizing compiler give way to the node's own threads, once it has compiled the usual
 * work. A peer's failure, stop or return has it compile the path of every write anew, and for
 * seconds it would take the processor time that the node needs most just then.
 *
 * <p>A process cannot raise a priority again, so this waits until the first compiling is over.
 */
final class CompilerPriority {
  /** About twice what a start takes, so the node has seen load. */
  private static final long WARM_NANOS = 3_000_000_000L;

  private static final int PERIOD_MILLIS = 2_000;
  private static final long CALM_NANOS_PER_PERIOD = 300_000_000L;

  /** It then gets a tenth of a busy thread's share, and all the time that is idle. */
  private static final String NICENESS = "10";

  private CompilerPriority() {}

  /** Blocks until then. Returns false if the JVM has no such compiler. */
  static boolean lowerOnceWarm() throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (Files.readString(thread.resolve("comm")).startsWith("C2 Compiler")) {
          awaitCalm(thread);
          // Java sets no priority on Linux, and has no handle on the JVM's own threads.
          new ProcessBuilder("renice", "-n", NICENESS, "-p", thread.getFileName().toString())
              .redirectOutput(Redirect.DISCARD)
              .redirectErrorStream(true)
              .start();
          return true;
        }
      }
    }
    return false;
  }

  private static void awaitCalm(Path thread) throws IOException {
    long before;
    long ranNanos = 0;
    do {
      Waiting.millis(PERIOD_MILLIS);
      before = ranNanos;
      String times = Files.readString(thread.resolve("schedstat"));
      ranNanos = Long.parseLong(times.substring(0, times.indexOf(' ')));
    } while (ranNanos < WARM_NANOS || ranNanos - before > CALM_NANOS_PER_PERIOD);
  }
}
