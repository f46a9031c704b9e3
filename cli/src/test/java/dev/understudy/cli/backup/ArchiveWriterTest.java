package dev.understudy.cli.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.state.archive.PollTime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveWriterTest {
  @Test
  void theEndGoesBackWithTheClocks(@TempDir Path scratch) throws IOException {
    Archive.End began = new Archive.End(0, 3_600_000);
    BackupManifest plan =
        new BackupManifest(
            "",
            Instant.ofEpochMilli(began.throughMillis()).toString(),
            new byte[0],
            List.of(),
            List.of());
    try (ArchiveFile file = new ArchiveFile(new BackupDirectory(scratch), plan, began)) {
      ArchiveWriter writer =
          new ArchiveWriter(file, 1, new GapTimes(null), () -> 1000, () -> began);
      writer.onCaughtUp(0, new PollTime(900, 950));

      assertEquals(900, writer.end().throughMillis());
    }
  }
}
