package dev.understudy.workload.history;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.client.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  @Test
  void aMapWithALongKeyIsRead(@TempDir Path folder) throws IOException {
    String key = "k".repeat(60_000);
    String line =
        """
        {"client":0,"id":"a","op":"get","key":"u","args":[],"start_ns":1,"end_ns":2,"outcome":"ok","result":{"%s":1}}
        """;
    Path file = Files.writeString(folder.resolve("history.jsonl"), line.formatted(key));
    List<Request> read = new ArrayList<>();

    HistoryFile.read(file, read::add);

    assertEquals(Outcome.OK, read.get(0).outcome());
    assertEquals(Map.of(key, 1L), read.get(0).result());
  }

  @Test
  void aKeyOfAMapMayHoldHalfASurrogatePair(@TempDir Path folder) throws IOException {
    String line =
        """
        {"client":0,"id":"a","op":"get","key":"u","args":[],"start_ns":1,"end_ns":2,"outcome":"ok","result":{"a\\uD83D":1,"\\\\uD83D":2}}
        """;
    List<Request> read = new ArrayList<>();

    HistoryFile.read(Files.writeString(folder.resolve("history.jsonl"), line), read::add);

    assertEquals(Map.of("a\ud83d", 1L, "\\uD83D", 2L), read.get(0).result());
  }
}
