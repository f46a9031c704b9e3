package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two backups that commit 6434e623 made. Three users got "saved", and one "once" under a known id,
 * before both. They got "archived" and "late" while the second archived the log.
 */
class ReleasedBackupTest {
  private static final String ID = "81043cb13b67940a-1-1799314850815";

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
    "plain, --json, saved",
    "archived, --json, late archived saved",
    "archived, --at=2027-01-07T09:41:01.269Z, archived saved"
  })
  void itIsRestoredWhole(String name, String option, String bodies) throws Exception {
    Path backups = Zips.unpack("/backups-by-6434e623.zip", scratch.resolve("backups"));

    cluster.run("restore", "--from", backups.resolve(name), option).exits(0);

    assertEquals("2", cluster.run("call", "--id", ID, "append", "ann", "once").exits(0));
    List<String> expected = new ArrayList<>(List.of(bodies.split(" ", -1)));
    assertEquals(expected, cluster.inbox("bob"));
    assertEquals(expected, cluster.inbox("cy"));
    expected.add(expected.size() - 1, "once");
    assertEquals(expected, cluster.inbox("ann"));
  }
}
