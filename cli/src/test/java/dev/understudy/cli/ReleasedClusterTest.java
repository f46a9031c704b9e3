package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.RequestId;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The directories of clusters that earlier releases ran. A manager keeps its address, so the tests
 * need ports 9740 to 9743, 20900 to 20903 and 25100 to 25146.
 */
@Order(0)
class ReleasedClusterTest {
  @TempDir private Path scratch;
  @TempDir private Path directory;

  @AfterEach
  void stop() throws Exception {
    Run.start(scratch, "cluster", "down", "--dir", directory).exits(0);
  }

  /**
   * They ran on RocksDB, with a log of 64 KiB. Each of six users got 300 messages, and then the
   * nodes were killed. In the first, one was stopped before the last ten. The second had two
   * workers.
   */
  @ParameterizedTest
  @ValueSource(strings = {"6bfe78a", "6434e623"})
  void theFirstTwoOpenWhole(String release) throws Exception {
    try (Cluster cluster = open("/left-by-" + release + ".zip")) {
      for (int user = 0; user < 6; user++) {
        assertEquals(300, checkAndAppend(cluster.service(Inbox.class).blocking(), "u" + user));
      }
    }
  }

  /** The README beside them says what each holds. */
  @ParameterizedTest
  @ValueSource(strings = {"disk", "memory", "heap"})
  void oneThatWasKilledUnderLoadKeepsItsWritesAndTheirIds(String name) throws Exception {
    assertKeepsWritesAndIds("/left-by-31de97cf/" + name + ".zip");
  }

  /**
   * Each has four nodes, of which one was written off and came back. After a blackout two started
   * empty, for which the later release needed `recover`. At last all nodes got SIGTERM at once, so
   * they stored handovers.
   */
  @ParameterizedTest
  @ValueSource(strings = {"/left-by-31de97cf/stopped.zip", "/left-by-e2c9c0e7.zip"})
  void soDoesOneThatWasStoppedAfterAnOperatorsRepairs(String archive) throws Exception {
    assertKeepsWritesAndIds(archive);
  }

  private void assertKeepsWritesAndIds(String archive) throws Exception {
    try (Cluster cluster = open(archive)) {
      Remote<Inbox> inbox = cluster.service(Inbox.class);
      List<String> written = Files.readAllLines(directory.resolve("written.properties"));
      assertEquals(4, written.size());
      for (String line : written) {
        String[] words = line.split("[= ]", -1);
        long acknowledged = Long.parseLong(words[1]);
        assertEquals(acknowledged, inbox.blocking(RequestId.parse(words[2])).append(words[0], ""));
        long found = checkAndAppend(inbox.blocking(), words[0]);
        assertTrue(found == acknowledged || found == acknowledged + 1, found + " for " + line);
      }
    }
  }

  /** Returns how many messages the user had. */
  private static long checkAndAppend(Inbox inbox, String user) {
    List<String> bodies = inbox.list(user, 1000).stream().map(Message::body).toList();
    long count = inbox.append(user, "new") - 1;
    assertEquals(
        LongStream.range(0, count).mapToObj(age -> user + " " + (count - age)).toList(), bodies);
    return count;
  }

  private Cluster open(String archive) throws Exception {
    List<Object> up =
        new ArrayList<>(List.of("cluster", "up", "--dir", Zips.unpack(archive, directory)));
    if (Files.exists(directory.resolve("classes"))) {
      up.add("--classpath=" + directory.resolve("classes"));
    }
    return Cluster.connect(Run.start(scratch, up.toArray()).exits(0));
  }
}
