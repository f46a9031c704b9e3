package dev.understudy.cli.backup;

import dev.understudy.runtime.DurableFiles;
import dev.understudy.state.machine.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Makes a backup. The one before it in the directory stays whole until this one is. */
public final class Saver {
  private final Partitions partitions;
  private final BackupDirectory directory;
  private final int atOnce;
  private final Sweep sweep;
  private final AtomicInteger kept = new AtomicInteger();

  /**
   * What was saved.
   *
   * @param through every write that was acknowledged before this time is saved
   * @param kept how many partitions were in the directory already
   */
  public record Report(
      String cluster, String began, String through, int partitions, int kept, long bytes) {}

  public Saver(Partitions partitions, Path directory, int atOnce) {
    this.partitions = partitions;
    this.directory = new BackupDirectory(directory);
    this.atOnce = atOnce;
    sweep = new Sweep(partitions.count);
  }

  /**
   * Saves every partition.
   *
   * @param resume whether to finish an interrupted backup as of its own beginning, if there is one
   * @param archiving for how long to go on archiving the log afterwards, if at all
   */
  public Report save(boolean resume, @Nullable Duration archiving) throws IOException {
    try (Fetcher fetcher = new Fetcher(partitions, directory.incoming(), atOnce, sweep)) {
      List<SnapshotFile> earlier = directory.files();
      requireSameCluster(earlier);
      boolean resumed = resume && Files.exists(directory.unfinished());
      Manifest plan = resumed ? Manifest.read(directory.unfinished()) : plan(archiving != null);
      plan.write(directory.unfinished());
      Map<Integer, List<SnapshotFile>> candidates =
          earlier.stream()
              .filter(file -> fits(file, plan, resumed))
              .collect(Collectors.groupingBy(SnapshotFile::partition));
      try (Archiver archiver =
          archiving == null ? null : new Archiver(partitions, directory, plan)) {
        List<Manifest.Part> parts =
            sweep.run(
                "saving",
                atOnce,
                at -> save(fetcher, at, plan, candidates.getOrDefault(at, List.of())));
        Manifest backup =
            new Manifest(
                plan.cluster(),
                plan.began(),
                plan.schema(),
                parts,
                archiver == null ? List.of() : plan.starts());
        DurableFiles.sync(directory.path());
        backup.write(directory.finished());
        deleteAllBut(backup);
        String through = backup.began();
        if (archiver != null && archiving != null) {
          System.err.println(
              "The partitions were saved by "
                  + Instant.now().truncatedTo(ChronoUnit.MILLIS)
                  + ". The archive goes on.");
          through = archiver.follow(archiving).toString();
        }
        return new Report(
            backup.cluster(), backup.began(), through, parts.size(), kept.get(), backup.bytes());
      }
    }
  }

  /**
   * A position names a state only within its cluster, and a new cluster must not replace a backup.
   */
  private void requireSameCluster(List<SnapshotFile> earlier) throws IOException {
    List<Path> manifests =
        List.of(directory.finished(), directory.unfinished()).stream()
            .filter(Files::exists)
            .toList();
    if (manifests.isEmpty() && !earlier.isEmpty()) {
      throw new IllegalArgumentException(
          directory.path() + " holds parts of an unknown backup: choose another directory");
    }
    for (Path manifest : manifests) {
      String cluster = Manifest.read(manifest).cluster();
      if (!cluster.equals(partitions.clusterId())) {
        throw new IllegalArgumentException(
            "%s holds a backup of cluster %s, and this is cluster %s: choose another directory"
                .formatted(directory.path(), cluster, partitions.clusterId()));
      }
    }
  }

  private Manifest plan(boolean archived) {
    String began = Instant.now().truncatedTo(ChronoUnit.MILLIS).toString();
    List<Manifest.Part> ends =
        sweep.run(
            "asking the primaries",
            Sweep.QUESTIONS_AT_ONCE,
            partition -> new Manifest.Part(partitions.end(partition), 0, ""));
    return new Manifest(
        partitions.clusterId(),
        began,
        partitions.schema.encode(),
        ends,
        archived ? ends.stream().map(Manifest.Part::position).toList() : List.of());
  }

  /** After a forced recovery, a file with a higher index and a lower term lacks newer writes. */
  private static boolean fits(SnapshotFile file, Manifest plan, boolean resumed) {
    if (file.partition() >= plan.parts().size()) {
      return false;
    }
    Position end = plan.parts().get(file.partition()).position();
    Position has = file.position();
    return resumed ? has.term() >= end.term() && has.index() >= end.index() : has.equals(end);
  }

  private Manifest.Part save(
      Fetcher fetcher, int partition, Manifest plan, List<SnapshotFile> candidates)
      throws IOException {
    for (SnapshotFile candidate : candidates) {
      try {
        Manifest.Part part = candidate.check();
        kept.incrementAndGet();
        sweep.moved(part.bytes());
        return part;
      } catch (SnapshotFile.Damaged damaged) {
        System.err.println(damaged.getMessage() + ". The partition is fetched again.");
      }
    }
    SnapshotFile draft = fetcher.fetch(partition, plan.parts().get(partition).position().index());
    Manifest.Part part = draft.check();
    DurableFiles.sync(draft.path());
    Path target = directory.file(partition, draft.position()).path();
    Files.move(draft.path(), target, StandardCopyOption.ATOMIC_MOVE);
    return part;
  }

  private void deleteAllBut(Manifest backup) throws IOException {
    Files.delete(directory.unfinished());
    for (Path file : directory.otherArchives(backup)) {
      Files.delete(file);
    }
    for (SnapshotFile file : directory.files()) {
      if (file.partition() < backup.parts().size()
          && !backup.parts().get(file.partition()).position().equals(file.position())) {
        Files.delete(file.path());
      }
    }
  }
}
