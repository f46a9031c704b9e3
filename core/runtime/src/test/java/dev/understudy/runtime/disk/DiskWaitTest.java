package dev.understudy.runtime.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskWaitTest {
  @TempDir private Path scratch;

  /** The kernel's own text, as it would be for a thread in that state. */
  private Path status(String state, int sleeps) throws IOException {
    String own = Files.readString(Path.of("/proc/thread-self/status"));
    assertTrue(own.contains("State:\tR"), own);
    return Files.writeString(
        scratch.resolve("status"),
        own.replace("State:\tR", "State:\t" + state)
            .replaceAll(
                "\nvoluntary_ctxt_switches:\t[0-9]+", "\nvoluntary_ctxt_switches:\t" + sleeps));
  }

  @Test
  void onlyOneAndTheSameUninterruptibleWaitCounts() throws IOException {
    DiskWait wait = new DiskWait(status("D", 7));
    assertEquals(0, wait.nanos(100));
    assertEquals(50, wait.nanos(150));
    status("D", 8);
    assertEquals(0, wait.nanos(200));
    status("S", 8);
    assertEquals(0, wait.nanos(250));
    assertEquals(0, wait.nanos(300));
  }
}
