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
      Map<String, Integer> expected = nicenessByThread(process);
      expected.put(COMPILER, Math.min(19, expected.getOrDefault(COMPILER, 99) + 5));
      assertTrue(CompilerPriority.lower(process));
      assertEquals(expected, nicenessByThread(process));
    } finally {
      idler.destroyForcibly();
    }
  }

  @Test
  void aFailureIsOnlyLogged(@TempDir Path noProcess) throws Exception {
    assertFalse(CompilerPriority.lower(noProcess));
  }

  private static Map<String, Integer> nicenessByThread(Path process) throws IOException {
    Map<String, Integer> found = new TreeMap<>();
    try (Stream<Path> threads = Files.list(process.resolve("task"))) {
      for (Path thread : threads.toList()) {
        found.put(
            Files.readString(thread.resolve("comm")).strip(), CompilerPriority.nicenessOf(thread));
      }
    }
    return found;
  }
}
