package dev.understudy.cli.backup;

import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.state.machine.RestoreStep;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine;

/** Leaves a cluster as a restore would that was killed at an exact point. */
public final class Interruptions {
  private Interruptions() {}

  /** The time that an archive would reach if its command were killed now. */
  public static Instant reach(Path backup) throws IOException {
    return new Backup(backup).through();
  }

  /** Each partition has taken its first two steps. */
  public static void restoreHalfway(Path from, String... clusterOptions) throws IOException {
    BackupDirectory directory = new BackupDirectory(from);
    Manifest backup = Manifest.read(directory.finished());
    ClusterOptions options = CommandLine.populateCommand(new ClusterOptions(), clusterOptions);
    try (Partitions partitions = new Partitions(options, Duration.ofSeconds(60))) {
      for (SnapshotFile file : directory.files()) {
        partitions.write(file.partition(), RestoreStep.bare(backup.id(), 0, false));
        file.read(
            new Steps(
                backup.id(),
                (step, bytes) -> {
                  if (step.number() == 1) {
                    partitions.write(file.partition(), step);
                  }
                }));
      }
    }
  }
}
