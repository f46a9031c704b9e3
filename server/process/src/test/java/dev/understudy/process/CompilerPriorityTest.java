package dev.understudy.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompilerPriorityTest {
  private static final String COMPILER = "C2 CompilerThre";

  static final class Idler {
    private Idler() {}

    public static void main(String[] args) throws IOException {
      System.out.println();
      System.exit(System.in.read());
    }
  }

  @Test
  void onlyTheOptimizingCompilerGivesWay() throws Exception {
    Process idler =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:CICompilerCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                Idler.class.getName())
            .start();
    try {
      assertEquals('\n', idler.getInputStream().read());
      Path process = Path.of("/proc/" + idler.pid());
      Map<String, String> expected = nicenessByThread(process);
      expected.put(COMPILER, "19");
      assertTrue(CompilerPriority.lower(process, 19));
      assertEquals(expected, nicenessByThread(process));
    } finally {
      idler.destroyForcibly();
    }
  }

  @Test
  void aFailureIsOnlyLogged(@TempDir Path noProcess) throws Exception {
    assertFalse(CompilerPriority.lower(noProcess, 19));
  }

  private static Map<String, String> nicenessByThread(Path process) throws IOException {
    Map<String, String> found = new TreeMap<>();
    try (Stream<Path> threads = Files.list(process.resolve("task"))) {
      for (Path thread : threads.toList()) {
        String stat = Files.readString(thread.resolve("stat"));
        int end = stat.lastIndexOf(')');
        found.put(
            stat.substring(stat.indexOf('(') + 1, end), stat.substring(end).split(" ", -1)[17]);
      }
    }
    return found;
  }
}
