package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two backups by each release that made any. Three users got "saved", and one "once" under a known
 * id, before both. They got "archived" and "late" while the second archived the log.
 */
@Order(0)
class ReleasedBackupTest {
  private static final Map<String, String> IDS =
      Map.of(
          "6434e623",
          "81043cb13b67940a-1-1799314850815",
          "31de97cf",
          "81043cb13b67940a-1-1799395713293");

  @TempDir private Path scratch;
  private OneNode cluster;

  @BeforeEach
  void start() throws Exception {
    cluster = new OneNode(scratch, "cluster");
    cluster.up();
  }

  @AfterEach
  void stop() throws Exception {
    cluster.down();
  }

  @ParameterizedTest
  @CsvSource({
    "6434e623, plain, --json, saved",
    "6434e623, archived, --json, late archived saved",
    "6434e623, archived, --at=2027-01-07T09:41:01.269Z, archived saved",
    "31de97cf, plain, --json, saved",
    "31de97cf, archived, --json, late archived saved",
    "31de97cf, archived, --at=2027-01-08T08:08:41.656Z, archived saved"
  })
  void itIsRestoredWhole(String release, String name, String option, String bodies)
      throws Exception {
    Path backups = Zips.unpack("/backups-by-" + release + ".zip", scratch.resolve("backups"));

    cluster.run("restore", "--from", backups.resolve(name), option).exits(0);

    assertEquals(
        "2", cluster.run("call", "--id", IDS.get(release), "append", "ann", "once").exits(0));
    List<String> expected = new ArrayList<>(List.of(bodies.split(" ", -1)));
    assertEquals(expected, cluster.inbox("bob"));
    assertEquals(expected, cluster.inbox("cy"));
    expected.add(expected.size() - 1, "once");
    assertEquals(expected, cluster.inbox("ann"));
  }
}
