package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.cli.backup.BackupWriter;
import dev.understudy.cli.backup.Partitions;
import dev.understudy.cli.backup.RestoredText;
import dev.understudy.cli.backup.SavedBackup;
import dev.understudy.cli.backup.storage.Storage;
import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.inbox.Inbox;
import dev.understudy.remote.Cluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import picocli.CommandLine;

/** A real cluster that is saved from within the test's process, which is quick enough to repeat. */
final class SavedInboxes {
  final OneNode node;
  private final Cluster client;
  private final ClusterOptions options;
  private final AtomicInteger messages = new AtomicInteger();

  SavedInboxes(Path scratch, int partitions) throws Exception {
    node = new OneNode(scratch, "of-" + partitions).withPartitions(partitions).up();
    client = node.connect();
    options = CommandLine.populateCommand(new ClusterOptions(), node.option());
  }

  /** Gives each of so many users a message that no other has, and returns those. */
  List<String> write(int users) {
    Inbox inbox = client.service(Inbox.class).blocking();
    List<String> bodies =
        IntStream.range(0, users).mapToObj(user -> "<" + messages.incrementAndGet() + ">").toList();
    IntStream.range(0, users).forEach(user -> inbox.append("u" + user, bodies.get(user)));
    return bodies;
  }

  /** It returns where the command would exit with 0. An archive is resumed if there is one. */
  void save(Storage into, boolean archives) throws IOException {
    try (into;
        Partitions partitions = new Partitions(options, Partitions.USUAL_PATIENCE)) {
      new BackupWriter(partitions, into, 1, 1).save(archives, archives ? Duration.ZERO : null);
    }
  }

  static void assertRestores(List<String> bodies, Storage from, String story) throws IOException {
    try (from;
        SavedBackup backup = new SavedBackup(from)) {
      assertRestores(bodies, backup, story);
    }
  }

  static void assertRestores(List<String> bodies, SavedBackup backup, String story)
      throws IOException {
    String text = RestoredText.of(backup);
    assertEquals(List.of(), bodies.stream().filter(each -> !text.contains(each)).toList(), story);
  }

  void down() throws Exception {
    client.close();
    node.down();
  }
}
