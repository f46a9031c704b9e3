package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.cli.cluster.LocalCluster;
import dev.understudy.cli.cluster.LocalProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Managers of an earlier release give no answer either, and a start converts a node's files. */
class RefusedRestartTest {
  @TempDir private Path scratch;

  @Test
  void aStoppedNodeIsNotStartedBeforeTheManagersHaveAnswered() throws Exception {
    OneNode cluster = new OneNode(scratch, "cluster").up();
    List<LocalProcess> nodes = processes(cluster, LocalProcess::isNode);
    List<LocalProcess> managers = processes(cluster, process -> !process.isNode());
    try {
      LocalProcess.stop("KILL", nodes);
      LocalProcess.signal("STOP", managers);
      String log = Files.readString(nodes.get(0).log());

      Run.start(scratch, "cluster", "restart", "--dir", cluster.directory)
          .refuses(1, "no manager answers");

      assertEquals(log, Files.readString(nodes.get(0).log()));
    } finally {
      LocalProcess.signal("CONT", managers);
      cluster.down();
    }
  }

  private static List<LocalProcess> processes(OneNode cluster, Predicate<LocalProcess> wanted)
      throws Exception {
    try (LocalCluster open = LocalCluster.in(cluster.directory)) {
      return open.processes().stream().filter(wanted).toList();
    }
  }
}
