package dev.understudy.cli.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartFileTest {
  @Test
  void itAsksForTheScenarioARoundOrTheEnd(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("start");
    long soon = Instant.now().getEpochSecond() + 3600;
    assertEquals(new StartFile.Whole(soon), StartFile.await(Files.writeString(file, soon + "\n")));
    assertEquals(
        new StartFile.Round(soon, 500_000, 60),
        StartFile.await(Files.writeString(file, soon + " 500000 60\n")));
    assertEquals(new StartFile.End(), StartFile.await(Files.writeString(file, "end\n")));
  }
}
