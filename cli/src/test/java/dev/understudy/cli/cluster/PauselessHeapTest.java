package dev.understudy.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PauselessHeapTest {
  /** A node takes a heap that is three quarters full for a service that keeps too much. */
  @Test
  void garbageAloneNeverFillsTheHeap() throws Exception {
    assumeTrue(Commands.hasShenandoah());
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(Commands.pauselessOptions(128));
    command.addAll(
        List.of(
            "-Xlog:disable",
            "-cp",
            System.getProperty("java.class.path"),
            Litterer.class.getName()));

    byte[] output = new ProcessBuilder(command).start().getInputStream().readAllBytes();

    double mostShare = Double.parseDouble(new String(output, StandardCharsets.UTF_8));
    assertTrue(mostShare < 0.75, "the share in use reached " + mostShare);
  }

  /** Makes garbage slowly, for more cycles than the collector takes to learn its pace. */
  static final class Litterer {
    static volatile byte[] litter = {};

    private Litterer() {}

    public static void main(String[] arguments) throws InterruptedException {
      Runtime jvm = Runtime.getRuntime();
      long mostBytes = 0;
      for (int i = 0; i < 8000; i++) {
        litter = new byte[60_000];
        mostBytes = Math.max(mostBytes, jvm.totalMemory() - jvm.freeMemory());
        Thread.sleep(1);
      }
      System.out.println((double) mostBytes / jvm.maxMemory());
    }
  }
}
