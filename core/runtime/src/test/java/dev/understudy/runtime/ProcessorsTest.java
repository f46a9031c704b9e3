package dev.understudy.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.env.Stopwatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessorsTest {
  @TempDir private Path proc;

  @Test
  void busyNeighboursDoNotCount() throws IOException {
    Files.writeString(proc.resolve("stat"), "cpu  100 0 0 0 0 0 0 0");

    assertEquals(0.25, busyShare(0.25));
  }

  @Test
  void workOfALowPriorityDoesNotCount() throws IOException {
    Files.writeString(proc.resolve("stat"), "cpu  25 75 0 0 0 0 0 0");

    assertEquals(0.25, busyShare(1));
  }

  @Test
  void theHostMayBeHidden() {
    assertEquals(0.5, busyShare(0.5));
  }

  private double busyShare(double ofContainer) {
    return new Processors(new Stopwatch(), proc.resolve("stat"), () -> ofContainer).busyShare();
  }
}
