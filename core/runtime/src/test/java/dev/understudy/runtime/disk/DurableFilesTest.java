package dev.understudy.runtime.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  /** No test can cut this machine's power, but the flight recorder sees every sync. */
  @Test
  void theDraftIsSyncedAndThenTheDirectory(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("cluster.json");
    Path events = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      DurableFiles.replace(file, new byte[] {'1'});
      recording.stop();
      recording.dump(events);
    }
    List<String> synced =
        RecordingFile.readAllEvents(events).stream()
            .sorted(Comparator.comparing(RecordedEvent::getStartTime))
            .map(event -> String.valueOf(event.getString("path")))
            .filter(path -> path.startsWith(directory.toString()))
            .toList();
    assertEquals(List.of(file + ".new", directory.toString()), synced);
    assertEquals("1", Files.readString(file));
  }
}
