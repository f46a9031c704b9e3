package dev.understudy.cli.backup;

import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.support.Failure;
import dev.understudy.state.ids.Restoration.Stage;
import dev.understudy.state.machine.RestoreStep;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import picocli.CommandLine;

/** Leaves a cluster as a restore would that was killed at an exact point. */
public final class Interruptions {
  private Interruptions() {}

  /** The time that an archive would reach if its command were killed now. */
  public static Instant reach(Path backup) throws IOException {
    try (SavedBackup open = new SavedBackup(backup)) {
      return open.through();
    }
  }

  private static Partitions connect(String... clusterOptions) {
    ClusterOptions options = CommandLine.populateCommand(new ClusterOptions(), clusterOptions);
    return new Partitions(options, Duration.ofSeconds(60));
  }

  public static boolean isAnyClosed(String... clusterOptions) {
    try (Partitions partitions = connect(clusterOptions)) {
      return IntStream.range(0, partitions.count)
          .anyMatch(partition -> partitions.standing(partition).stage() == Stage.LOADING);
    }
  }

  /** Lets a caller in once a restore has checked all, and returns why the restore then fails. */
  public static String restoreOvertaken(Path from, Callable<?> caller, String... clusterOptions)
      throws Exception {
    try (Partitions partitions = connect(clusterOptions);
        SavedBackup backup = new SavedBackup(from)) {
      Restorer restorer = new Restorer(partitions, backup, null, false, 1);
      List<ArchiveCut> cuts = restorer.check();
      caller.call();
      return assertThrows(Failure.class, () -> restorer.restore(cuts)).getMessage();
    }
  }

  /** Lets a caller in as an export prints its first row, and returns why the export then fails. */
  public static String exportOvertaken(Path scratch, Callable<?> caller, String... clusterOptions) {
    FutureTask<?> once = new FutureTask<>(caller);
    OutputStream out =
        new OutputStream() {
          @Override
          public void write(int unused) {
            once.run();
          }
        };
    try (Partitions partitions = connect(clusterOptions)) {
      Exporter exporter = new Exporter(partitions, out);
      return String.valueOf(
          assertThrows(CompletionException.class, () -> exporter.export(scratch, 1)).getCause());
    }
  }

  /** Each partition has taken all steps but the last. */
  public static void loadWithoutOpening(Path from, String... clusterOptions) throws IOException {
    try (Partitions partitions = connect(clusterOptions);
        SavedBackup backup = new SavedBackup(from)) {
      for (SnapshotFile file : backup.directory.files()) {
        partitions.write(file.partition(), RestoreStep.bare(backup.id(null), 0, false));
        Steps steps =
            new Steps(backup.id(null), (step, bytes) -> partitions.write(file.partition(), step));
        steps.end(file.read(steps).ids());
      }
    }
  }

  /** Each partition has taken its first two steps. */
  public static void restoreHalfway(Path from, String... clusterOptions) throws IOException {
    BackupDirectory directory = new BackupDirectory(from);
    BackupManifest backup = directory.read(directory.finished());
    try (Partitions partitions = connect(clusterOptions)) {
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
